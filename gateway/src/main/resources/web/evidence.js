// What a trail query's results add up to. It counts as the Java client's RideEvidence does.

import { colour, freeShade } from './dom.js';
import { newRoute, Odometer } from './odometer.js';
import { gapsOf, MOST_TICKS_APART } from './unseen.js';

/** A vehicle is forgotten after so many results without it. */
const MEMORY_TICKS = 120;
/** So many of the longest listed keep their rows while they are out of the list. */
const KEPT_ROWS = 3;
/** A count that has rested longer is of another ride. */
const LONGEST_REST_TICKS = 3600;

const longestFirst = (one, other) => other.ticks - one.ticks || one.missed - other.missed || one.place - other.place;

/**
 * The `stored` count if it is of this ride and of lists like this query's, or else a new one. It is plain data, so that the
 * tab can store it. For `inDoubt` more results, a newcomer may have been listed in a tick that was not counted.
 */
export function countFor({ k, exclude = [], first_tick: firstTick, own }, closedTick, stored) {
  const lists = `${k} ${exclude}`;
  const rested = closedTick - stored?.through;
  // An earlier release stored no legs.
  const isAlike = stored?.lists === lists && stored.route.legs;
  const goesOn = isAlike && rested >= -MOST_TICKS_APART && rested < LONGEST_REST_TICKS && (own || stored.since >= firstTick);
  // The page's own query begins in mid-ride.
  return goesOn ? stored : { lists, through: own ? -1 : firstTick - 1, inDoubt: 0, vehicles: {}, silences: [], route: newRoute() };
}

/** The rider's path may load after a list was made, and in a silence no later list replaces that one. */
export function measureAgain({ matches }, count, riderPositions = []) {
  const odometer = new Odometer(count.route);
  riderPositions.forEach((position) => odometer.add(position));
  for (const row of matches.filter(({ listed }) => listed)) {
    const route = routeOf(odometer, row.listed, row.atLeast);
    // The count may have forgotten the start of an old list's route.
    if (route && route.metres >= (row.route?.metres ?? 0)) row.route = route;
  }
}

function routeOf(odometer, [first, last], atLeast) {
  const route = odometer.between(first, last);
  return route && { ...route, atLeast: route.atLeast || atLeast };
}

export class Evidence {
  #count;
  #route;

  constructor(count) {
    this.#count = count;
    this.#route = new Odometer(count.route);
  }

  /**
   * Takes a result and the rider's latest positions, and gives the rows to show. A stale result is shown, but not counted,
   * unless it `isPast` and so is late only because the page asked for it afterwards. One that has lost the rider
   * says nothing against a vehicle.
   */
  update(result, window, riderPositions = [], isPast = false) {
    const { tick, status, reason, matches } = result;
    const { vehicles, through } = this.#count;
    riderPositions.forEach((position) => this.#route.add(position));
    const listed = new Map(matches.map((match) => [match.vehicle, match]));
    matches.forEach(({ vehicle, vehicle_name: name }, place) => {
      // A number that has passed to another name is another vehicle's.
      const known = name && (vehicles[vehicle]?.name ?? name) !== name ? undefined : vehicles[vehicle];
      vehicles[vehicle] = { vehicle, ticks: 0, missed: 0, ...known, name: name ?? known?.name, place };
    });
    if (tick > through && reason !== 'incomplete') this.#noteSilence(result, window);
    const counts = result.rider_silent_ticks === null && reason !== 'incomplete'
      ? Object.keys(vehicles).length === 0
      : status === 'exact' || (reason === 'late' && isPast);
    if (tick > through && counts) this.#add(tick, listed);
    for (const { vehicle, ticks, missed } of Object.values(vehicles)) {
      if (!listed.has(vehicle) && (ticks === 0 || missed >= MEMORY_TICKS)) delete vehicles[vehicle];
    }
    const all = Object.values(vehicles).sort(longestFirst);
    this.#route.forgetBefore(Math.min(tick, ...all.map(({ first = tick }) => first)));
    const shown = new Set(all.filter(({ vehicle }, index) => index < KEPT_ROWS || listed.has(vehicle)));
    all.forEach((seen) => shown.has(seen) || delete seen.shade);
    // The path knows of silences before the first result, and results know of them before the path has loaded.
    const silences = [...gapsOf(riderPositions).map(([from, to]) => ({ from: from.tick, to: to.tick })), ...this.#count.silences];
    return [...shown].map((seen, index) => {
      const match = listed.get(seen.vehicle);
      const span = seen.ticks > 0 ? [seen.first, seen.last] : null;
      return {
        ...(match ? { ...match, lagRange: lagRange(tick, match.lag_ticks, silences) } : { vehicle: seen.vehicle, goneTicks: tick - seen.last }),
        vehicle_name: seen.name,
        rank: index + 1,
        colour: colour(seen.shade ??= freeShade(shown)),
        ticks: seen.ticks,
        atLeast: seen.atLeast,
        longest: all[0].ticks,
        listed: span,
        route: span && routeOf(this.#route, span, seen.atLeast),
        window,
      };
    });
  }

  #add(tick, listed) {
    const count = this.#count;
    count.inDoubt = tick > count.through + 1 ? MEMORY_TICKS : Math.max(0, count.inDoubt - 1);
    count.since ??= tick;
    count.through = tick;
    for (const seen of Object.values(count.vehicles)) {
      seen.atLeast ||= count.inDoubt > 0;
      if (listed.has(seen.vehicle)) Object.assign(seen, { ticks: seen.ticks + 1, missed: 0, first: seen.first ?? tick, last: tick });
      else seen.missed++;
    }
  }

  #noteSilence({ tick, rider_silent_ticks: silentTicks }, window) {
    const silence = { from: tick - (silentTicks ?? window), to: tick + 1 };
    const others = this.#count.silences.filter(({ to }) => to >= tick - window && to <= silence.from);
    this.#count.silences = silence.to - silence.from > MOST_TICKS_APART ? [...others, silence] : others;
  }
}

/** A vehicle anywhere on a stretch where the rider was silent is matched to one of its ends. Gives its least and greatest lag. */
function lagRange(tick, lag, silences) {
  const silence = silences.find(({ from, to }) => from <= tick - lag && tick - lag <= to);
  return silence && [Math.max(0, tick - silence.to), tick - silence.from];
}
