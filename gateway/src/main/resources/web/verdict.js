// Says in words how far a result can be trusted.

/** Many vehicles skip a tick or two, so a shorter silence is mentioned without an alarm. */
const ALARMING_SILENCE_TICKS = 3;

export function duration(ticks, status) {
  if (status.clock === 'manual') return ticks === 1 ? '1 tick' : `${ticks} ticks`;
  const seconds = Math.round((ticks * status.tick_ms) / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}

const stale = (headline, explanation) => ({ state: 'stale', headline: `STALE: ${headline}`, explanation });

export const WAITING = { state: 'waiting', headline: 'Waiting', explanation: 'for the next result' };
export const OVERDUE = stale('no new results', 'The server is late or out of reach. The list is old.');
export const OLD_PATHS = stale('old paths', 'The list is current, but the paths on the map could not be loaded.');
export const ENDED = stale('the query has ended', 'No more results will come.');

export function verdictOn(result, status) {
  const silence = result.rider_silent_ticks;
  const late = result.reason === 'late' || (result.deadline_ms !== null && Date.now() > result.deadline_ms);
  const alsoLate = late ? ' The result is also late.' : '';
  if (result.reason === 'incomplete') {
    return stale('incomplete', 'Data was missing, so vehicles may be missing from the list.');
  }
  if (silence === null) {
    const explanation = `No position in the last ${duration(status.window, status)}. This is not an all-clear.`;
    return { state: 'silent', headline: 'RIDER SILENT', explanation: explanation + alsoLate };
  }
  if (silence >= ALARMING_SILENCE_TICKS) {
    const explanation = `The list is about where the rider was last seen.${alsoLate}`;
    return { state: 'silent', headline: `RIDER SILENT for ${duration(silence, status)}`, explanation };
  }
  if (late) {
    return stale('late', `This is the list for tick ${result.tick}, which came after its deadline.`);
  }
  const seen = silence > 0 ? `, rider last seen ${duration(silence, status)} ago` : '';
  return { state: 'exact', headline: '● Exact and on time', explanation: `tick ${result.tick}${seen}` };
}
