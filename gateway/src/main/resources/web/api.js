// Calls and streams that outlast the server that they began on.

import { findStatus, isPassing, now, parse, pause, Refusal, send } from './servers.js';

const RETRY_MS = 500;
const KEEP_ALIVE_MS = 1000;
export const LONGEST_SILENCE_MS = 5000;

// Without HTTP/2 a browser shares six connections among all its tabs, and each stream holds one. So a stream gives its
// connection up, and joins the back of the queue, when a call is kept waiting or when it has nothing to carry.
const CROWDED_MS = 250;
const IDLE_MS = 3000;
const PAST_TIMEOUT_MS = 3000;
/** A list of 100 makes as many calls a tick, and each would otherwise cost the stream its connection. */
const SHORTEST_TURN_MS = 750;
let streaming = new AbortController();
let streamingSince = 0;

async function makingRoom(request) {
  const crowded = setInterval(() => now() - streamingSince > SHORTEST_TURN_MS && streaming.abort(), CROWDED_MS);
  return request.finally(() => clearInterval(crowded));
}

export const status = () => makingRoom(findStatus());

export async function call(path, options) {
  const signal = AbortSignal.timeout(2 * LONGEST_SILENCE_MS);
  return parse(await makingRoom(send(path, { signal, ...options }).then((response) => response.text())));
}

/** Repeats an attempt, on a live server, until it succeeds, is refused for good or the signal aborts. */
export async function persist(attempt, signal, onFailure = () => {}) {
  for (let isFirst = true; ; isFirst = false) {
    signal?.throwIfAborted();
    try {
      return await attempt();
    } catch (error) {
      if (!isPassing(error) || signal?.aborted) throw error;
      // One lost request says nothing of the servers until they have been asked.
      if (!isFirst || error instanceof Refusal) onFailure(error);
      await Promise.all([pause(2 * RETRY_MS), status().catch(() => signal?.aborted || onFailure(error))]);
    }
  }
}

/** It names one query, and none that has the id before or after it. */
const resultsOf = ({ query, added_version: version }) => `v1/queries/${query}/results?added_version=${version}`;

/** As many of a query's results for these ticks as come promptly. The server does not count them as late ones. */
export async function pastResults(query, fromTick, throughTick, signal) {
  const past = [];
  const done = new AbortController();
  try {
    const response = await send(`${resultsOf(query)}&from=${fromTick}&counted=false`, {
      signal: AbortSignal.any([signal, done.signal, AbortSignal.timeout(PAST_TIMEOUT_MS)]),
    });
    for await (const result of events(response)) {
      if (result && result.tick <= throughTick) past.push(result);
      if (result?.tick >= throughTick) break;
    }
  } catch {
    // The live stream will say what is wrong.
  }
  done.abort();
  return past;
}

/**
 * Yields a query's results in order until it ends or the signal aborts, reconnecting where it left off, and null for
 * any other sign of life. EventSource would do this, but it cannot send a token.
 */
export async function* results(query, fromTick, signal) {
  const start = fromTick === undefined ? '' : `&from=${fromTick}`;
  const headers = {};
  while (!signal.aborted) {
    const connection = (streaming = new AbortController());
    streamingSince = now();
    try {
      const response = await send(`${resultsOf(query)}&keepalive_ms=${KEEP_ALIVE_MS}${start}`, {
        headers,
        signal: AbortSignal.any([signal, connection.signal]),
        // Otherwise it would go ahead of a new tab's scripts every time.
        priority: 'low',
      });
      if (response.status === 204) return;
      let busyAt = now();
      for await (const result of events(response)) {
        if (result) {
          headers['Last-Event-ID'] = result.tick;
          busyAt = now();
        }
        yield result;
        if (now() - busyAt > IDLE_MS) connection.abort();
      }
    } catch (error) {
      // The servers have forgotten it.
      if (error.status === 404) return;
      if (!isPassing(error)) throw error;
    }
    if (!connection.signal.aborted && !signal.aborted) {
      connection.abort();
      await Promise.all([pause(RETRY_MS), findStatus().catch(() => {})]);
    }
  }
}

/** Each result, and null for any other line. It ends if the server falls silent. */
async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (;;) {
    const watchdog = setTimeout(() => reader.cancel(), LONGEST_SILENCE_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(watchdog));
    if (done) return;
    const lines = (rest + value).split('\n');
    rest = lines.pop();
    yield* lines.map((line) => (line.startsWith('data: ') ? parse(line.slice('data: '.length)) : null));
  }
}
