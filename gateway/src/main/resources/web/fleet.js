// What the cluster's status says of the way in which its vehicles report.

/** Where vehicles report every tick, many skip one or two. */
export const STEADY_SILENCE_TICKS = 3;
/** A phone uploads every 5 s at most, and each upload may take 5 s and then wait for a tick or two. */
const PHONE_SILENCE_MS = 12_000;
/** Of the ticks in which a vehicle could report. Ended trips and a count that is estimated keep even a steady fleet well under all. */
const STEADY_SHARE = 0.6;
const COUNTED_MS = 60_000;
/** Fewer are no habit. */
const LEAST_HABIT = 5;

/** The shortest silence that is worth an alarm. Counts that lack a server's make any fleet look sparse, so then the `earlier` stands. */
export function alarmingSilenceTicks({ clock, tick_ms: tickMs, fixes, headroom }, earlier = STEADY_SILENCE_TICKS) {
  if (fixes?.with_max_age > 0) return silenceTicks(true, tickMs);
  if (fixes?.partial) return earlier;
  return silenceTicks(clock === 'wall' && fixes?.accepted < (STEADY_SHARE * headroom?.vehicles * COUNTED_MS) / tickMs, tickMs);
}

/** The same for one vehicle of a past ride, by whether most of its positions skipped a tick. */
export function alarmingSilenceOf(positions, tickMs) {
  const skips = skipsAmong(positions.map(({ tick }) => tick));
  return silenceTicks(tickMs > 0 && skips >= LEAST_HABIT && 2 * skips > positions.length, tickMs);
}

/** Whether a vehicle that reported in these ticks is known to report in most. */
export const reportsSteadily = (ticks) => ticks.length >= LEAST_HABIT && 2 * skipsAmong(ticks) <= ticks.length;

const skipsAmong = (ticks) => ticks.filter((tick, i) => i > 0 && tick - ticks[i - 1] > 1).length;

const silenceTicks = (isPhone, tickMs) => Math.max(STEADY_SILENCE_TICKS, isPhone ? Math.ceil(PHONE_SILENCE_MS / tickMs) : 0);

/** Rounded down, so that 100% means every fix. Empty if there were none. */
export function describeFixes({ received, accepted, to_result_ms: toResultMs, partial } = {}) {
  if (!received) return '';
  const age = toResultMs ? ` A fix reaches the list after ${(toResultMs / 1000).toFixed(1)} s on average.` : '';
  const doubt = partial ? ' That may leave some out, since a server has lately stopped or started.' : '';
  return `${Math.floor((1000 * accepted) / received) / 10}% of all vehicles' fixes counted in the last minute.${doubt}${age}`;
}
