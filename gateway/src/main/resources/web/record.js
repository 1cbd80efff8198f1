// All that the page knows of one rider. The pieces come from different moments, so each has its own tick.

import { ALARMING_SILENCE_TICKS } from './verdict.js';

export class RiderRecord {
  rider;
  /** The latest result that was taken in. */
  through = -Infinity;
  /** The latest tick that is known to have a position. */
  tick;
  /** The latest run of ticks that are known to have none: `since` and `through`. */
  quiet;
  alarm;
  /** The latest live list: its `tick`, `matches`, `measure` and `source`, and whether it is `incomplete`. */
  latest;
  /** The last whole list from the ride. Once the rider is silent, later ones only say who passes the spot. */
  held;
  /** By vehicle, positions with their ticks. The servers forget them after a window. */
  paths;
  /** What the results of a trail query add up to. */
  count;

  /** `stored` is an earlier record. Earlier releases kept the held list in the record's own fields. */
  constructor(rider, stored = {}) {
    const { through, tick, quiet, alarm, latest, held, paths = {}, count, listTick, matches, source } = stored;
    Object.assign(this, { rider, tick, quiet, latest, paths, count, alarm: Boolean(alarm), through: through ?? -Infinity });
    this.held = listTick === undefined ? held : { tick: listTick, matches, source };
  }

  get isSeen() {
    return this.tick !== undefined;
  }

  /** Whether no position can lie between the latest known one and the known silence. */
  get isLastKnown() {
    return this.isSeen && this.quiet.since <= this.tick + 1;
  }

  /** The one to show. */
  get list() {
    return (this.alarm && this.held) || this.latest;
  }

  /** Takes in a result and its list. `awaited` says that someone else has a query for the rider, so that the id is no typo. */
  note({ tick, rider_silent_ticks: silence }, list, window, awaited) {
    this.through = tick;
    const reporting = silence !== null && silence < ALARMING_SILENCE_TICKS;
    const seenAt = tick - silence;
    if (list.incomplete) {
      // It proves a position, but no silence.
      if (silence === null || seenAt <= this.tick) return;
      this.tick = seenAt;
      this.quiet = { since: seenAt + 1, through: seenAt };
      this.alarm &&= !reporting;
      return;
    }
    if (silence === null) {
      // The whole window is without a position. That lengthens the known run only if no tick lies between the two.
      const since = tick - window + 1;
      const joins = this.quiet && this.quiet.through >= since - 1 && this.quiet.since <= tick;
      this.quiet = { since: joins ? Math.min(since, this.quiet.since) : since, through: tick };
    } else {
      this.tick = seenAt;
      this.quiet = { since: seenAt + 1, through: tick };
      if (reporting || !this.held || this.held.tick < seenAt) this.held = list;
    }
    this.alarm = !reporting && (this.alarm || this.isSeen || awaited);
  }

  keepPaths(drawn) {
    const listed = [this.held, this.latest].flatMap((list) => list?.matches ?? []).map(({ vehicle }) => vehicle);
    const wanted = new Set([this.rider, ...listed]);
    this.paths = Object.fromEntries(Object.entries({ ...this.paths, ...drawn }).filter(([vehicle]) => wanted.has(vehicle)));
  }
}
