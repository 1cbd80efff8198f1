// Counts the metres and turns of a route from a phone's fixes. The Java client's Odometer gives the reasons for its rules.

import { MOST_TICKS_APART } from './unseen.js';

const SMOOTHED_FIXES = 5;
const LEG_METRES = 40;
const LEAP_METRES = 500;
const TURN_RADIANS = Math.PI / 3;
const LEGS_A_TURN = 2;
const METRES_A_DEGREE = 111195;

/** What an odometer knows, as plain data that the tab can store. Each of `legs`, `turns` and `unseen` has its ticks `from` and `to`. */
export const newRoute = () => ({ fixes: [], headings: [], legs: [], turns: [], unseen: [], metresATick: 0 });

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
      this.#drive(start.tick, here.tick, metres, Math.atan2(east, north));
    }
  }

  #drive(from, to, metres, radians) {
    const { headings, legs, turns } = this.#route;
    const left = headings.findLast((earlier) => Math.cos(radians - earlier.radians) < Math.cos(TURN_RADIANS));
    if (left) turns.push({ from: left.from, to });
    this.#route.headings = [...(left ? [] : headings), { from, radians }].slice(-LEGS_A_TURN);
    legs.push({ from, to, metres });
  }

  #median(axis) {
    const { fixes } = this.#route;
    return fixes.map((fix) => fix[axis]).sort((one, other) => one - other)[fixes.length >> 1];
  }

  /** Null if it has had no fix. */
  between(firstTick, lastTick) {
    const { fixes, legs, turns, unseen } = this.#route;
    if (fixes.length === 0) return null;
    const gap = unseen.find(({ to }) => to > firstTick);
    const startTick = gap?.from < firstTick ? Math.min(gap.to, lastTick) : firstTick;
    const driven = legs
      .filter(({ to }) => to > startTick && to <= lastTick)
      .reduce((sum, { from, to, metres }) => sum + (metres * (to - Math.max(from, startTick))) / (to - from), 0);
    const atLeast = gap?.from < lastTick || fixes.at(-1).tick + MOST_TICKS_APART < lastTick;
    const turned = turns.filter(({ from, to }) => from >= startTick && to <= lastTick).length;
    return { metres: driven + this.#unfinishedLeg(startTick, lastTick), turns: turned, atLeast };
  }

  #unfinishedLeg(startTick, lastTick) {
    const { fixes, legStart, smoothedTick, metresATick } = this.#route;
    const end = fixes.findLast(({ tick }) => tick <= lastTick);
    if (!end || legStart.tick < startTick || end.tick < smoothedTick) return 0;
    const most = Math.min(metresATick * (end.tick - legStart.tick), LEG_METRES + metresATick * (end.tick - smoothedTick));
    return Math.min(most, Math.hypot(...wayBetween(legStart, end)));
  }

  forgetBefore(tick) {
    for (const kind of ['legs', 'turns', 'unseen']) this.#route[kind] = this.#route[kind].filter(({ to }) => to >= tick);
  }
}
