// Calls to the server that served this page.

const TOKEN = 'tailwatch-token';
const RETRY_MS = 500;
const KEEP_ALIVE_MS = 1000;
export const LONGEST_SILENCE_MS = 5000;

// Without HTTP/2 a browser shares six connections among all its tabs, and each stream holds one. So a stream gives its
// connection up, and joins the back of the queue, when a call is kept waiting or when it has nothing to carry.
const CROWDED_MS = 250;
const IDLE_MS = 3000;
let streaming = new AbortController();

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const setToken = (token) => sessionStorage.setItem(TOKEN, token);

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

/** Ids have 63 bits and JavaScript's numbers 53, so ids are read as strings. */
const parse = (json) => JSON.parse(json.replace(/"(query|rider|vehicle)":(\d+)/g, '"$1":"$2"'));

async function send(path, options = {}) {
  const token = sessionStorage.getItem(TOKEN);
  const headers = { ...options.headers, ...(token && { Authorization: `Bearer ${token}` }) };
  // A browser's cache makes a request wait for another tab's of the same address, and a stream never ends.
  const response = await fetch(path, { cache: path.startsWith('v1/map/') ? 'default' : 'no-store', ...options, headers });
  if (!response.ok) {
    throw new Refusal(response.status, (await response.json()).error);
  }
  return response;
}

export async function call(path, options) {
  const crowded = setTimeout(() => streaming.abort(), CROWDED_MS);
  try {
    const response = await send(path, { signal: AbortSignal.timeout(2 * LONGEST_SILENCE_MS), ...options });
    return parse(await response.text());
  } finally {
    clearTimeout(crowded);
  }
}

/**
 * Yields a query's results in order until it ends or the signal aborts, reconnecting where it left off, and null for
 * any other sign of life. EventSource would do this, but it cannot send a token.
 */
export async function* results(query, fromTick, signal) {
  const start = fromTick === undefined ? '' : `&from=${fromTick}`;
  // Unlike the next tick, the last one cannot belong to a later query with this id.
  const headers = {};
  while (!signal.aborted) {
    const connection = (streaming = new AbortController());
    try {
      const response = await send(`v1/queries/${query}/results?keepalive_ms=${KEEP_ALIVE_MS}${start}`, {
        headers,
        signal: AbortSignal.any([signal, connection.signal]),
        // Otherwise it would go ahead of a new tab's scripts every time.
        priority: 'low',
      });
      if (response.status === 204) return;
      let busyAt = Date.now();
      for await (const line of lines(response)) {
        if (line.startsWith('data: ')) {
          const result = parse(line.slice('data: '.length));
          headers['Last-Event-ID'] = result.tick;
          busyAt = Date.now();
          yield result;
        } else {
          yield null;
          if (Date.now() - busyAt > IDLE_MS) break;
        }
      }
    } catch (error) {
      if (error instanceof Refusal && error.status < 429) throw error;
    }
    if (!connection.signal.aborted) {
      connection.abort();
      await pause(RETRY_MS);
    }
  }
}

async function* lines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = '';
  for (;;) {
    const watchdog = setTimeout(() => reader.cancel(), LONGEST_SILENCE_MS);
    const { value, done } = await reader.read().finally(() => clearTimeout(watchdog));
    if (done) return;
    const parts = (rest + value).split('\n');
    rest = parts.pop();
    yield* parts;
  }
}
