// Draws a rider's path and the paths of the vehicles in their list.

import { call } from './api.js';
import { badge, byId, element, showError } from './dom.js';
import { shown } from './ids.js';
import { LagMark, stretchOf } from './lag.js';
import { clock, now, Refusal } from './servers.js';
import { PathLine } from './unseen.js';
import { OVERDUE_TICKS, timeOf } from './verdict.js';

const CLOSEST_ZOOM = 17;
/** A fix further than this from the rider is a wild one, and not worth zooming out for. */
const LONGEST_STRETCH_M = 2000;
const WEIGHT = 3;
/** From the rider's dot to the foot of its label. */
const LABEL_PIXELS = 44;
const UNSURE_OPACITY = 0.35;
const LONGEST_LAG_MS = 2000;
const NO_PATHS = new Refusal(403, 'The list is shown without paths: they need a token with the right “vehicles” too.');

export class Trails {
  #map;
  #bounds;
  #onDrawn;
  #layer = L.layerGroup();
  #label = L.tooltip({ permanent: true, direction: 'bottom', offset: [0, 12], className: 'path-end' });
  #lag = new LagMark(this.#layer);
  #drawn = new Map();
  #highlighted = null;
  #following = true;
  #loading = false;
  #generation = 0;
  #waiting = null;
  /** When the oldest result that the picture does not show came. */
  #behindSince = Infinity;
  /** The list's tick in the picture, and what the servers were last asked for with success. */
  #drawnTick = null;
  #loaded = null;
  #framed = null;
  /** The zoom that the page chose last. Any other is the user's, and stays. */
  #ownZoom = null;
  #forbidden = false;

