// The queries that the page adds for itself, and ends again.

import { call, persist } from './api.js';
import { isNumber } from './ids.js';
import { authorization, clock } from './servers.js';

export const OWN_K = 10;
/** A query ends by itself, in case the page dies before it can delete it. */
const OWN_QUERY_TICKS = 8 * 3600;

/** A page that is closing may not get its last request out, so the tab keeps the queries that are still to be ended. */
const UNENDED = 'tailwatch-unended-1';
const MOST_UNENDED = 20;
const unended = () => JSON.parse(sessionStorage.getItem(UNENDED)) ?? [];

function store(queries) {
  try {
    sessionStorage.setItem(UNENDED, JSON.stringify(queries.slice(-MOST_UNENDED)));
  } catch (error) {
    if (error.name !== 'QuotaExceededError') throw error;
  }
}

/** The ends that no token was good for. The next one that adds a query is. */
const refusedEnds = [];

async function end(query, headers = {}) {
  const remove = (given) => persist(() => call(`v1/queries/${query}`, { method: 'DELETE', keepalive: true, headers: given }));
  // A new token ends the watch, and may be mistyped. But the one that added the query may have been removed.
  const status = await remove(headers).catch(() => remove({})).then(() => 200, (error) => error.status);
  if ([401, 403].includes(status)) refusedEnds.push(() => end(query, headers));
  else store(unended().filter((other) => other !== query));
}

/** Those of the pages that this tab had before. */
export const endLeftovers = () => unended().forEach((query) => end(query));

/** It stands until the signal aborts. */
export async function addQuery(prefix, rider, measure, signal, onFailure) {
  const query = prefix + String(crypto.getRandomValues(new BigUint64Array(1))[0] >> 1n);
  const until = clock().clock === 'manual' ? null : clock().fixed_through + OWN_QUERY_TICKS;
  const body = JSON.stringify({ rider, k: OWN_K, measure, feed: 'map', until_tick: until });
  signal.addEventListener('abort', () => store([...unended(), query]));
  const added = await persist(() => call(`v1/queries/${query}`, { method: 'PUT', body }), signal, onFailure);
  refusedEnds.splice(0).forEach((again) => again());
  const asAdded = authorization();
  if (signal.aborted) end(query, asAdded);
  signal.addEventListener('abort', () => end(query, asAdded));
  const ids = isNumber(rider) ? { rider } : await persist(() => call(`v1/queries/${query}`), signal, onFailure);
  return { ...added, rider: ids.rider, rider_name: ids.rider_name, measure, own: true };
}
