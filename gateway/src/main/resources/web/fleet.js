// What the cluster's status says of the way in which its vehicles report.

/** Where vehicles report every tick, many skip one or two. */
export const STEADY_SILENCE_TICKS = 3;
/** A phone uploads every 5 s at most, and each upload may take 5 s and then wait for a tick or two. */
const PHONE_SILENCE_MS = 12_000;
/** Of the ticks in which a vehicle could report. Ended trips and a count that is estimated keep even a steady fleet well under all. */
const STEADY_SHARE = 0.6;
const COUNTED_MS = 60_000;
/** Fewer are no habit. */
const LEAST_SKIPS = 5;

/** The shortest silence that is worth an alarm. */
export function alarmingSilenceTicks({ clock, tick_ms: tickMs, fixes, headroom }) {
  const isSparse = fixes?.accepted < (STEADY_SHARE * headroom?.vehicles * COUNTED_MS) / tickMs;
  const hasPhones = fixes?.with_max_age > 0 || (clock === 'wall' && isSparse);
  return silenceTicks(hasPhones, tickMs);
}

/** The same for one vehicle of a past ride, by whether most of its positions skipped a tick. */
export function alarmingSilenceOf(positions, tickMs) {
  const skips = positions.filter(({ tick }, i) => i > 0 && tick - positions[i - 1].tick > 1).length;
  return silenceTicks(tickMs > 0 && skips >= LEAST_SKIPS && 2 * skips > positions.length, tickMs);
}

const silenceTicks = (isPhone, tickMs) => Math.max(STEADY_SILENCE_TICKS, isPhone ? Math.ceil(PHONE_SILENCE_MS / tickMs) : 0);

/** Rounded down, so that 100% means every fix. Empty if there were none. */
export function describeFixes({ received, accepted, to_result_ms: toResultMs } = {}) {
  if (!received) return '';
  const age = toResultMs ? ` A fix reaches the list after ${(toResultMs / 1000).toFixed(1)} s on average.` : '';
  return `${Math.floor((1000 * accepted) / received) / 10}% of all vehicles' fixes counted in the last minute.${age}`;
}
