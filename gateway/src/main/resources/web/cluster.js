// The cluster view: regions, each server's load, and the share of results on time.

import { call, status } from './api.js';
import { badge, byId, colour, element, keepChecking, meter, setText, showError } from './dom.js';
import { now, pause } from './servers.js';

const REFRESH_MS = 1000;
const TRUSTED_MS = 3 * REFRESH_MS;
const UNKNOWN = '–';
const SILENT = "No server answers, so the cluster's state is unknown.";
const COUNTED_MS = 60_000;

const sum = (loads, field) => loads.reduce((total, load) => total + load[field], 0);

/** Rounded down, so that one stale result never reads as 100%. */
function shareOnTime(loads) {
  const onTime = sum(loads, 'on_time');
  const all = onTime + sum(loads, 'stale');
  return all === 0 ? UNKNOWN : `${Math.floor((10000 * onTime) / all) / 100}%`;
}

/** A team's map goes on naming a server that is down. */
function describe({ count, servers: teams, why }, servers, majority) {
  if (majority === false) return 'With no majority, no team is known to compute results.';
  const isUp = (id) => servers.some((server) => server.id === id && server.up);
  const named = (some) => `servers ${some.map((ids) => ids.join(', ')).join(' and ')}`;
  const whole = teams.filter((ids) => ids.every(isUp));
  if (whole.length === count) return `${count > 1 ? `${count} teams compute every result: ${named(teams)}.` : 'One team.'} No more, since ${why}.`;
  const rest = whole.length > 0 ? `${whole.length} of ${count} teams can compute every result: ${named(whole)}.` : 'No team has all its servers.';
  return `${rest} Not up: ${teams.flat().filter((id) => !isUp(id)).map((id) => `server ${id}`).join(', ')}.`;
}

export class ClusterView {
  #map;
  #bounds;
  #layer = L.layerGroup();
  #mapNumber;
  #trustedUntil = Infinity;
  #showing = null;
  /** By server. One that dies takes its counts with it, which must not make the last minute look better. */
  #lastLoads = new Map();

  constructor(map, bounds) {
    this.#map = map;
    this.#bounds = bounds;
    keepChecking(() => now() > this.#trustedUntil && this.#forget(SILENT));
  }

  async setVisible(visible) {
    if (visible === (this.#showing !== null)) return;
    this.#showing?.abort();
    this.#showing = null;
    this.#layer[visible ? 'addTo' : 'removeFrom'](this.#map);
    this.#forget();
    if (!visible) return;
    this.#trustedUntil = now() + TRUSTED_MS;
    this.#map.fitBounds(this.#bounds, { animate: false });
    const { signal } = (this.#showing = new AbortController());
    while (!signal.aborted) {
      await this.#refresh(signal).catch((error) => {
        if (![401, 403].includes(error.status)) return;
        this.#forget();
        showError(error);
      });
      await pause(REFRESH_MS);
    }
  }

  async #refresh(signal) {
    const { server: self, servers, loads, problems = [], majority, map, teams, version, control_leader: leader } = await status();
    if (signal.aborted) return;
    loads.forEach((load) => this.#lastLoads.set(load.server, { ...load, at: now() }));
    const counted = [...this.#lastLoads.values()].filter(({ at }) => now() - at < COUNTED_MS);
    const uncounted = servers.some(({ id }) => !counted.some((load) => load.server === id));
    this.#trustedUntil = now() + TRUSTED_MS;
    const busiest = Math.max(...loads.map((load) => load.match_cpu_ms));
    const mean = sum(loads, 'match_cpu_ms') / loads.length;
    // Without a control leader streams pause, and results that are never written are never counted as stale.
    byId('on-time').textContent = majority === false || leader === null ? UNKNOWN : shareOnTime(counted);
    setText('on-time-scope', uncounted ? 'on time, at the servers in reach' : 'on time, last minute');
    setText('speaker', `As server ${self} sees it. Tailwatch ${version}.`);
    setText('teams', teams ? describe(teams, servers, majority) : '');
    byId('servers-up').textContent = `${servers.filter(({ up, answers }) => up || (answers && majority === false)).length} of ${servers.length}`;
    byId('balance').textContent = mean > 0 && majority !== false ? `${(busiest / mean).toFixed(2)}×` : UNKNOWN;
    const worries = majority === false ? [`Server ${self} cannot reach a majority.`, ...problems] : problems;
    byId('problems').replaceChildren(...worries.map((text) => element('li', '', text)));
    byId('servers').replaceChildren(
      ...servers.map((server) => row(server, loads.find((load) => load.server === server.id), busiest, majority)));
    if (map && map.number !== this.#mapNumber) {
      this.#drawRegions((await call('v1/map/regions')).owners);
      this.#mapNumber = map.number;
    }
  }

  /** Everything here is one server's word, so none of it outlives that server's silence. */
  #forget(...problems) {
    this.#trustedUntil = Infinity;
    ['on-time', 'servers-up', 'balance'].forEach((id) => { byId(id).textContent = UNKNOWN; });
    byId('problems').replaceChildren(...problems.map((text) => element('li', '', text)));
    setText('speaker', '');
    setText('teams', '');
    byId('servers').replaceChildren();
    this.#layer.clearLayers();
    this.#mapNumber = undefined;
  }

  #drawRegions(owners) {
    const canvas = document.createElement('canvas');
    canvas.width = canvas.height = owners.length;
    const pen = canvas.getContext('2d');
    owners.forEach((cells, y) => cells.forEach((owner, x) => {
      pen.fillStyle = owner < 0 ? 'transparent' : colour(owner);
      pen.fillRect(x, y, 1, 1);
    }));
    const overlay = L.imageOverlay(canvas.toDataURL(), this.#bounds, { opacity: 0.4, className: 'regions' });
    this.#layer.clearLayers().addLayer(overlay);
  }
}

function row({ id, url, up, answers }, load, busiest, majority) {
  const [running, lost] = majority === false ? ['up, with no majority', 'out of reach'] : ['running, but not serving', 'DOWN'];
  const cells = up && load
    ? [
      element('td', '', meter(load.match_cpu_ms / (busiest || 1), colour(id), `${load.match_cpu_ms.toFixed(0)} ms`)),
      element('td', 'number', load.cores.toFixed(2)),
      element('td', 'number', majority === false ? UNKNOWN : shareOnTime([load])),
    ]
    : [Object.assign(element('td', up || answers ? '' : 'down', up ? 'starting' : answers ? running : lost), { colSpan: 3 })];
  return Object.assign(element('tr', '', element('td', '', badge(id, colour(id))), ...cells), { title: url });
}
