// The rider view: one query's live list.

import { call, LONGEST_SILENCE_MS, pastResults, persist, results, status as askStatus } from './api.js';
import { byId, element, keepChecking, setText, showError } from './dom.js';
import { countFor, Evidence, measureAgain } from './evidence.js';
import { describeFixes } from './fleet.js';
import { faultOf, isNumber, pathOfQuery, shown } from './ids.js';
import { MatchTable, Stays } from './list.js';
import { recallQuery, recallRider, remember, rememberQuery } from './memory.js';
import { addQuery, OWN_K } from './own.js';
import { RiderRecord } from './record.js';
import { clock, closedTick, isCutOff, now, pause, recentFixes, Refusal } from './servers.js';
import { Trails } from './trails.js';
import {
  alarmOver, ENDED, listWarning, OLD_LIST, OLD_PATHS, onTime, OVERDUE, OVERDUE_TICKS, pathWarning, REFUSED, STARTS_LATER, verdictOn,
  WAITING,
} from './verdict.js';

/** A new query's first result comes within so many. */
const SOON_TICKS = 6;
const SUGGESTIONS = 4;
const KNOWN_QUERIES = 1000;
/** How far back servers keep results. */
const PAST_TICKS = 60;
const STATUS_MS = 2000;

/** What watches any vehicle, by the measure that the form shows. */
export const addressOf = (rider) => ({ query: null, rider, measure: byId('by-trail').checked ? 'trail' : null });

export class RiderView {
  #trails;
  #table;
  #go;
  #visible = false;
  #subject = [];
  #watch = new AbortController();
  #standing = Promise.resolve([]);
  /** By id, the queries that the page has named a rider for. It stays with those when their ids are used again. */
  #named = new Map();
  /** Everything that is shown of a rider is drawn from this, and nothing outlasts it. */
  #record = null;
  /** Whose results are awaited, in words. */
  #source = null;
  /**
   * The watch's latest verdict, the result that it came with, if any, and the times at which it lapses without another result or
   * without any word from the server.
   */
  #claim = null;
  /** Results stopped, and none has come since. That is about the servers, so it outlasts a watch. */
  #outage = false;

