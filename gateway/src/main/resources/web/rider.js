// The rider view: one query's live list.

import { call, LONGEST_SILENCE_MS, pastResults, persist, results, status as askStatus } from './api.js';
import { byId, element, keepChecking, setText, showError } from './dom.js';
import { MatchTable, Stays } from './list.js';
import { pause, Refusal } from './servers.js';
import { Trails } from './trails.js';
import { ALARMING_SILENCE_TICKS, ENDED, isLast, OLD_PATHS, OVERDUE, REFUSED, timeOf, unless, verdictOn, WAITING } from './verdict.js';

/** A query that this page adds ends by itself, in case the page dies before it can delete it. */
const OWN_QUERY_TICKS = 8 * 3600;
const OWN_K = 10;
const SUGGESTIONS = 4;
const KNOWN_QUERIES = 1000;
/** How far back servers keep results. */
const PAST_TICKS = 60;
const STATUS_MS = 2000;
const LAST_SEEN = 'tailwatch-last-seen-2';
const RIDERS_REMEMBERED = 20;

const remembered = () => JSON.parse(sessionStorage.getItem(LAST_SEEN)) ?? [];

export const isId = (text) => /^\d{1,19}$/.test(text) && BigInt(text) < 2n ** 63n;

export class RiderView {
  #trails;
  #table;
  #go;
  #visible = false;
  #subject = [];
  #watch = new AbortController();
  #standing = Promise.resolve([]);
  /** The latest verdict, and the times at which it lapses without another result or without any word from the server. */
  #claim = null;
  /** The rider's latest tick with a position, and the list as it was then. It is kept for a reload. */
  #seen = null;
  /** The latest run of ticks that are known to have no position of the rider's. */
  #quiet = null;

