// The rider view: one query's live list.

import { call, LONGEST_SILENCE_MS, results } from './api.js';
import { badge, byId, colour, element, keepChecking, meter, setText, showError } from './dom.js';
import { Trails } from './trails.js';
import { duration, ENDED, OLD_PATHS, OVERDUE, verdictOn, WAITING } from './verdict.js';

/** A query that this page adds ends by itself, in case the page dies before it can delete it. */
const OWN_QUERY_TICKS = 8 * 3600;
const SUGGESTIONS = 4;

export class RiderView {
  #trails;
  #visible = false;
  /** The latest verdict, and the times at which it lapses without another result or without any word from the server. */
  #claim = null;
  #restart = () => {};
  #watch = new AbortController();

  constructor(map) {
    this.#trails = new Trails(map);
    byId('pick').onsubmit = (event) => {
      event.preventDefault();
      this.watchRider(byId('rider').value.trim());
    };
    addEventListener('pagehide', () => {
      this.#watch.abort();
      this.#say(this.#claim && OVERDUE);
    });
    addEventListener('pageshow', ({ persisted }) => persisted && this.#restart());
    keepChecking(() => this.#showVerdict());
    this.#suggest().catch(showError);
  }

  setVisible(visible) {
    this.#visible = visible;
    this.#trails.setVisible(visible);
    this.#showVerdict();
  }

  watchQuery(id) {
    this.#start({ query: id }, () => call(`v1/queries/${encodeURIComponent(id)}`));
  }

  watchRider(rider) {
    this.#start({ rider }, async (status, signal) => {
      const query = String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
      const until = status.clock === 'manual' ? null : status.fixed_through + OWN_QUERY_TICKS;
      const body = JSON.stringify({ rider, feed: 'map', until_tick: until });
      await call(`v1/queries/${query}`, { method: 'PUT', body });
      const end = () => call(`v1/queries/${query}`, { method: 'DELETE', keepalive: true }).catch(showError);
      if (signal.aborted) end();
      signal.addEventListener('abort', end);
      return { query, rider };
    });
  }

  async #suggest() {
    const queries = await call('v1/feeds/default/queries');
    byId('known-riders').replaceChildren(...queries.map(({ rider }) => new Option(rider)));
    const buttons = queries.slice(0, SUGGESTIONS).map(({ query, rider }) =>
      Object.assign(element('button', '', rider), { type: 'button', onclick: () => this.watchQuery(query) }));
    byId('suggestions').replaceChildren(buttons.length > 0 ? 'Riders with a query:' : '', ...buttons);
  }

  async #start(parameters, findQuery) {
    this.#watch.abort();
    const { signal } = (this.#watch = new AbortController());
    this.#restart = () => this.#start(parameters, findQuery);
    history.replaceState(null, '', `?${new URLSearchParams(parameters)}`);
    showError(null);
    byId('watching').hidden = true;
    byId('matches').replaceChildren();
    this.#trails.clear();
    this.#say(null);
    try {
      const status = await call('v1/status');
      const query = await findQuery(status, signal);
      if (!signal.aborted) await this.#run(query, status, signal);
    } catch (error) {
      if (!signal.aborted) showError(error);
    }
  }

  async #run({ query, rider }, status, signal) {
    byId('watching').hidden = false;
    byId('rider-name').textContent = `Rider ${rider}`;
    byId('query-name').textContent = `query ${query}`;
    const manual = status.clock === 'manual';
    const stays = new Stays();
    const inTicks = (ticks) => (manual ? Infinity : Date.now() + ticks * status.tick_ms);
    this.#say(WAITING, inTicks(6));
    try {
      const from = manual && status.fixed_through >= 0 ? status.fixed_through : undefined;
      for await (const result of results(query, from, signal)) {
        if (signal.aborted) break;
        this.#claim.silentAt = Date.now() + LONGEST_SILENCE_MS;
        if (result === null) continue;
        const matches = stays.update(result);
        // The next result is due a tick after this one, and late a tick after that.
        this.#say(verdictOn(result, status), inTicks(2));
        byId('matches').replaceChildren(...matches.map((match) => this.#row(match, status)));
        this.#trails.show(rider, matches, result.tick).then(() => showError(null), showError);
      }
    } finally {
      if (!signal.aborted) this.#say(ENDED);
    }
  }

  #row(match, status) {
    const stay = (match.sinceStart ? '≥ ' : '') + duration(match.ticks, status);
    const row = element(
      'tr',
      '',
      element('td', '', badge(match.rank, match.colour)),
      element('td', 'id', match.vehicle),
      element('td', 'number', `${Math.round(match.score_m / status.window).toLocaleString('en')} m`),
      element('td', '', meter(match.ticks / status.window, match.colour, stay)),
    );
    row.title = `Score ${match.score_m} m`;
    row.onmouseenter = () => this.#trails.highlight(match.vehicle);
    row.onmouseleave = () => this.#trails.highlight(null);
    return row;
  }

  /** Without a time at which it is overdue, the verdict is final. */
  #say(verdict, overdueAt) {
    const silentAt = overdueAt === undefined ? Infinity : Date.now() + LONGEST_SILENCE_MS;
    this.#claim = verdict && { verdict, overdueAt: overdueAt ?? Infinity, silentAt };
    this.#showVerdict();
  }

  #verdictNow() {
    const { verdict, overdueAt, silentAt } = this.#claim;
    if (Date.now() > Math.min(overdueAt, silentAt)) return OVERDUE;
    return verdict.state === 'exact' && this.#trails.isBehind() ? OLD_PATHS : verdict;
  }

  #showVerdict() {
    const shown = this.#visible && this.#claim ? this.#verdictNow() : null;
    document.body.dataset.state = shown?.state ?? '';
    byId('banner').hidden = !shown;
    setText('headline', shown?.headline ?? '');
    setText('explanation', shown?.explanation ?? '');
  }
}

/** Remembers when each vehicle entered the list, and keeps its colour while it stays. */
class Stays {
  #byVehicle = new Map();
  #firstTick;

  update({ tick, reason, matches }) {
    this.#firstTick ??= tick;
    // An incomplete list is no evidence that a vehicle has left.
    if (reason !== 'incomplete') {
      const listed = new Set(matches.map(({ vehicle }) => vehicle));
      this.#byVehicle = new Map([...this.#byVehicle].filter(([vehicle]) => listed.has(vehicle)));
    }
    return matches.map((match, index) => {
      if (!this.#byVehicle.has(match.vehicle)) {
        this.#byVehicle.set(match.vehicle, { since: tick, shade: this.#freeShade() });
      }
      const { since, shade } = this.#byVehicle.get(match.vehicle);
      const sinceStart = since === this.#firstTick;
      return { ...match, rank: index + 1, colour: colour(shade), ticks: tick - since + 1, sinceStart };
    });
  }

  #freeShade() {
    const taken = new Set([...this.#byVehicle.values()].map(({ shade }) => shade));
    let shade = 0;
    while (taken.has(shade)) shade++;
    return shade;
  }
}