  /** `onDrawn` gets the positions of each loaded picture, by vehicle, and the tick of the rider's newest, drawn or not. */
  constructor(map, bounds, onDrawn) {
    this.#bounds = bounds;
    this.#map = map;
    this.#onDrawn = onDrawn;
    const letGo = () => map.hasLayer(this.#layer) && this.#follow(false);
    map.on('dragstart', letGo);
    map.on('keydown', ({ originalEvent }) => originalEvent.key.startsWith('Arrow') && letGo());
    map.on('zoomend', () => this.#rider() && !map.getBounds().contains(this.#rider().path.at(-1)) && letGo());
    // A silent rider's picture is not drawn again, so these cannot wait for the next.
    const keepInSight = () => map.hasLayer(this.#layer) && this.#rider() && this.#frame(this.#rider().path, false);
    map.on('resize', keepInSight);
    new ResizeObserver(keepInSight).observe(byId('banner'));
    byId('recentre').onclick = () => {
      this.#follow(true);
      keepInSight();
    };
  }

  setVisible(visible) {
    if (visible === this.#map.hasLayer(this.#layer)) return;
    this.#layer[visible ? 'addTo' : 'removeFrom'](this.#map);
    this.#follow(true);
    if (visible && this.#rider()) this.#frame(this.#rider().path, true);
  }

  #rider() {
    return [...this.#drawn.values()].find(({ isRider }) => isRider);
  }

  /** The last tick of the rider's drawn path, if there is one. */
  riderEnd() {
    return this.#rider()?.positions.at(-1).tick;
  }

  clear() {
    this.#generation++;
    this.#waiting = null;
    this.#behindSince = Infinity;
    this.#drawnTick = null;
    this.#loaded = null;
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
    this.#highlighted = vehicle;
    this.#showLag();
  }

  /** That of the vehicle pointed at, or else of the first. Several would hide each other. */
  #showLag() {
    this.#lag.show(this.#rider(), this.#drawn.get(this.#highlighted) ?? this.#first());
  }

  #first() {
    return [...this.#drawn.values()].filter(({ isRider }) => !isRider).sort((one, other) => one.rank - other.rank)[0];
  }

  isBehind() {
    return !this.#forbidden && now() - this.#behindSince > LONGEST_LAG_MS;
  }

  /** Shows an old list's paths: at once those that are `kept`, and then whatever the servers add to them. */
  hold(rider, list, kept) {
    if (this.#forbidden || this.#loaded === keyOf(rider, list)) return;
    const wanted = wantedFor(rider, list);
    this.#render(list.tick, wanted, wanted.map((trail) => joined(kept[trail.vehicle], [], trail.through)));
    this.show(rider, list, kept);
  }

  /**
   * While one result loads only the newest waits, so that a slow link never builds a queue. Paths are loaded behind the
   * cluster view too, so that a rider who falls silent meanwhile has a last position. The rider's path is drawn up to the
   * tick `rider.through`, and gets a dot only if it reaches `rider.lastTick`.
   */
  async show(rider, list, kept) {
    if (this.#forbidden) return;
    this.#waiting = { rider, list, kept, since: this.#waiting?.since ?? now() };
    // A picture from an earlier visit, or from before a gap, gets no grace.
    const isOld = this.#drawn.size > 0 && list.tick - this.#drawnTick > LONGEST_LAG_MS / clock().tick_ms + OVERDUE_TICKS;
    this.#behindSince = isOld ? -Infinity : Math.min(this.#behindSince, now());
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

  async #load({ rider, list, kept }) {
    const generation = this.#generation;
    const wanted = wantedFor(rider, list);
    const loaded = await Promise.all(wanted.map(({ vehicle }) => call(`v1/vehicles/${vehicle}/path?coordinates=true`)));
    const paths = wanted.map(({ vehicle, through }, i) => joined(kept[vehicle], loaded[i].positions, through));
    if (generation !== this.#generation) return;
    this.#behindSince = this.#waiting?.since ?? Infinity;
    this.#loaded = keyOf(rider, list);
    this.#render(list.tick, wanted, paths);
    const drawn = Object.fromEntries([...this.#drawn].map(([vehicle, { positions }]) => [vehicle, positions]));
    this.#onDrawn(drawn, loaded[0].positions.at(-1)?.tick);
  }

  /** The rider comes first. */
  #render(tick, wanted, paths) {
    this.#drawnTick = tick;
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
    this.#showLag();
    if (!this.#rider()) this.#layer.removeLayer(this.#label);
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

  #draw({ vehicle, vehicle_name: name, rank, colour, lastTick, through, lag_ticks: lag, lagRange }, positions, isRider) {
    const path = positions.map(({ lat, lon }) => [lat, lon]);
    if (!this.#drawn.has(vehicle)) {
      const style = isRider ? { color: '#fff', weight: 9, opacity: 0.85 } : { color: colour, weight: WEIGHT };
      const line = new PathLine(style).addTo(this.#layer);
      const title = `Vehicle ${shown(vehicle, name)}`;
      const marker = L.marker(path.at(-1), { icon: L.divIcon(), title, keyboard: false }).addTo(this.#layer);
      this.#drawn.set(vehicle, { line, marker, isRider });
    }
    const { line, marker } = Object.assign(this.#drawn.get(vehicle), { path, positions, rank, colour, through, lag, lagRange });
    const html = isRider ? element('span', 'rider-dot') : badge(rank, colour);
    line.setPositions(positions);
    marker.setLatLng(path.at(-1)).setZIndexOffset(isRider ? 2000 : 1000 - 10 * rank);
    marker.setIcon(L.divIcon({ html, className: '', iconSize: [24, 24] }));
    // A marker says where the vehicle was last, which the end of an older path does not.
    const end = positions.at(-1).tick;
    const isShort = end < lastTick;
    marker.setOpacity(isShort ? (isRider ? 0 : UNSURE_OPACITY) : 1);
    line.setStyle({ dashArray: isShort ? `1 ${2 * line.options.weight}` : null });
    if (isRider) {
      const text = `${isShort ? 'Path ends at' : 'Here at'} ${timeOf(end)}`;
      this.#layer.addLayer(this.#label.setLatLng(path.at(-1)).setContent(element('span', '', text)));
    }
  }

  /** Only what the banner leaves free counts as in sight. On a phone an alarm takes over a third of the map. */
  #frame(path, first) {
    const corner = [0, byId('banner').offsetTop + byId('banner').offsetHeight];
    const padding = { paddingTopLeft: corner, paddingBottomRight: [0, LABEL_PIXELS] };
    const fit = (places) => {
      this.#map.fitBounds(L.latLngBounds(places).pad(0.3), { ...padding, maxZoom: CLOSEST_ZOOM, animate: false });
      this.#ownZoom = this.#map.getZoom();
    };
    const isHidden = (place) => !L.bounds(corner, this.#map.getSize()).contains(this.#map.latLngToContainerPoint(place));
    const lag = stretchOf(this.#rider(), this.#first()).filter((place) => this.#map.distance(place, path.at(-1)) < LONGEST_STRETCH_M);
    if (first) {
      fit(path);
    } else if (this.#following && this.#map.getZoom() === this.#ownZoom && lag.some(isHidden)) {
      fit(lag);
    } else if (this.#following) {
      const middle = L.bounds(corner, this.#map.getSize().subtract([0, LABEL_PIXELS])).pad(-0.2);
      const end = this.#map.latLngToContainerPoint(path.at(-1));
      if (!middle.contains(end)) this.#map.panBy(end.subtract(middle.getCenter()));
    }
  }

  #follow(following) {
    this.#following = following;
    byId('recentre').hidden = following || this.#drawn.size === 0;
  }
}

const keyOf = ({ through, lastTick }, { tick }) => `${through} ${lastTick} ${tick}`;

const wantedFor = (rider, { tick, matches }) => [
  rider,
  ...matches.filter(({ goneTicks }) => !goneTicks).map((match) => ({ ...match, through: tick, lastTick: tick - match.silent_ticks })),
];

/**
 * A window of positions. Those newer than `through` are left out, so that the picture and the list agree. Kept ones supply
 * what the servers have forgotten, unless a line from them would cross a stretch that the page never saw.
 */
function joined(kept = [], loaded, through) {
  const [old, fresh] = [kept, loaded].map((positions) => positions.filter(({ tick }) => tick <= through));
  const first = fresh[0]?.tick ?? Infinity;
  const joins = fresh.length === 0 || old.at(-1)?.tick >= first - 1;
  return [...(joins ? old.filter(({ tick }) => tick < first) : []), ...fresh].slice(-clock().window);
}
