// A time on the agent's own clock, which may have been skipped or shown twice when the clocks changed.

import { byId } from './dom.js';

const MINUTE_MS = 60_000;
const DAY_MS = 24 * 60 * MINUTE_MS;

const offsetAt = (millis) => -new Date(millis).getTimezoneOffset();
const twoDigits = (number) => String(number).padStart(2, '0');
const zoneOf = (minutes) => `${minutes < 0 ? '-' : '+'}${twoDigits(Math.trunc(Math.abs(minutes) / 60))}:${twoDigits(Math.abs(minutes) % 60)}`;

/** The offsets at which the clock showed this time, the earlier moment first. */
function zonesOf(local) {
  const asUtc = Date.parse(`${local}Z`);
  const offsets = new Set([offsetAt(asUtc - DAY_MS), offsetAt(asUtc + DAY_MS)]);
  return [...offsets].filter((offset) => offsetAt(asUtc - offset * MINUTE_MS) === offset).map(zoneOf);
}

/** Shows the choice beneath a field only while its time has two meanings. None is chosen for the agent. */
export function offerMeanings(id) {
  const zones = zonesOf(byId(id).value);
  const which = byId(`${id}-which`);
  const chosen = which.value;
  which.hidden = zones.length < 2;
  which.replaceChildren(...(which.hidden ? [] : [
    new Option('The clocks showed this time twice. Which?', ''),
    ...zones.map((zone, i) => new Option(`${i === 0 ? 'Before' : 'After'} the clocks went back (UTC${zone})`, zone, false, zone === chosen)),
  ]));
}

/** The field's ISO time with its offset, or else the `fault`. */
export function timeIn(id) {
  offerMeanings(id);
  const local = byId(id).value;
  const zones = zonesOf(local);
  const said = local.replace('T', ' ');
  if (zones.length === 0) return { fault: `There was no ${said} here, since the clocks went forward. Give a time before or after.` };
  const zone = zones.length === 1 ? zones[0] : byId(`${id}-which`).value;
  return zone ? { time: local + zone } : { fault: `The clocks showed ${said} twice. Choose which one you mean.` };
}
