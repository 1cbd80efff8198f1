// All that the page knows of one rider. The pieces come from different moments, so each has its own tick.

import { isAlarming } from './verdict.js';

const KEPT_REPORTS = 20;

export class RiderRecord {
  rider;
  name;
  /** The latest result that was taken in. */
  through = -Infinity;
  /** The latest tick that is known to have a position. */
  tick;
  /** The same by the rider's path, which has positions that wait for their tick to close. */
  heard;
  /** The latest run of ticks that are known to have none: `since` and `through`. */
  quiet;
  /** The latest ticks that results have shown to have a position. */
  reports;
  alarm;
  /** The latest live list: its `tick`, `matches`, `measure` and `source`, and whether it is `incomplete`. */
  latest;
  /** The last whole list from the ride. Once the rider is silent, later ones only say who passes the spot. */
  held;
  /** Of `latest` and `held`, unless it is the default. */
  measure;
  /** Those two by the other measure. */
  aside;
  /** By vehicle, positions with their ticks. The servers forget them after a window. */
  paths;
  /** What the results of a trail query add up to. */
  count;

  /** `stored` is an earlier record. Earlier releases kept the held list in the record's own fields. */
  constructor({ rider, rider_name: name, measure }, stored = {}) {
    const { through, tick, heard, quiet, alarm, latest, held, aside = {}, paths = {}, count, listTick, matches, source } = stored;
    Object.assign(this, { rider, name: name ?? stored.name, measure, tick, heard, quiet, paths, count });
    Object.assign(this, { alarm: Boolean(alarm), through: through ?? -Infinity, reports: stored.reports ?? [] });
    const pairs = [{ latest, held: listTick === undefined ? held : { tick: listTick, matches, source } }, aside];
    const listsWhere = (fits) => Object.fromEntries(['latest', 'held'].map((kind) =>
      [kind, pairs.map((pair) => pair[kind]).find((list) => list && fits(list))]));
    Object.assign(this, listsWhere((list) => list.measure === measure), { aside: listsWhere((list) => list.measure !== measure) });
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

  /**
   * Takes in a result and its list. `awaited` says that someone else has a query for the rider, so that the id is no typo. One
   * that `isPast` may be of a tick that is known already, by the other measure.
   */
  note({ tick, rider_silent_ticks: silence }, list, window, awaited, isPast) {
    const seenAt = tick - silence;
    if (silence !== null && seenAt > (this.reports.at(-1) ?? -Infinity)) this.reports = [...this.reports, seenAt].slice(-KEPT_REPORTS);
    const reporting = silence !== null && !isAlarming(silence, this);
    const isBetter = !this.held || ((!isPast || this.held.tick < tick) && (reporting || this.held.tick < seenAt));
    if (!list.incomplete && silence !== null && isBetter) this.held = list;
    if (isPast && tick <= this.through) return;
    this.through = tick;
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
    }
    this.alarm = !reporting && (this.alarm || this.isSeen || awaited);
  }

  keepPaths(drawn, heard) {
    this.heard = heard ?? this.heard;
    const listed = [this.held, this.latest, this.aside.held].flatMap((list) => list?.matches ?? []).map(({ vehicle }) => vehicle);
    const wanted = new Set([this.rider, ...listed]);
    this.paths = Object.fromEntries(Object.entries({ ...this.paths, ...drawn }).filter(([vehicle]) => wanted.has(vehicle)));
  }
}
