// Says in words how far a result can be trusted.

import { reportsSteadily, STEADY_SILENCE_TICKS } from './fleet.js';
import { clock, closedTick, serverNow } from './servers.js';

/** A shorter silence is mentioned without an alarm. That a fleet is sparse is only a guess, which a rider's own `record` can refute. */
export function isAlarming(silentTicks, record) {
  const { silenceTicks = STEADY_SILENCE_TICKS, fixes } = clock();
  const isSteady = record && !fixes?.with_max_age && reportsSteadily(record.reports);
  return silentTicks >= (isSteady ? STEADY_SILENCE_TICKS : silenceTicks);
}

/** The next result is due a tick after the last, and late a tick after that. */
export const OVERDUE_TICKS = 2;

/** Under a long close delay no result can confirm a silence in time, so after this long one is shown unconfirmed. */
const UNHEARD_TICKS = 10;

/** A result is so much older than it reads, by the cluster's close delay. */
const delayTicks = () => (clock().clock === 'manual' ? 0 : Math.floor(clock().close_delay_ms / clock().tick_ms));

export function duration(ticks) {
  if (clock().clock === 'manual') return ticks === 1 ? '1 tick' : `${ticks} ticks`;
  const seconds = Math.round((ticks * clock().tick_ms) / 1000);
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}

export function lagText(ticks, range) {
  if (range) return `${range.map(duration).join(' to ')} behind`;
  return ticks === 0 ? 'level or ahead' : `${duration(ticks)} behind`;
}

export const timeOf = (tick) => (clock().clock === 'manual' ? `tick ${tick}` : new Date(tick * clock().tick_ms).toLocaleTimeString());

const stale = (headline, explanation) => ({ state: 'stale', headline: `STALE: ${headline}`, explanation });

export const WAITING = { state: 'waiting', headline: 'Waiting', explanation: 'for the next result' };
export const STARTS_LATER = { ...WAITING, explanation: 'for the query to start' };
export const OLD_LIST = stale('waiting for a result', 'The list is from an earlier visit.');
export const OVERDUE = stale('no new results', 'The servers are late or out of reach. The list is old.');
export const OLD_PATHS = stale('old paths', 'The list is current, but the paths on the map could not be loaded.');
export const ENDED = stale('the query has ended', 'No more results will come.');
export const REFUSED = stale('no new results', 'The server refuses to send more. The list is old.');

/** What a result says for itself, once the rider's record has taken it in. */
export function verdictOn(result, record) {
  const silence = result.rider_silent_ticks;
  const late = result.reason === 'late' || (result.deadline_ms !== null && serverNow() > result.deadline_ms);
  if (result.reason === 'incomplete') {
    const unheard = record.isSeen && isAlarming(result.tick - record.tick, record);
    const rider = unheard ? ` No position of the rider's is known after ${timeOf(record.tick)}.` : '';
    return stale('incomplete', `Data was missing, so vehicles may be missing from the list.${rider} This is not an all-clear.`);
  }
  if (silence === null && !record.alarm) {
    const explanation = `None in the last ${duration(clock().window)}, and none earlier that this page knows of. `
      + `Check the id. This is not an all-clear.${late ? ' The result is also late.' : ''}`;
    return { state: 'unseen', headline: 'No positions from this id', explanation };
  }
  if (late) {
    return stale('late', `This is the list for tick ${result.tick}, which came after its deadline.`);
  }
  return onTime(result, record);
}

/** The rider's path may tell of a later position than the result does. */
export function onTime({ tick, rider_silent_ticks: silence }, record) {
  const delay = delayTicks();
  const unheard = delay === 0 ? silence : delay + Math.min(silence, tick - (record.heard ?? -Infinity));
  if (unheard >= UNHEARD_TICKS && isAlarming(unheard, record) && !record.alarm) {
    const explanation = `The list is as of ${duration(delay)} ago, since the cluster waits so long for late positions. This is not an all-clear.`;
    return { state: 'unseen', headline: `No position known for ${duration(unheard)}`, explanation, isOnTime: true };
  }
  const headline = delay > 0 ? `● Exact, as of ${duration(delay)} ago` : '● Exact and on time';
  const ago = unheard > 0 ? `, rider last seen ${duration(unheard)} ago` : '';
  return { state: 'exact', headline, explanation: `tick ${tick}${ago}`, isOnTime: true };
}

/** Only a position ends the alarm. It counts by the clock, since results may have stopped, and any doubt is added to it. */
export function alarmOver(record, news) {
  const { tick, heard, quiet, isSeen, isLastKnown } = record;
  const isBack = heard > quiet.through && delayTicks() > 0;
  const present = Math.max(quiet.through, closedTick() - 1) + (isBack ? 0 : delayTicks());
  const earlier = isSeen
    ? `This page last saw the rider at ${timeOf(tick)}. Later positions may have followed.`
    : 'This page knows of no earlier position.';
  const sentences = [
    isLastKnown ? `Last seen at ${timeOf(tick)}.` : `No position since before ${timeOf(quiet.since)}. ${earlier}`,
    'This is not an all-clear.',
    isBack && `A position has come for ${timeOf(heard)}, which no result has yet.`,
    news.state === 'stale' && `${news.headline}.`,
    present - quiet.through > OVERDUE_TICKS && `The silence is confirmed only until ${timeOf(quiet.through)}.`,
  ];
  const headline = `RIDER SILENT for ${isLastKnown ? duration(present - tick) : `over ${duration(present - quiet.since + 1)}`}`;
  return { state: 'silent', headline, explanation: sentences.filter(Boolean).join(' ') };
}

/** Empty unless the map falls short of the rider's latest known position. `end` is the last tick that it draws. */
export function pathWarning({ tick, isSeen }, end) {
  if (!isSeen || end >= tick) return '';
  return end === undefined
    ? 'The map has no place for the rider.'
    : `OLD PATH: it ends at ${timeOf(end)}, ${duration(tick - end)} before the rider was last seen. The last place is not on the map.`;
}

/** Empty if the list is the present one, and whole. */
export function listWarning({ list, alarm, aside }, isOld, source) {
  if (!list) return alarm && aside.held ? 'Only the other measure has a list from before the silence. Change “By trail” to see it.' : '';
  // The record is the rider's, but another query may list fewer vehicles, or leave some out.
  const origin = list.source && list.source !== source ? `, from ${list.source}` : '';
  const warnings = [isOld && `OLD: the list at ${timeOf(list.tick)}${origin}`, list.incomplete && 'INCOMPLETE: vehicles may be missing'];
  return warnings.filter(Boolean).join('. ');
}
