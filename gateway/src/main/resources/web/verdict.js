// Says in words how far a result can be trusted.

import { serverNow } from './servers.js';

/** Many vehicles skip a tick or two, so a shorter silence is mentioned without an alarm. */
export const ALARMING_SILENCE_TICKS = 3;

export function duration(ticks, status) {
  if (status.clock === 'manual') return ticks === 1 ? '1 tick' : `${ticks} ticks`;
  const seconds = Math.round((ticks * status.tick_ms) / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}

export const timeOf = (tick, status) =>
  (status.clock === 'manual' ? `tick ${tick}` : new Date(tick * status.tick_ms).toLocaleTimeString());

const stale = (headline, explanation) => ({ state: 'stale', headline: `STALE: ${headline}`, explanation });

export const WAITING = { state: 'waiting', headline: 'Waiting', explanation: 'for the next result' };
export const STARTS_LATER = { ...WAITING, explanation: 'for the query to start' };
export const OVERDUE = stale('no new results', 'The servers are late or out of reach. The list is old.');
export const OLD_PATHS = stale('old paths', 'The list is current, but the paths on the map could not be loaded.');
export const ENDED = stale('the query has ended', 'No more results will come.');
export const REFUSED = stale('no new results', 'The server refuses to send more. The list is old.');

/** Only a position ends the alarm over a silent rider. Any other news is added to it. */
export function unless(earlier, news) {
  if (earlier?.state !== 'silent') return news;
  const alarm = earlier.alarm ?? earlier;
  return { ...alarm, alarm, news, explanation: `${alarm.explanation} ${news.headline}.` };
}

/** Whether the latest position that the page knows of is certain to be the rider's last. */
export const isLast = (seen, quiet) => seen && quiet.since <= seen.tick + 1;

/**
 * `seen` has the rider's latest tick with a position, if the page knows of one. `quiet` has the ticks up to the result's
 * that are known to have none. `awaited` says that someone else has a query for the rider, so that the id is no typo.
 */
export function verdictOn(result, { seen, quiet, awaited }, status) {
  const silence = result.rider_silent_ticks;
  const late = result.reason === 'late' || (result.deadline_ms !== null && serverNow() > result.deadline_ms);
  const alsoLate = late ? ' The result is also late.' : '';
  if (result.reason === 'incomplete') {
    return stale('incomplete', 'Data was missing, so vehicles may be missing from the list.');
  }
  if (silence === null && !seen && !awaited) {
    const explanation = `None in the last ${duration(status.window, status)}, and none earlier that this page knows of. `
      + 'Check the id. This is not an all-clear.';
    return { state: 'unseen', headline: 'No positions from this id', explanation: explanation + alsoLate };
  }
  if (silence === null && !isLast(seen, quiet)) {
    const known = seen
      ? `This page last saw the rider at ${timeOf(seen.tick, status)}, and the map and list are from then. Later positions may have followed.`
      : 'This page knows of no earlier position.';
    const explanation = `No position since before ${timeOf(quiet.since, status)}. ${known} This is not an all-clear.`;
    const headline = `RIDER SILENT for over ${duration(result.tick - quiet.since + 1, status)}`;
    return { state: 'silent', headline, explanation: explanation + alsoLate };
  }
  if (silence === null || silence >= ALARMING_SILENCE_TICKS) {
    const explanation = `Last seen at ${timeOf(seen.tick, status)}. The map and list are old. This is not an all-clear.`;
    const headline = `RIDER SILENT for ${duration(result.tick - seen.tick, status)}`;
    return { state: 'silent', headline, explanation: explanation + alsoLate };
  }
  if (late) {
    return stale('late', `This is the list for tick ${result.tick}, which came after its deadline.`);
  }
  const ago = silence > 0 ? `, rider last seen ${duration(silence, status)} ago` : '';
  return { state: 'exact', headline: '● Exact and on time', explanation: `tick ${result.tick}${ago}` };
}