  constructor(map, go) {
    this.#go = go;
    this.#trails = new Trails(map);
    this.#table = new MatchTable((rider) => go({ query: null, rider }), (vehicle) => this.#trails.highlight(vehicle));
    addEventListener('pagehide', () => {
      this.#watch.abort();
      this.#say(this.#claim && unless(this.#claim.verdict, OVERDUE));
      this.#remember();
    });
    addEventListener('pageshow', ({ persisted }) => persisted && this.watch(...this.#subject, true));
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
    byId('known-riders').replaceChildren(...queries.map(({ rider }) => new Option(rider)));
    const buttons = queries.slice(0, SUGGESTIONS).map(({ query, rider }) =>
      Object.assign(element('button', '', rider), { type: 'button', onclick: () => this.#go({ rider: null, query }) }));
    byId('suggestions').replaceChildren(buttons.length > 0 ? 'Riders with a query:' : '', ...buttons);
  }

  /** Watches a `query` or a `rider`, or with no kind nothing. A watch that is already running goes on, unless `afresh`. */
  async watch(kind, id, afresh) {
    const same = this.#subject[0] === kind && this.#subject[1] === id;
    if (same && !afresh) return;
    this.#subject = [kind, id];
    this.#watch.abort();
    const { signal } = (this.#watch = new AbortController());
    showError(null);
    this.#trails.tryAgain();
    const outage = this.#claim && this.#verdictNow() === OVERDUE;
    if (!same) this.#clear();
    if (!kind) return;
    try {
      if (!isId(id)) throw new Refusal(400, `The address names the ${kind} “${id}”, but an id is a whole number.`);
      // What was said of the list stands, and lapses, until a new result replaces the list.
      if (!this.#claim) this.#say(outage ? OVERDUE : WAITING, Infinity);
      const status = await persist(askStatus, signal, showError);
      const query = await (kind === 'query' ? findQuery(id, signal) : addQuery(id, status, signal));
      signal.throwIfAborted();
      showError(null);
      keepInTouch(signal);
      await this.#run(query, status, signal);
      if (!signal.aborted) this.#say(unless(this.#claim.verdict, ENDED));
    } catch (error) {
      if (signal.aborted) return;
      showError(error);
      this.#say(byId('watching').hidden ? null : unless(this.#claim.verdict, REFUSED));
    }
  }

  #clear() {
    this.#remember();
    this.#seen = null;
    this.#quiet = null;
    byId('watching').hidden = true;
    setText('copied', '');
    this.#table.show([]);
    this.#trails.clear();
    this.#say(null);
  }

  #remember() {
    if (!this.#seen) return;
    const others = remembered().filter(({ rider }) => rider !== this.#seen.rider);
    const last = [{ ...this.#seen, quiet: this.#quiet, paths: this.#trails.paths() }, ...others];
    sessionStorage.setItem(LAST_SEEN, JSON.stringify(last.slice(0, RIDERS_REMEMBERED)));
  }

  async #run({ query, rider, own }, status, signal) {
    byId('watching').hidden = false;
    setText('rider-name', `Rider ${rider}`);
    setText('query-name', own ? '' : `query ${query}`);
    const manual = status.clock === 'manual';
    const inTicks = (ticks) => (manual ? Infinity : Date.now() + ticks * status.tick_ms);
    this.#seen ??= remembered().find((last) => last.rider === rider);
    this.#quiet ??= this.#seen?.quiet;
    if (this.#claim.verdict === WAITING) this.#say(WAITING, inTicks(6));
    const stays = new Stays();
    const standing = own ? await this.#likeQuery(rider) : query;
    const from = await this.#readPast(standing, status, signal, (result) =>
      this.#note(rider, result, stays.update(own ? { ...result, matches: result.matches.slice(0, OWN_K) } : result), status));
    for await (const result of results(query, from, signal)) {
      if (signal.aborted) break;
      this.#claim.silentAt = Date.now() + LONGEST_SILENCE_MS;
      if (result === null) continue;
      const matches = stays.update(result);
      this.#note(rider, result, matches, status);
      const verdict = verdictOn(result, { seen: this.#seen, quiet: this.#quiet, awaited: standing !== undefined }, status);
      // The next result is due a tick after this one, and late a tick after that.
      this.#say(result.reason === 'incomplete' ? unless(this.#claim.verdict, verdict) : verdict, inTicks(2));
      this.#show(rider, matches, result.tick, status);
    }
  }

  /** A query of the page's own has no past, but another for the same rider may. */
  async #likeQuery(rider) {
    const queries = await Promise.race([this.#standing, pause(STATUS_MS)]) ?? [];
    return queries.find((other) => other.rider === rider && other.k >= OWN_K && !other.exclude?.length)?.query;
  }

  /** Takes in the results that the servers still have, and returns the tick at which the live ones should start. */
  async #readPast(query, status, signal, take) {
    const manual = status.clock === 'manual';
    const closed = manual ? status.fixed_through : Math.floor((status.now_ms - status.close_delay_ms) / status.tick_ms) - 1;
    if (query !== undefined && closed > 0) {
      const past = await pastResults(query, Math.max(0, closed - PAST_TICKS + 1), closed - 1, signal);
      if (!signal.aborted) past.forEach(take);
    }
    return manual && closed >= 0 ? closed : undefined;
  }

  #note(rider, result, matches, status) {
    if (result.reason === 'incomplete') return;
    const silence = result.rider_silent_ticks;
    if (silence === null) {
      // The whole window is without a position. That lengthens the known run only if no tick lies between the two.
      const since = result.tick - status.window + 1;
      const joins = this.#quiet && this.#quiet.through >= since - 1 && this.#quiet.since <= result.tick;
      this.#quiet = { since: joins ? Math.min(since, this.#quiet.since) : since, through: result.tick };
      return;
    }
    const tick = result.tick - silence;
    this.#quiet = { since: tick + 1, through: result.tick };
    if (silence < ALARMING_SILENCE_TICKS || this.#seen?.tick !== tick) {
      this.#seen = { rider, tick, listTick: result.tick, matches };
    }
  }

  /** Once the rider is silent, later lists only say who passes the spot, so the last one from the ride stays. */
  #show(rider, matches, tick, status) {
    const held = this.#claim.verdict.state === 'silent' && this.#seen;
    setText('list-age', held ? `OLD: the list at ${timeOf(held.listTick, status)}` : '');
    this.#table.show(held ? held.matches : matches, status);
    if (held) {
      const lastTick = isLast(held, this.#quiet) ? held.tick : Infinity;
      this.#trails.hold({ vehicle: rider, lastTick }, held.matches, held.listTick, held.paths);
    } else {
      this.#trails.show({ vehicle: rider }, matches, tick);
    }
  }

  /** Without a time at which it is overdue, the verdict is final. */
  #say(verdict, overdueAt) {
    const silentAt = overdueAt === undefined ? Infinity : Date.now() + LONGEST_SILENCE_MS;
    this.#claim = verdict && { verdict, overdueAt: overdueAt ?? Infinity, silentAt };
    this.#showVerdict();
  }

  #verdictNow() {
    const { verdict, overdueAt, silentAt } = this.#claim;
    if (Date.now() > Math.min(overdueAt, silentAt)) return unless(verdict, OVERDUE);
    return verdict.state === 'exact' && this.#trails.isBehind() ? OLD_PATHS : verdict;
  }

  /** The tab's title and an alarm are for an agent who is looking elsewhere, as at the cluster view. */
  #showVerdict() {
    const verdict = this.#claim && this.#verdictNow();
    const shown = this.#visible || verdict?.state === 'silent' ? verdict : null;
    document.body.dataset.state = shown?.state ?? '';
    byId('banner').hidden = !shown;
    setText('headline', shown?.headline ?? '');
    setText('explanation', shown?.explanation ?? '');
    const doubt = ['stale', 'silent', 'unseen'].includes(verdict?.state) && verdict.headline;
    document.title = [doubt, !byId('watching').hidden && byId('rider-name').textContent, 'Tailwatch'].filter(Boolean).join(' · ');
  }
}

const findQuery = (id, signal) => persist(() => call(`v1/queries/${id}`), signal, showError);

async function addQuery(rider, status, signal) {
  const query = String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
  const until = status.clock === 'manual' ? null : status.fixed_through + OWN_QUERY_TICKS;
  const body = JSON.stringify({ rider, k: OWN_K, feed: 'map', until_tick: until });
  await persist(() => call(`v1/queries/${query}`, { method: 'PUT', body }), signal, showError);
  const end = () => persist(() => call(`v1/queries/${query}`, { method: 'DELETE', keepalive: true })).catch(() => {});
  if (signal.aborted) end();
  signal.addEventListener('abort', end);
  return { query, rider, own: true };
}

/** Keeps the clock and the list of servers fresh, and leaves a server that has frozen with its connections open. */
async function keepInTouch(signal) {
  while (!signal.aborted) {
    await pause(STATUS_MS);
    await askStatus().catch(() => {});
  }
}
