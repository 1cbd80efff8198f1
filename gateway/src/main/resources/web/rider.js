// The rider view: one query's live list.

import { call, LONGEST_SILENCE_MS, pastResults, persist, results, status as askStatus } from './api.js';
import { byId, element, keepChecking, setText, showError } from './dom.js';
import { MatchTable, Stays } from './list.js';
import { clusterId, now, pause, Refusal, serverNow } from './servers.js';
import { Trails } from './trails.js';
import { ALARMING_SILENCE_TICKS, ENDED, isLast, OLD_PATHS, OVERDUE, REFUSED, STARTS_LATER, timeOf, unless, verdictOn, WAITING } from './verdict.js';

/** A query that this page adds ends by itself, in case the page dies before it can delete it. */
const OWN_QUERY_TICKS = 8 * 3600;
const OWN_K = 10;
/** A new query's first result comes within so many. */
const SOON_TICKS = 6;
const SUGGESTIONS = 4;
const KNOWN_QUERIES = 1000;
/** How far back servers keep results. */
const PAST_TICKS = 60;
const STATUS_MS = 2000;
const LAST_SEEN = 'tailwatch-last-seen-2';
const RIDERS_REMEMBERED = 20;

const remembered = () => JSON.parse(sessionStorage.getItem(LAST_SEEN)) ?? [];

/** Paths are what fills the storage, so they give way until the rest fits: the oldest first, and a silent rider's last. */
function store(riders) {
  const spare = [...riders].reverse().sort((one, other) => Boolean(one.alarm) - Boolean(other.alarm));
  for (const rider of [{}, ...spare]) {
    delete rider.paths;
    try {
      sessionStorage.setItem(LAST_SEEN, JSON.stringify(riders));
      return;
    } catch (error) {
      if (error.name !== 'QuotaExceededError') throw error;
    }
  }
}

