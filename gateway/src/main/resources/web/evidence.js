// What a trail query's results add up to. It counts as the Java client's RideEvidence does.

import { colour, freeShade } from './dom.js';
import { Odometer } from './odometer.js';

/** A vehicle is forgotten after so many results without it. */
const MEMORY_TICKS = 120;
/** So many of the longest listed keep their rows while they are out of the list. */
const KEPT_ROWS = 3;

const longestFirst = (one, other) => other.ticks - one.ticks || one.missed - other.missed || one.place - other.place;

export class Evidence {
  #byVehicle = new Map();
  #route = new Odometer();
  #liveFrom;

  /** Results before that tick are late only because the page asked for them afterwards. */
  constructor(liveFrom) {
    this.#liveFrom = liveFrom;
  }

  /** Takes a result and the rider's latest positions, and gives the rows to show. A stale result is shown, but not counted. */
  update({ tick, status, reason, matches }, window, riderPositions = []) {
    riderPositions.forEach((position) => this.#route.add(position));
    const counts = status !== 'stale' || (reason === 'late' && tick < this.#liveFrom);
    const listed = new Map(matches.map((match) => [match.vehicle, match]));
    matches.forEach(({ vehicle }, place) =>
      this.#byVehicle.set(vehicle, { vehicle, ticks: 0, missed: 0, ...this.#byVehicle.get(vehicle), place }));
    for (const [vehicle, seen] of this.#byVehicle) {
      if (listed.has(vehicle)) {
        if (counts) Object.assign(seen, { ticks: seen.ticks + 1, missed: 0, first: seen.first ?? tick, last: tick });
      } else if (seen.ticks === 0 || (counts && ++seen.missed >= MEMORY_TICKS)) {
        this.#byVehicle.delete(vehicle);
      }
    }
    const all = [...this.#byVehicle.values()].sort(longestFirst);
    this.#route.forgetBefore(Math.min(tick, ...all.map(({ first = tick }) => first)));
    const shown = new Set(all.filter(({ vehicle }, index) => index < KEPT_ROWS || listed.has(vehicle)));
    all.forEach((seen) => shown.has(seen) || delete seen.shade);
    return [...shown].map((seen, index) => ({
      ...(listed.get(seen.vehicle) ?? { vehicle: seen.vehicle, goneTicks: tick - seen.last }),
      rank: index + 1,
      colour: colour(seen.shade ??= freeShade(shown)),
      ticks: seen.ticks,
      longest: all[0].ticks,
      route: seen.ticks > 0 ? this.#route.between(seen.first, seen.last) : null,
      window,
    }));
  }
}
