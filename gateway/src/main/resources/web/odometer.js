// Counts the metres and turns of a route from a phone's fixes. The Java client's Odometer gives the reasons for its rules.

import { MOST_TICKS_APART } from './unseen.js';

const SMOOTHED_FIXES = 5;
const LEG_METRES = 40;
const LEAP_METRES = 500;
const TURN_RADIANS = Math.PI / 3;
const LEGS_A_TURN = 2;
const METRES_A_DEGREE = 111195;

/** What an odometer knows, as plain data that the tab can store. `unseen` has the ticks `from` and `to` of each gap. */
export const newRoute = () => ({ fixes: [], headings: [], readings: [{ tick: -1, metres: 0, turns: 0 }], unseen: [], metresATick: 0 });

/** In metres north and east. */
const wayBetween = (from, to) => [
  (to.lat - from.lat) * METRES_A_DEGREE,
  L.Util.wrapNum(to.lon - from.lon, [-180, 180]) * METRES_A_DEGREE * Math.cos((to.lat * Math.PI) / 180),
];

export class Odometer {
  #route;

  constructor(route) {
    this.#route = route;
  }

  add({ tick, lat, lon }) {
    const route = this.#route;
    const latest = route.fixes.at(-1)?.tick;
    if (tick <= latest) return;
    if (latest === undefined || latest + MOST_TICKS_APART < tick) route.unseen.push({ from: latest ?? -1, to: tick });
    route.fixes = [...route.fixes, { tick, lat, lon }].slice(-SMOOTHED_FIXES);
    if (route.fixes.length % 2 === 0) return;
    const here = { tick: this.#median('tick'), lat: this.#median('lat'), lon: this.#median('lon') };
    this.#moveTo(here);
    route.smoothedTick = here.tick;
  }

  #moveTo(here) {
    const route = this.#route;
    const start = (route.legStart ??= here);
    const [north, east] = wayBetween(start, here);
    const metres = Math.hypot(north, east);
    if (metres < LEG_METRES) return;
    route.legStart = here;
    if (metres > LEAP_METRES + Math.max(LEG_METRES, 2 * route.metresATick) * (here.tick - route.smoothedTick)) {
      route.headings = [];
      route.unseen = [...route.unseen, { from: route.smoothedTick, to: here.tick }].sort((one, other) => one.to - other.to);
    } else {
      route.metresATick = metres / (here.tick - start.tick);
      this.#drive(here.tick, metres, Math.atan2(east, north));
    }
  }

  #drive(tick, metres, heading) {
    const { headings, readings } = this.#route;
    const turned = headings.some((earlier) => Math.cos(heading - earlier) < Math.cos(TURN_RADIANS));
    this.#route.headings = [...(turned ? [] : headings), heading].slice(-LEGS_A_TURN);
    const before = readings.at(-1);
    readings.push({ tick, metres: before.metres + metres, turns: before.turns + Number(turned) });
  }

  #median(axis) {
    const { fixes } = this.#route;
    return fixes.map((fix) => fix[axis]).sort((one, other) => one - other)[fixes.length >> 1];
  }

  #indexAt(tick) {
    return Math.max(0, this.#route.readings.findLastIndex((reading) => reading.tick <= tick));
  }

  /** Null if it has had no fix. */
  between(firstTick, lastTick) {
    const { fixes, readings, unseen } = this.#route;
    if (fixes.length === 0) return null;
    const gap = unseen.find(({ to }) => to > firstTick);
    const startTick = gap?.from < firstTick ? Math.min(gap.to, lastTick) : firstTick;
    const [first, last] = [startTick, lastTick].map((tick) => readings[this.#indexAt(tick)]);
    const atLeast = gap?.from < lastTick || fixes.at(-1).tick + MOST_TICKS_APART < lastTick;
    return { metres: last.metres - first.metres + this.#unfinishedLeg(startTick, lastTick), turns: last.turns - first.turns, atLeast };
  }

  #unfinishedLeg(startTick, lastTick) {
    const { fixes, legStart, smoothedTick, metresATick } = this.#route;
    const end = fixes.findLast(({ tick }) => tick <= lastTick);
    if (!end || legStart.tick < startTick || end.tick < smoothedTick) return 0;
    const most = Math.min(metresATick * (end.tick - legStart.tick), LEG_METRES + metresATick * (end.tick - smoothedTick));
    return Math.min(most, Math.hypot(...wayBetween(legStart, end)));
  }

  forgetBefore(tick) {
    this.#route.readings.splice(0, this.#indexAt(tick));
    this.#route.unseen = this.#route.unseen.filter(({ to }) => to >= tick);
  }
}
