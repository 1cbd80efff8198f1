// Shows the paths.geojson of an incident, one window at a time. The file never leaves the browser.

import { badge, byId, colour, element, setText } from './dom.js';
import { shown } from './ids.js';
import { PathLine } from './unseen.js';
import { alarmingSilenceOf } from './fleet.js';

const CLOSEST_ZOOM = 17;
const LONGEST_SHOWN = 5;

export class IncidentView {
  #map;
  #layer = L.layerGroup();
  #incident = null;

  constructor(map) {
    this.#map = map;
    byId('incident-file').onchange = () => this.#open(byId('incident-file').files[0]);
    byId('incident-tick').oninput = () => this.#draw();
    // A file may have been chosen while the roads were loading.
    this.#open(byId('incident-file').files[0]);
  }

  setVisible(visible) {
    if (visible === this.#map.hasLayer(this.#layer)) return;
    this.#layer[visible ? 'addTo' : 'removeFrom'](this.#map);
    if (visible) this.#frame();
  }

  #frame() {
    if (this.#incident?.rider.positions.length > 0) {
      this.#map.fitBounds(L.latLngBounds(this.#incident.rider.positions).pad(0.2), { maxZoom: CLOSEST_ZOOM, animate: false });
    }
  }

  async #open(file) {
    this.show(file ? await file.text().then(read).catch(() => null) : null);
    setText('incident-problem', file && !this.#incident ? `“${file.name}” is not a paths.geojson with each tick's ranks. Run tailwatch incident to write one.` : '');
  }

  /** What `read` gives, or null for nothing. */
  show(incident) {
    this.#incident = incident;
    byId('incident').hidden = !this.#incident;
    this.#layer.clearLayers();
    if (!this.#incident) return;
    const { query, measure, from, until, tickMs, rider, matches, report } = this.#incident;
    setText('incident-rider', `Rider ${rider.vehicle}`);
    const asked = `${query === undefined ? '' : `query ${query}, `}${measure === 'trail' ? 'by trail, ' : ''}`;
    setText('incident-query', `${asked}${tickMs ? `${timeOf(from, tickMs)} to ${timeOf(until, tickMs)}` : `ticks ${from} to ${until}`}`);
    Object.assign(byId('incident-tick'), { min: 0, max: until - from }).value = until - from;
    setText('incident-report', report ?? '');
    byId('incident-longest').replaceChildren(...matches.slice(0, LONGEST_SHOWN).map((match) => this.#shortcutTo(match)));
    this.#frame();
    this.#draw();
  }

  #shortcutTo({ vehicle, ticksListed, ranks }) {
    const button = element('button', '', `${vehicle}: ${ticksListed} of ${ranks.length} ticks`);
    button.title = 'Go to the last tick that lists it';
    button.onclick = () => {
      byId('incident-tick').value = ranks.findLastIndex((rank) => rank > 0);
      this.#draw();
    };
    return button;
  }

  /** The rider's whole way is faint. The window that ends at the chosen tick is drawn as the live view draws it. */
  #draw() {
    const { from, window, tickMs, rider, matches, incomplete } = this.#incident;
    const tick = from + Number(byId('incident-tick').value);
    const inWindow = ({ positions }) => positions.filter((position) => position.tick > tick - window && position.tick <= tick);
    const present = matches
      .filter(({ ranks }) => ranks[tick - from] > 0)
      .map((match) => ({ ...match, rank: match.ranks[tick - from], silence: match.silences[tick - from] }))
      .sort((one, other) => one.rank - other.rank);
    const silence = rider.silences[tick - from];
    const silent = silence === null || silence >= rider.alarmingSilence;
    const howLong = silence === null ? `${window} ticks or more` : `${silence} ticks`;
    const doubt = incomplete.has(tick) ? 'INCOMPLETE: the archive lacks positions, so a follower may be missing. ' : '';
    setText('incident-silence', doubt + (silent ? `RIDER SILENT for ${howLong}. The list is no all-clear.` : ''));
    this.#layer.clearLayers();
    new PathLine({ color: '#fff', weight: 2, opacity: 0.35 }).setPositions(rider.positions).addTo(this.#layer);
    this.#drawPath(inWindow(rider), { color: '#fff', weight: 9, opacity: 0.85 }, element('span', silent ? '' : 'rider-dot'), 2000);
    present.toReversed().forEach((match) =>
      this.#drawPath(inWindow(match), { color: colour(match.number - 1), weight: 3 }, mark(match), 1000 - match.rank));
    setText('incident-time', `Tick ${tick}${tickMs ? `, ${timeOf(tick, tickMs)}` : ''}`);
    byId('incident-matches').replaceChildren(...present.map((match) => element('tr', '',
      element('td', '', mark(match)),
      element('td', 'id', match.vehicle,
        element('small', 'silent', match.silence >= match.alarmingSilence ? ` silent for ${match.silence} ticks` : '')),
      element('td', 'number', match.bestRank),
      element('td', 'number', match.ticksListed))));
  }

  #drawPath(path, style, html, zIndexOffset) {
    if (path.length === 0) return;
    new PathLine(style).setPositions(path).addTo(this.#layer);
    const icon = L.divIcon({ html, className: '', iconSize: [24, 24] });
    L.marker(path.at(-1), { icon, zIndexOffset, keyboard: false }).addTo(this.#layer);
  }
}

/** An incident may be read days later, and in another zone. */
const timeOf = (tick, tickMs) => new Date(tick * tickMs).toLocaleString([], { dateStyle: 'medium', timeStyle: 'long' });

const mark = ({ rank, number }) => badge(rank, colour(number - 1));

/** Throws if the text is no such file. The rider comes first in it, and then the longest listed. */
export function read(text) {
  const file = JSON.parse(text);
  const { measure, from_tick: from, until_tick: until, window, tick_ms: tickMs, incomplete_ticks: incomplete, features } = file;
  const query = shown(file.query_text, file.query_name);
  const [rider, ...matches] = features.map(({ properties, geometry }, number) => ({
    number,
    vehicle: shown(String(properties.vehicle_text), properties.vehicle_name),
    bestRank: String(properties.best_rank),
    ticksListed: String(properties.ticks_listed),
    ranks: number === 0 ? [] : [...properties.ranks],
    silences: [...properties.silent_ticks],
    positions: (geometry?.type === 'Point' ? [geometry.coordinates] : geometry?.coordinates ?? [])
      .map(([lon, lat], i) => ({ tick: properties.ticks[i], lat, lon })),
  })).map((track) => ({ ...track, alarmingSilence: alarmingSilenceOf(track.positions, tickMs) }));
  if (!rider || ![from, until, window].every(Number.isInteger)) throw new TypeError('not an incident');
  return { query, measure, from, until, window, tickMs, rider, matches, incomplete: new Set(incomplete), report: file.report };
}