export const isId = (text) => /^\d{1,19}$/.test(text) && BigInt(text) < 2n ** 63n;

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
  #rider = null;
  /** Whose lists are shown, in words. */
  #source = null;
  #status = null;
  /** The latest verdict, and the times at which it lapses without another result or without any word from the server. */
  #claim = null;
  /** The rider's latest tick with a position, and the list as it was then. It is kept for a reload. */
  #seen = null;
  /** The latest run of ticks that are known to have no position of the rider's. */
  #quiet = null;

  constructor(map, bounds, go) {
    this.#go = go;
    this.#trails = new Trails(map, bounds);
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
    this.#standing = persist(() => call(`v1/feeds/default/queries?limit=${KNOWN_QUERIES}`)).then((all) => all.map(inThisCluster)).catch(() => []);
    const queries = await this.#standing;
    byId('known-riders').replaceChildren(...queries.map(({ rider }) => new Option(rider)));
    const buttons = queries.slice(0, SUGGESTIONS).map((query) =>
      Object.assign(element('button', '', query.rider), { type: 'button', onclick: () => this.#pick(query) }));
    byId('suggestions').replaceChildren(buttons.length > 0 ? 'Riders with a query:' : '', ...buttons);
  }

  #pick(query) {
    this.#named.set(query.query, query);
    this.#go({ rider: null, query: query.query });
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
    const outage = this.#claim && this.#isOverdue();
    if (!same) this.#clear();
    if (!kind) return;
    try {
      if (!isId(id)) throw new Refusal(400, `The address names the ${kind} “${id}”, but an id is a whole number.`);
      // What was said of the list stands, and lapses, until a new result replaces the list.
      if (!this.#claim) this.#say(outage ? OVERDUE : WAITING, Infinity);
      const known = kind === 'query' ? this.#named.get(id) : { rider: id, own: true };
      if (known && this.#status) this.#introduce(known);
      const status = (this.#status = await persist(askStatus, signal, showError));
      const query = kind === 'query' ? known ?? await findQuery(id, signal) : await addQuery(id, status, signal);
      signal.throwIfAborted();
      if (kind === 'query') this.#named.set(id, query);
      this.#introduce(query);
      showError(null);
      keepInTouch(signal);
      await this.#run(query, status, signal);
      const successor = await successorOf(query, signal);
      if (signal.aborted) return;
      if (successor) {
        if (kind === 'query') this.#named.set(id, successor);
        this.watch(kind, id, true);
      } else {
        this.#say(unless(this.#claim.verdict, ENDED));
      }
    } catch (error) {
      if (signal.aborted) return;
      showError(error);
      this.#say(byId('watching').hidden ? null : unless(this.#claim.verdict, REFUSED));
    }
  }

  #clear() {
    this.#remember();
    this.#rider = null;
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
    const verdict = this.#claim?.verdict;
    const alarm = verdict?.state === 'silent' ? verdict.alarm ?? verdict : null;
    this.#keepPaths();
    const last = [{ ...this.#seen, quiet: this.#quiet, alarm }, ...others];
    store(last.slice(0, RIDERS_REMEMBERED));
  }

  /** The servers forget paths after a window, and an outage or a silence can last longer. */
  #keepPaths() {
    const paths = Object.entries({ ...this.#seen.paths, ...this.#trails.paths() });
    const wanted = new Set([this.#seen.rider, ...this.#seen.matches.map(({ vehicle }) => vehicle)]);
    this.#seen.paths = Object.fromEntries(paths.filter(([vehicle]) => wanted.has(vehicle)));
  }

  /** Names the rider, and brings back any alarm from an earlier visit. It asks no server, since none may answer. */
  #introduce({ query, rider, own }) {
    this.#source = own ? "this page's own query" : `query ${query}`;
    if (rider !== this.#rider) {
      const news = this.#isOverdue() ? OVERDUE : WAITING;
      this.#clear();
      this.#rider = rider;
      this.#seen = remembered().find((last) => last.rider === rider);
      this.#quiet = this.#seen?.quiet;
      this.#say(unless(this.#seen?.alarm, news), Infinity);
      if (this.#seen?.alarm) this.#showHeld(this.#status);
    }
    byId('watching').hidden = false;
    setText('rider-name', `Rider ${rider}`);
    setText('query-name', own ? '' : `query ${query}`);
    this.#showVerdict();
  }

  async #run(query, status, signal) {
    const { rider, own } = query;
    const manual = status.clock === 'manual';
    const inTicks = (ticks) => (manual ? Infinity : now() + ticks * status.tick_ms);
    const ahead = Math.max(0, (query.first_tick ?? 0) - closedTick(status));
    if (this.#claim.verdict === WAITING) this.#say(ahead > SOON_TICKS ? STARTS_LATER : WAITING, inTicks(ahead + SOON_TICKS));
    const stays = new Stays();
    const standing = own ? await this.#likeQuery(rider) : query;
    const from = await this.#readPast(standing, status, signal, (result) =>
      this.#note(rider, result, stays.update(own ? { ...result, matches: result.matches.slice(0, OWN_K) } : result), status));
    for await (const result of results(query, from, signal)) {
      if (signal.aborted) break;
      this.#claim.silentAt = now() + LONGEST_SILENCE_MS;
      if (result === null) continue;
      const matches = stays.update(result);
      this.#note(rider, result, matches, status);
      const verdict = verdictOn(result, { seen: this.#seen, quiet: this.#quiet, awaited: standing !== undefined }, status);
      // The next result is due a tick after this one, and late a tick after that.
      this.#say(result.reason === 'incomplete' ? unless(this.#claim.verdict, verdict) : verdict, inTicks(2));
      this.#show(rider, matches, result, status);
    }
  }

  /** A query of the page's own has no past, but another for the same rider may. */
  async #likeQuery(rider) {
    const queries = await Promise.race([this.#standing, pause(STATUS_MS)]) ?? [];
    return queries.find((other) => other.rider === rider && other.k >= OWN_K && !other.exclude?.length);
  }

  /** Takes in the results that the servers still have, and returns the tick at which the live ones should start. */
  async #readPast(query, status, signal, take) {
    const manual = status.clock === 'manual';
    const closed = closedTick(status);
    const from = Math.max(query?.first_tick ?? 0, closed - PAST_TICKS + 1);
    if (query !== undefined && from < closed) {
      const past = await pastResults(query, from, closed - 1, signal);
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
      this.#seen = { rider, tick, listTick: result.tick, matches, source: this.#source, paths: this.#seen?.paths };
    }
  }

  /** Once the rider is silent, later lists only say who passes the spot, so the last one from the ride stays. */
  #show(rider, matches, { tick, reason }, status) {
    if (this.#seen) this.#keepPaths();
    if (this.#claim.verdict.state === 'silent' && this.#seen) return this.#showHeld(status);
    setText('list-age', '');
    this.#table.show(matches, status);
    const kept = reason === 'incomplete' ? this.#seen?.paths : {};
    return this.#trails.show({ vehicle: rider }, matches, tick, kept);
  }

  #showHeld(status) {
    const { rider, tick, listTick, matches, source, paths } = this.#seen;
    // The alarm is the rider's, but another query may list fewer vehicles, or leave some out.
    const origin = source && source !== this.#source ? `, from ${source}` : '';
    setText('list-age', `OLD: the list at ${timeOf(listTick, status)}${origin}`);
    this.#table.show(matches, status);
    this.#trails.hold({ vehicle: rider, lastTick: isLast(this.#seen, this.#quiet) ? tick : Infinity }, matches, listTick, paths);
  }

  /** Without a time at which it is overdue, the verdict is final. */
  #say(verdict, overdueAt) {
    const silentAt = overdueAt === undefined ? Infinity : now() + LONGEST_SILENCE_MS;
    this.#claim = verdict && { verdict, overdueAt: overdueAt ?? Infinity, silentAt };
    this.#showVerdict();
  }

  #isOverdue() {
    const { verdict, overdueAt, silentAt } = this.#claim;
    return (verdict.news ?? verdict) === OVERDUE || now() > Math.min(overdueAt, silentAt);
  }

  #verdictNow() {
    const { verdict } = this.#claim;
    if (this.#isOverdue()) return unless(verdict, OVERDUE);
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

/** By the clock, since a status that was asked for before the page was frozen can come long after. */
const closedTick = (status) =>
  (status.clock === 'manual' ? status.fixed_through : Math.floor((serverNow() - status.close_delay_ms) / status.tick_ms) - 1);

const inThisCluster = (query) => ({ ...query, cluster: clusterId() });

const findQuery = (id, signal) => persist(() => call(`v1/queries/${id}`), signal, showError).then(inThisCluster);

/** After a move, the query's copy has another version. One of the page's own is simply added again. */
async function successorOf(query, signal) {
  await persist(askStatus, signal);
  if (query.cluster === clusterId()) return null;
  if (query.own) return query;
  const copy = await findQuery(query.query, signal).catch((error) => (error.status === 404 ? null : Promise.reject(error)));
  return copy?.rider === query.rider ? copy : null;
}

async function addQuery(rider, status, signal) {
  const query = String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
  const until = status.clock === 'manual' ? null : status.fixed_through + OWN_QUERY_TICKS;
  const body = JSON.stringify({ rider, k: OWN_K, feed: 'map', until_tick: until });
  const added = await persist(() => call(`v1/queries/${query}`, { method: 'PUT', body }), signal, showError);
  const end = () => persist(() => call(`v1/queries/${query}`, { method: 'DELETE', keepalive: true })).catch(() => {});
  if (signal.aborted) end();
  signal.addEventListener('abort', end);
  return inThisCluster({ ...added, rider, own: true });
}

/** Keeps the clock and the list of servers fresh, and leaves a server that has frozen with its connections open. */
async function keepInTouch(signal) {
  while (!signal.aborted) {
    await pause(STATUS_MS);
    await askStatus().catch(() => {});
  }
}