  constructor(map, bounds, go) {
    this.#go = go;
    this.#trails = new Trails(map, bounds, (paths, heard) => this.#keep(paths, heard));
    this.#table = new MatchTable((rider) => go(addressOf(rider)), (vehicle) => this.#trails.highlight(vehicle));
    addEventListener('pagehide', () => {
      this.#watch.abort();
      if (this.#claim) this.#say(OVERDUE);
      if (this.#record) remember(this.#record);
    });
    addEventListener('pageshow', ({ persisted }) => persisted && this.watch(...this.#subject, true));
    byId('by-trail').onchange = () => this.#record && go(addressOf(this.#record.name ?? this.#record.rider));
    byId('alarm').onclick = () => go({ view: null });
    keepChecking(() => this.#showVerdict());
  }

  setVisible(visible) {
    this.#visible = visible;
    this.#trails.setVisible(visible);
    this.#showVerdict();
  }

  async suggest() {
    this.#standing = persist(() => call(`v1/feeds/default/queries?limit=${KNOWN_QUERIES}`)).catch(() => []);
    const queries = await this.#standing;
    byId('known-riders').replaceChildren(...queries.map(({ rider, rider_name: name }) => new Option(shown(rider, name), name ?? rider)));
    const buttons = queries.slice(0, SUGGESTIONS).map((query) =>
      Object.assign(element('button', '', shown(query.rider, query.rider_name)), { type: 'button', onclick: () => this.#pick(query) }));
    byId('suggestions').replaceChildren(buttons.length > 0 ? 'Riders with a query:' : '', ...buttons);
  }

  #pick(query) {
    const id = query.query_name ?? query.query;
    this.#named.set(id, query);
    this.#go({ rider: null, measure: null, query: id });
  }

  /** Watches a `query`, a `rider` by a measure, or with no kind nothing. A watch that is already running goes on, unless `afresh`. */
  async watch(kind, id, measure, afresh) {
    const same = [kind, id, measure].every((part, i) => part === this.#subject[i]);
    if (same && !afresh) return;
    this.#subject = [kind, id, measure];
    this.#watch.abort();
    const { signal } = (this.#watch = new AbortController());
    showError(null);
    this.#trails.tryAgain();
    this.#showVerdict();
    if (!same) this.#clear();
    if (!kind) return;
    const onFailure = (error) => {
      showError(error);
      this.#say(OVERDUE);
    };
    try {
      if (faultOf(id)) throw new Refusal(400, `The address names no ${kind}. ${faultOf(id)}`);
      // What was said of the list stands, and lapses, until a new result replaces the list.
      if (!this.#claim) this.#await();
      const known = kind === 'query' ? this.#named.get(id) : ownQueryFor(id, measure);
      // After a reload the id may be another rider's, but until a server says so the last one's alarm stands.
      const expected = known ?? (kind === 'query' && recallQuery(id));
      if (expected) this.#introduce(expected);
      const { own_query_prefix: prefix = '' } = await persist(askStatus, signal, onFailure);
      const query = kind === 'query'
        ? known ?? await persist(() => call(pathOfQuery(id)), signal, onFailure)
        : await addQuery(prefix, id, measure, signal, onFailure);
      signal.throwIfAborted();
      if (kind === 'query') {
        this.#named.set(id, query);
        rememberQuery(query);
      }
      this.#introduce(query);
      showError(null);
      keepInTouch(signal);
      await this.#run(query, signal);
      if (!signal.aborted) this.#say(ENDED);
    } catch (error) {
      if (signal.aborted) return;
      showError(error);
      this.#say(this.#record && (error.status === 404 ? ENDED : REFUSED));
    }
  }

  #clear() {
    if (this.#record) remember(this.#record);
    this.#record = null;
    setText('copied', '');
    this.#table.show([]);
    this.#trails.clear();
    this.#say(null);
  }

  #await() {
    this.#say(this.#outage ? OVERDUE : WAITING, Infinity);
  }

  /** A silent rider's place is stored at once, since a browser may discard a tab without a word. */
  #keep(paths, heard) {
    const record = this.#record;
    record.keepPaths(paths, heard);
    if (record.alarm && record.count && record.list) {
      measureAgain(record.list, record.count, record.paths[record.rider]);
      this.#table.show(record.list.matches);
    }
    if (record.alarm) remember(record);
    if (this.#claim.verdict.isOnTime) this.#claim.verdict = onTime(this.#claim.result, record);
    this.#showVerdict();
  }

  /** Names the rider, and brings back all that is known from earlier visits. It asks no server, since none may answer. */
  #introduce(query) {
    const { rider, rider_name: name, measure, own } = query;
    const label = `query ${shown(query.query, query.query_name)}`;
    byId('by-trail').checked = measure === 'trail';
    this.#source = own ? `this page's own ${measure ? 'trail ' : ''}query` : label;
    setText('query-name', own ? '' : label);
    // Two names with one number are two riders.
    const isOf = (record) => record?.rider === rider && (!name || !record.name || record.name === name);
    if (isOf(this.#record) && measure === this.#record.measure) {
      this.#record.name ??= name;
      return;
    }
    this.#clear();
    this.#record = new RiderRecord(query, [recallRider(rider)].find(isOf));
    this.#await();
    this.#show();
  }

  async #run(query, signal) {
    const { rider, measure, own } = query;
    const record = this.#record;
    const inTicks = (ticks) => (clock().clock === 'manual' ? Infinity : now() + ticks * clock().tick_ms);
    const ahead = Math.max(0, (query.first_tick ?? 0) - closedTick());
    if (ahead > SOON_TICKS) this.#say(STARTS_LATER, inTicks(ahead + SOON_TICKS));
    else if (this.#claim.verdict === WAITING) this.#say(WAITING, inTicks(ahead + SOON_TICKS));
    const standing = own ? await this.#likeQuery(query) : query;
    if (signal.aborted) return;
    const closed = closedTick();
    const isTrail = measure === 'trail';
    if (isTrail) record.count = countFor(own ? { k: OWN_K, own } : query, closed, record.count);
    const tally = isTrail ? new Evidence(record.count) : new Stays();
    const shortened = (result) => (own ? { ...result, matches: result.matches.slice(0, OWN_K) } : result);
    const listOf = (result, isPast) => ({
      tick: result.tick,
      matches: tally.update(shortened(result), clock().window, record.paths[rider], isPast),
      measure,
      source: this.#source,
      incomplete: result.reason === 'incomplete',
    });
    const note = (result, list, isPast) => record.note(result, list, clock().window, standing !== undefined, isPast);
    const past = await pastOf(standing, closed, signal);
    if (signal.aborted) return;
    past.forEach((result) => note(result, listOf(result, true), true));
    this.#show();
    let uncounted = isTrail && standing ? Math.max(closed, standing.first_tick) : Infinity;
    for await (const result of results(query, clock().clock === 'manual' && closed >= 0 ? closed : undefined, signal)) {
      if (signal.aborted) break;
      this.#claim.silentAt = now() + LONGEST_SILENCE_MS;
      if (result === null) continue;
      // The ticks that closed while the stream was being opened.
      const between = uncounted < result.tick ? await pastResults(standing, uncounted, result.tick - 1, signal) : [];
      if (signal.aborted) break;
      between.forEach((missed) => listOf(missed, true));
      uncounted = Infinity;
      const list = listOf(result);
      const wasAlarm = record.alarm;
      note(result, list);
      if (!record.alarm) record.latest = list;
      if (record.alarm !== wasAlarm) remember(record);
      this.#outage = false;
      this.#say(verdictOn(result, record), inTicks(OVERDUE_TICKS), result);
      this.#show();
    }
  }

  /** A query of the page's own has no past, but another for the same rider may. */
  async #likeQuery({ rider, rider_name: name, measure }) {
    const queries = await Promise.race([this.#standing, pause(STATUS_MS)]) ?? [];
    const ofRider = queries.filter((other) => other.rider === rider && (other.rider_name ?? name) === (name ?? other.rider_name));
    return ofRider.find((other) => other.measure === measure && other.k >= OWN_K && !other.exclude?.length);
  }

  #show() {
    const { rider, name, tick = -Infinity, alarm, isLastKnown, paths, list = { tick, matches: [] } } = this.#record;
    const trail = { vehicle: rider, vehicle_name: name, through: Math.max(tick, list.tick) };
    this.#table.show(list.matches);
    if (this.#claim.result && !alarm) {
      // A whole result's paths are all on the servers.
      if (list.incomplete) this.#trails.show({ ...trail, lastTick: tick }, list, paths);
      else this.#trails.show(trail, list, {});
    } else if (alarm || this.#record.list) {
      this.#trails.hold({ ...trail, lastTick: isLastKnown ? tick : Infinity }, list, paths);
    }
    this.#showVerdict();
  }

  /** Without a time at which it is overdue, the verdict is final. */
  #say(verdict, overdueAt, result) {
    const silentAt = overdueAt === undefined ? Infinity : now() + LONGEST_SILENCE_MS;
    this.#claim = verdict && { verdict, result, overdueAt: overdueAt ?? Infinity, silentAt };
    this.#showVerdict();
  }

  /** What can be said of the results now, whether or not the rider is silent. */
  #news() {
    const { verdict, overdueAt, silentAt } = this.#claim;
    if (now() > Math.min(overdueAt, silentAt) || (verdict === WAITING && isCutOff())) return OVERDUE;
    if (this.#record?.alarm) return verdict;
    if (verdict.state === 'waiting' && this.#record?.list) return OLD_LIST;
    return verdict.state === 'exact' && this.#trails.isBehind() ? OLD_PATHS : verdict;
  }

  /** The tab's title and the alarm beside the other views are for an agent who is looking elsewhere. */
  #showVerdict() {
    const record = this.#record;
    const news = this.#claim && this.#news();
    this.#outage ||= news === OVERDUE;
    const verdict = news && record?.alarm ? alarmOver(record, news) : news;
    const name = record ? `Rider ${shown(record.rider, record.name)}` : '';
    const isOld = record?.alarm || !this.#claim?.result || news === OVERDUE;
    byId('watching').hidden = !record;
    byId('watching').dataset.measure = record?.measure ?? 'same_tick';
    setText('rider-name', name);
    setText('fixes', describeFixes(recentFixes()));
    setText('list-age', record ? listWarning(record, isOld, this.#source) : '');

    // The map is another view's then, and may show another rider's incident.
    const banner = this.#visible ? verdict : null;
    document.body.dataset.state = banner?.state ?? '';
    byId('banner').hidden = !banner;
    setText('subject', banner ? name : '');
    setText('headline', banner?.headline ?? '');
    setText('explanation', banner?.explanation ?? '');
    setText('path-age', banner && record?.list && (isOld || news === OLD_PATHS) ? pathWarning(record, this.#trails.riderEnd()) : '');
    byId('alarm').hidden = this.#visible || verdict?.state !== 'silent';
    setText('alarm', byId('alarm').hidden ? '' : `Live: ${name} · ${verdict.headline}`);

    const doubt = ['stale', 'silent', 'unseen'].includes(verdict?.state) && verdict.headline;
    document.title = [doubt, name, 'Tailwatch'].filter(Boolean).join(' · ');
  }
}

/** The results that the servers still have, up to the one before the closed tick. */
function pastOf(query, closed, signal) {
  const from = Math.max(query?.first_tick ?? 0, closed - PAST_TICKS + 1);
  return query !== undefined && from < closed ? pastResults(query, from, closed - 1, signal) : [];
}

/** Only a server can tell a name's number, unless the tab has it from an earlier visit. */
function ownQueryFor(id, measure) {
  const rider = isNumber(id) ? id : recallRider(id)?.rider;
  return rider && { rider, rider_name: isNumber(id) ? undefined : id, measure, own: true };
}

/** Keeps the clock and the list of servers fresh, and leaves a server that has frozen with its connections open. */
async function keepInTouch(signal) {
  while (!signal.aborted) {
    await pause(STATUS_MS);
    await askStatus().catch(() => {});
  }
}
