// Draws a rider's path and the paths of the vehicles in their list.

import { call } from './api.js';
import { badge, byId, element, showError } from './dom.js';
import { now, Refusal } from './servers.js';

const CLOSEST_ZOOM = 17;
const WEIGHT = 3;
const UNSURE_OPACITY = 0.35;
const LONGEST_LAG_MS = 2000;
const NO_PATHS = new Refusal(403, 'The list is shown without paths: they need a token with the right “vehicles” too.');

export class Trails {
  #map;
  #bounds;
  #layer = L.layerGroup();
  #drawn = new Map();
  #following = true;
  #loading = false;
  #generation = 0;
  #waiting = null;
  /** When the oldest result that the picture does not show came. */
  #behindSince = Infinity;
  #shown = null;
  #framed = null;
  #forbidden = false;

  constructor(map, bounds) {
    this.#bounds = bounds;
    this.#map = map;
    map.on('dragstart', () => this.#follow(false));
    byId('recentre').onclick = () => this.#follow(true);
  }

  setVisible(visible) {
    if (visible === this.#map.hasLayer(this.#layer)) return;
    this.#layer[visible ? 'addTo' : 'removeFrom'](this.#map);
    this.#follow(true);
    const [riderPath] = [...this.#drawn.values()].filter(({ isRider }) => isRider).map(({ path }) => path);
    if (visible && riderPath) this.#frame(riderPath, true);
  }

  clear() {
    this.#generation++;
    this.#waiting = null;
    this.#behindSince = Infinity;
    this.#shown = null;
    this.#framed = null;
    this.#layer.clearLayers();
    this.#drawn.clear();
    this.#follow(true);
  }

  /** For a new watch, which may have a new token. */
  tryAgain() {
    this.#forbidden = false;
  }

  highlight(vehicle) {
    this.#drawn.forEach(({ line, isRider }, id) => {
      if (!isRider) line.setStyle({ weight: id === vehicle ? 2 * WEIGHT : WEIGHT });
      if (id === vehicle) line.bringToFront();
    });
  }

  isBehind() {
    return !this.#forbidden && now() - this.#behindSince > LONGEST_LAG_MS;
  }

  /** The positions that are drawn, by vehicle. */
  paths() {
    return Object.fromEntries([...this.#drawn].map(([vehicle, { positions }]) => [vehicle, positions]));
  }

  /**
   * Shows an old result once. The servers forget its paths, so `kept` has those of an earlier visit. The rider gets a dot
   * only if the path reaches `rider.lastTick`.
   */
  hold(rider, matches, tick, kept = {}) {
    if (this.#forbidden) return;
    if (tick !== this.#shown?.tick || rider.lastTick > (this.#shown.lastTick ?? tick)) {
      const paths = { ...kept, ...this.paths() };
      const wanted = wantedFor(rider, matches, tick);
      // The servers may be out of reach.
      if (!this.#shown) this.#render(wanted, wanted.map(({ vehicle }) => (paths[vehicle] ?? []).filter((at) => at.tick <= tick)));
      this.show(rider, matches, tick, paths);
    }
  }

  /**
   * While one result loads only the newest waits, so that a slow link never builds a queue. Paths are loaded behind the
   * cluster view too, so that a rider who falls silent meanwhile has a last position.
   */
  async show(rider, matches, tick, kept = {}) {
    if (this.#forbidden) return;
    this.#waiting = { rider, matches, tick, kept, since: this.#waiting?.since ?? now() };
    this.#behindSince = Math.min(this.#behindSince, now());
    if (this.#loading) return;
    this.#loading = true;
    try {
      while (this.#waiting) {
        const next = this.#waiting;
        this.#waiting = null;
        await this.#load(next);
      }
    } catch (error) {
      this.#forbidden = error.status === 403;
      if (this.#forbidden) {
        // What is drawn would stand still beside a list that goes on.
        this.clear();
        showError(NO_PATHS);
      }
      if (error.status === 401) showError(error);
    } finally {
      this.#loading = false;
    }
  }

  async #load({ rider, matches, tick, kept }) {
    const generation = this.#generation;
    const wanted = wantedFor(rider, matches, tick);
    const paths = await Promise.all(wanted.map(({ vehicle }) => pathOf(vehicle, tick, kept[vehicle])));
    if (generation !== this.#generation) return;
    this.#behindSince = this.#waiting?.since ?? Infinity;
    this.#shown = { tick, lastTick: rider.lastTick };
    this.#render(wanted, paths);
  }

  /** The rider comes first. */
  #render(wanted, paths) {
    const [rider, ...matches] = wanted;
    this.#drawn.forEach(({ line, marker }, vehicle) => {
      if (!wanted.some((trail, i) => trail.vehicle === vehicle && paths[i].length > 0)) {
        this.#layer.removeLayer(line).removeLayer(marker);
        this.#drawn.delete(vehicle);
      }
    });
    wanted.forEach((trail, i) => paths[i].length > 0 && this.#draw(trail, paths[i], i === 0));
    // Where paths share a road, the best match lies on top, and the rider's wide line under all of them.
    [...matches, rider].forEach(({ vehicle }) => this.#drawn.get(vehicle)?.line.bringToBack());
    if (!this.#map.hasLayer(this.#layer)) return;
    if (paths[0].length > 0) {
      this.#frame(this.#drawn.get(rider.vehicle).path, this.#framed !== 'path');
      this.#framed = 'path';
    } else if (!this.#framed) {
      // Not the street of the rider before.
      this.#map.fitBounds(this.#bounds, { animate: false });
      this.#framed = 'city';
    }
  }

  #draw({ vehicle, rank, colour, lastTick }, positions, isRider) {
    const path = positions.map(({ lat, lon }) => [lat, lon]);
    if (!this.#drawn.has(vehicle)) {
      const style = isRider ? { color: '#fff', weight: 9, opacity: 0.85 } : { color: colour, weight: WEIGHT };
      const line = L.polyline(path, { ...style, interactive: false }).addTo(this.#layer);
      const marker = L.marker(path.at(-1), { icon: L.divIcon(), title: `Vehicle ${vehicle}`, keyboard: false }).addTo(this.#layer);
      this.#drawn.set(vehicle, { line, marker, isRider });
    }
    const { line, marker } = Object.assign(this.#drawn.get(vehicle), { path, positions });
    const html = isRider ? element('span', 'rider-dot') : badge(rank, colour);
    line.setLatLngs(path);
    marker.setLatLng(path.at(-1)).setZIndexOffset(isRider ? 2000 : 1000 - 10 * rank);
    marker.setIcon(L.divIcon({ html, className: '', iconSize: [24, 24] }));
    // A marker says where the vehicle was last, which the end of an older path does not.
    marker.setOpacity(positions.at(-1).tick < lastTick ? (isRider ? 0 : UNSURE_OPACITY) : 1);
  }

  #frame(path, first) {
    if (first) {
      this.#map.fitBounds(L.latLngBounds(path).pad(0.3), { maxZoom: CLOSEST_ZOOM, animate: false });
    } else if (this.#following && !this.#map.getBounds().pad(-0.2).contains(path.at(-1))) {
      this.#map.panTo(path.at(-1));
    }
  }

  #follow(following) {
    this.#following = following;
    byId('recentre').hidden = following || this.#drawn.size === 0;
  }
}

const wantedFor = (rider, matches, tick) => [rider, ...matches.map((match) => ({ ...match, lastTick: tick - match.silent_ticks }))];

/**
 * Positions newer than the result are left out, so that the picture and the list agree. Kept ones supply what the servers
 * have forgotten, unless a line from them would cross a stretch that the page never saw.
 */
async function pathOf(vehicle, tick, kept = []) {
  const { positions } = await call(`v1/vehicles/${vehicle}/path?coordinates=true`);
  const loaded = positions.filter((position) => position.tick <= tick);
  const first = loaded[0]?.tick ?? Infinity;
  const joins = loaded.length === 0 || kept.at(-1)?.tick >= first - 1;
  return [...(joins ? kept.filter((position) => position.tick < first && position.tick <= tick) : []), ...loaded];
}
