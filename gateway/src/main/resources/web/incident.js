// Shows the paths.geojson of an incident, one window at a time. The file never leaves the browser.

import { badge, byId, colour, element, setText } from './dom.js';
import { shown } from './ids.js';
import { PathLine } from './unseen.js';
import { alarmingSilenceOf } from './fleet.js';

const CLOSEST_ZOOM = 17;
const LONGEST_SHOWN = 5;
const UNKNOWN = 'UNKNOWN: the archive has no record of this moment, so it cannot say where the rider was, or who was near.';
const INCOMPLETE = 'INCOMPLETE: the archive lacks positions that this list needs. It may miss a follower, or show a vehicle that was '
  + 'never listed, and is not counted.';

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
    setText('incident-problem', '');
    byId('incident').hidden = !this.#incident;
    this.#layer.clearLayers();
    if (!this.#incident) return;
    const { query, measure, from, until, tickMs, rider, matches, report = '' } = this.#incident;
    setText('incident-rider', `Rider ${rider.vehicle}`);
    const asked = `${query === undefined ? '' : `query ${query}, `}${measure === 'trail' ? 'by trail, ' : ''}`;
    setText('incident-query', `${asked}${tickMs ? `${timeOf(from, tickMs)} to ${timeOf(until, tickMs)}` : `ticks ${from} to ${until}`}`);
    Object.assign(byId('incident-tick'), { min: 0, max: until - from }).value = until - from;
    const lines = report.split('\n');
    const isWarning = (line) => line.startsWith('Warning: ');
    setText('incident-warnings', lines.filter(isWarning).join('\n'));
    setText('incident-report', lines.filter((line) => !isWarning(line)).join('\n'));
    const longest = matches.filter(({ ticksListed }) => ticksListed > 0).sort((one, other) => other.ticksListed - one.ticksListed);
    byId('incident-longest').replaceChildren(...longest.slice(0, LONGEST_SHOWN).map((match) => this.#shortcutTo(match)));
    this.#frame();
    this.#draw();
  }

  #shortcutTo({ vehicle, ticksListed, countedRanks }) {
    const { size } = this.#incident.incomplete;
    const button = element('button', '', `${vehicle}: ${ticksListed} of ${countedRanks.length - size} ${size > 0 ? 'complete ' : ''}ticks`);
    button.title = 'Go to the last tick that lists it';
    button.onclick = () => {
      byId('incident-tick').value = countedRanks.findLastIndex((rank) => rank > 0);
      this.#draw();
    };
    return button;
  }

  /** The rider's whole way is faint. The window that ends at the chosen tick is drawn as the live view draws it. */
  #draw() {
    const { from, window, tickMs, rider, matches, incomplete, unknown } = this.#incident;
    const tick = from + Number(byId('incident-tick').value);
    const isUnknown = unknown.some(([first, last]) => first <= tick && tick <= last);
    const inWindow = ({ positions }) => positions.filter((position) => position.tick > tick - window && position.tick <= tick);
    const present = matches
      .filter(({ ranks }) => !isUnknown && ranks[tick - from] > 0)
      .map((match) => ({ ...match, rank: match.ranks[tick - from], silence: silenceOf(match, tick, this.#incident) }))
      .sort((one, other) => one.rank - other.rank);
    const silence = silenceOf(rider, tick, this.#incident);
    const alarm = rider.positions.length > 0 ? `RIDER SILENT for ${silence}.` : 'NO POSITIONS from this id: check it, and the time.';
    const doubt = isUnknown ? UNKNOWN : incomplete.has(tick) && INCOMPLETE;
    setText('incident-silence', [doubt, silence && `${alarm} The list is no all-clear.`].filter(Boolean).join(' '));
    byId('incident-matches').classList.toggle('doubted', incomplete.has(tick));
    this.#layer.clearLayers();
    new PathLine({ color: '#fff', weight: 2, opacity: 0.35 }).setPositions(rider.positions).addTo(this.#layer);
    this.#drawPath(inWindow(rider), { color: '#fff', weight: 9, opacity: 0.85 }, element('span', silence || isUnknown ? '' : 'rider-dot'), 2000);
    present.toReversed().forEach((match) =>
      this.#drawPath(inWindow(match), { color: colour(match.number - 1), weight: 3 }, mark(match), 1000 - match.rank));
    setText('incident-time', `Tick ${tick}${tickMs ? `, ${timeOf(tick, tickMs)}` : ''}`);
    byId('incident-matches').replaceChildren(...present.map((match) => element('tr', '',
      element('td', '', mark(match)),
      element('td', 'id', match.vehicle,
        element('small', 'silent', match.silence && ` silent for ${match.silence}`)),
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

/** In words, or empty unless it is alarming. A vehicle may have reported in a gap, so only the ticks since the last one count. */
function silenceOf({ silences, alarmingSilence }, tick, { from, window, gaps }) {
  const seeming = silences[tick - from];
  const sinceGap = Math.max(0, tick - (gaps.findLast(([first]) => first <= tick)?.[1] ?? -Infinity));
  const known = Math.min(seeming ?? window, sinceGap);
  if (known < Math.min(alarmingSilence, window)) return '';
  return known === seeming ? `${known} ticks` : `${known} ticks or more`;
}

/** An incident may be read days later, and in another zone. */
const timeOf = (tick, tickMs) => new Date(tick * tickMs).toLocaleString([], { dateStyle: 'medium', timeStyle: 'long' });

const mark = ({ rank, number }) => badge(rank, colour(number - 1));

/** Throws if the text is no such file. The rider comes first in it, and then the longest listed. */
export function read(text) {
  const file = JSON.parse(text);
  const { measure, from_tick: from, until_tick: until, window, tick_ms: tickMs, unknown = [], features, report } = file;
  const incomplete = new Set(file.incomplete_ticks);
  // An earlier release's file does not say where its gaps are, and counts the results that need them.
  const gaps = file.gaps ?? [...incomplete].map((tick) => [tick, tick]);
  const query = shown(file.query_text, file.query_name);
  const [rider, ...matches] = features.map(({ properties, geometry }, number) => {
    const ranks = number === 0 ? [] : [...properties.ranks];
    const countedRanks = ranks.map((rank, i) => (incomplete.has(from + i) ? 0 : rank));
    const listed = countedRanks.filter((rank) => rank > 0);
    const positions = (geometry?.type === 'Point' ? [geometry.coordinates] : geometry?.coordinates ?? [])
      .map(([lon, lat], i) => ({ tick: properties.ticks[i], lat, lon }));
    return {
      number,
      vehicle: shown(String(properties.vehicle_text), properties.vehicle_name),
      bestRank: listed.length > 0 ? listed.reduce((best, rank) => Math.min(best, rank)) : '–',
      ticksListed: listed.length,
      ranks,
      countedRanks,
      silences: [...properties.silent_ticks],
      positions,
      alarmingSilence: alarmingSilenceOf(positions, tickMs),
    };
  });
  if (!rider || ![from, until, window].every(Number.isInteger)) throw new TypeError('not an incident');
  return { query, measure, from, until, window, tickMs, rider, matches, incomplete, gaps, unknown, report };
}
