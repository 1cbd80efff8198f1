// Counts the metres and turns of a route from a phone's fixes. The Java client's Odometer gives the reasons for its rules.

const SMOOTHED_FIXES = 5;
const LEG_METRES = 40;
const LEAP_METRES = 500;
const TURN_RADIANS = Math.PI / 3;
const LEGS_A_TURN = 2;
const METRES_A_DEGREE = 111195;

export class Odometer {
  #fixes = [];
  #headings = [];
  #readings = [{ tick: -Infinity, metres: 0, turns: 0 }];
  #legStart;

  add(fix) {
    const ticks = fix.tick - (this.#fixes.at(-1)?.tick ?? fix.tick - 1);
    if (ticks <= 0) return;
    this.#fixes = [...this.#fixes, fix].slice(-SMOOTHED_FIXES);
    const here = { lat: this.#median('lat'), lon: this.#median('lon') };
    this.#legStart ??= here;
    const north = (here.lat - this.#legStart.lat) * METRES_A_DEGREE;
    const east = L.Util.wrapNum(here.lon - this.#legStart.lon, [-180, 180]) * METRES_A_DEGREE * Math.cos((here.lat * Math.PI) / 180);
    const metres = Math.hypot(north, east);
    if (metres < LEG_METRES) return;
    this.#legStart = here;
    if (metres > LEAP_METRES + LEG_METRES * ticks) this.#headings = [];
    else this.#drive(fix.tick, metres, Math.atan2(east, north));
  }

  #drive(tick, metres, heading) {
    const turned = this.#headings.some((earlier) => Math.cos(heading - earlier) < Math.cos(TURN_RADIANS));
    this.#headings = [...(turned ? [] : this.#headings), heading].slice(-LEGS_A_TURN);
    const before = this.#readings.at(-1);
    this.#readings.push({ tick, metres: before.metres + metres, turns: before.turns + Number(turned) });
  }

  #median(axis) {
    return this.#fixes.map((fix) => fix[axis]).sort((one, other) => one - other)[this.#fixes.length >> 1];
  }

  #indexAt(tick) {
    return Math.max(0, this.#readings.findLastIndex((reading) => reading.tick <= tick));
  }

  /** Null if it has had no fix. */
  between(firstTick, lastTick) {
    const [first, last] = [firstTick, lastTick].map((tick) => this.#readings[this.#indexAt(tick)]);
    return this.#legStart ? { metres: last.metres - first.metres, turns: last.turns - first.turns } : null;
  }

  forgetBefore(tick) {
    this.#readings.splice(0, this.#indexAt(tick));
  }
}
