// The table of a rider's matches, and how long each has been in it.

import { badge, byId, colour, element, freeShade, meter } from './dom.js';
import { shown } from './ids.js';
import { clock } from './servers.js';
import { duration, isAlarming, lagText } from './verdict.js';

/** A fault or a reconnect hides a few ticks, in which a sum over the whole window hardly moves. */
const BRIDGED_TICKS = 10;

/** A longer id is set small and cut short, so that it pushes no other vehicle out of sight. */
const LONGEST_NUMBER = 19;

/** Remembers when each vehicle entered the list, and keeps its colour while it stays. */
export class Stays {
  #byVehicle = new Map();
  #lastWholeTick = -Infinity;

  update({ tick, reason, matches }, window) {
    // An incomplete list is no evidence that a vehicle has left, or that it was not there before.
    const whole = reason !== 'incomplete';
    const continues = tick - this.#lastWholeTick - 1 <= BRIDGED_TICKS;
    if (!continues) this.#byVehicle.forEach((stay) => Object.assign(stay, { since: tick, atLeast: true }));
    if (whole) this.#lastWholeTick = tick;
    if (whole || !continues) {
      const listed = new Set(matches.map(({ vehicle }) => vehicle));
      this.#byVehicle = new Map([...this.#byVehicle].filter(([vehicle]) => listed.has(vehicle)));
    }
    return matches.map((match, index) => {
      if (!this.#byVehicle.has(match.vehicle)) {
        this.#byVehicle.set(match.vehicle, { since: tick, atLeast: !continues, shade: freeShade(this.#byVehicle.values()) });
      }
      const { since, atLeast, shade } = this.#byVehicle.get(match.vehicle);
      return { ...match, rank: index + 1, colour: colour(shade), ticks: tick - since + 1, atLeast, window };
    });
  }
}

/** A vehicle keeps its row while it stays, so that focus, a selection and a click survive each new result. */
export class MatchTable {
  #rows = new Map();
  #lookUp;
  #highlight;

  constructor(lookUp, highlight) {
    this.#lookUp = lookUp;
    this.#highlight = highlight;
  }

  show(matches) {
    const body = byId('matches');
    const rows = new Map(matches.map((match) => [idOf(match), this.#rows.get(idOf(match)) ?? this.#newRow(match)]));
    const inUse = [...body.rows].find((row) => row.contains(document.activeElement) || getSelection().containsNode(row, true));
    const lostFocus = body.contains(document.activeElement) && ![...rows.values()].includes(inUse);
    this.#rows.forEach((row, id) => rows.has(id) || row.remove());
    this.#rows = rows;
    matches.forEach((match) => fill(rows.get(idOf(match)), match));
    // Moving a row takes its focus away, so the others move round the one in use.
    const order = [...rows.values()];
    const fixed = order.indexOf(inUse);
    if (order.some((row, i) => body.rows[i] !== row)) {
      body.prepend(...order.slice(0, Math.max(fixed, 0)));
      body.append(...order.slice(fixed + 1));
    }
    if (lostFocus) byId('list').focus({ preventScroll: true });
  }

  #newRow(match) {
    const { vehicle } = match;
    const text = shown(vehicle, match.vehicle_name);
    const link = element('a', text.length > LONGEST_NUMBER ? 'long' : '', text);
    Object.assign(link, { href: `?${new URLSearchParams({ rider: idOf(match) })}`, title: `Watch ${text}` });
    link.draggable = false;
    link.onclick = (event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      this.#lookUp(idOf(match));
    };
    const copy = Object.assign(element('button', 'copy'), { ariaLabel: `Copy the id ${text}`, title: 'Copy the id' });
    copy.onclick = () => navigator.clipboard.writeText(idOf(match)).then(
      () => { byId('copied').textContent = `Copied ${text}`; },
      () => getSelection().selectAllChildren(link),
    );
    const id = element('td', 'id', element('div', '', link, copy), element('small', 'detail'), element('small', 'silent'));
    const row = element('tr', '', element('td', ''), id, element('td', 'number'), element('td', ''));
    ['mouseenter', 'focusin'].forEach((name) => row.addEventListener(name, () => this.#highlight(vehicle)));
    ['mouseleave', 'focusout'].forEach((name) => row.addEventListener(name, () => this.#highlight(null)));
    return row;
  }
}

const idOf = ({ vehicle, vehicle_name: name }) => name ?? vehicle;

function fill(row, match) {
  const [rank, id, figure, stay] = row.cells;
  const { window = clock().window, longest = 0, route } = match;
  const silent = isAlarming(match.silent_ticks);
  rank.replaceChildren(badge(match.rank, match.colour));
  id.lastChild.textContent = silent ? `silent for ${duration(match.silent_ticks)}` : '';
  id.querySelector('.detail').textContent = whereabouts(match);
  const gap = `${Math.round(match.score_m / window).toLocaleString('en')} m`;
  figure.replaceChildren(...(route === undefined ? [gap] : routeText(route)));
  figure.title = match.goneTicks ? '' : `Score ${match.score_m} m`;
  const time = (match.atLeast ? '≥ ' : '') + duration(match.ticks);
  stay.replaceChildren(meter(match.ticks / Math.max(window, longest), match.colour, time));
}

function whereabouts({ goneTicks, lag_ticks: lag, lagRange }) {
  if (goneTicks) return `last listed ${duration(goneTicks)} ago`;
  return lag === undefined ? '' : lagText(lag, lagRange);
}

function routeText(route) {
  if (route === null) return ['–'];
  const least = route.atLeast ? '≥\u00a0' : '';
  const turns = route.turns === 1 ? '1 turn' : `${route.turns} turns`;
  return [`${least}${(route.metres / 1000).toFixed(1)} km`, element('small', 'detail', least + turns)];
}
