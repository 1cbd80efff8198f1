// Which of the cluster's servers the page talks to, and what time it is there.

import { alarmingSilenceTicks } from './fleet.js';
import { setting } from './memory.js';

const TOKEN = 'tailwatch-token';
const STATUS_TIMEOUT_MS = 2500;
const STATUS_TRUSTED_MS = 10_000;
const HEAD_START_MS = 300;
const OTHERS_ASKED = 3;
/** For leaving a server that still answers. */
const RELIEF_MS = 1000;
/** Browsers blur their clocks, by less than this. */
const LEAST_STEP_MS = 250;

/** An address to put before a path. The empty one is the page's own, which may be a proxy's. */
let current = '';
let leaving = new AbortController();
let members = [];
let clockOffsetMs = setting.clock?.offsetMs;
let asking = null;
let cutOff = false;
let statusAt = -Infinity;
let skewMs = Date.now() - performance.now();
let startMs = skewMs;

/**
 * A time that never goes back. The browser's steady clock may stand still while its machine sleeps, so the wall clock's
 * steps forward count too.
 */
export function now() {
  const stepMs = Date.now() - performance.now() - skewMs;
  if (Math.abs(stepMs) > LEAST_STEP_MS) {
    skewMs += stepMs;
    startMs += Math.max(0, stepMs);
  }
  return performance.now() + startMs;
}

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** Whether the same request could succeed later, or on another server. */
export const isPassing = (error) => !(error instanceof Refusal) || error.status >= 429 || error.status === 408;

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const authorization = () => (hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {});
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);
/** Whether the latest server to answer had no majority. It is known before the search for a better one has ended. */
export const isCutOff = () => cutOff;
export const serverNow = () => now() + (clockOffsetMs ?? 0);
/** Ticks and the window as of the latest status, which may be from before a reload. A successor can have another window. */
export const clock = () => setting.clock;

/** The last minute's counts, for as long as that is what they are. */
export const recentFixes = () => (now() - statusAt < STATUS_TRUSTED_MS ? clock().fixes : undefined);

/** By the clock, since a status that was asked for before the page was frozen can come long after. */
export function closedTick() {
  const { clock: kind, fixed_through: fixed, close_delay_ms: delayMs, tick_ms: tickMs } = clock();
  return kind === 'manual' ? fixed : Math.floor((serverNow() - delayMs) / tickMs) - 1;
}

/** Ids have 63 bits and JavaScript's numbers 53, so ids are read as strings. */
export const parse = (json) => JSON.parse(json.replace(/"(query|rider|vehicle)":(\d+)/g, '"$1":"$2"'));

/** Sends a request to the current server. It is aborted if the page moves to another. */
export const send = (path, options) =>
  sendTo(current, path, { ...options, signal: AbortSignal.any([options.signal, leaving.signal]) });

async function sendTo(server, path, options) {
  const headers = { ...authorization(), ...options.headers };
  // A browser's cache makes a request wait for another tab's of the same address, and a stream never ends.
  const cache = path.startsWith('v1/map/') ? 'default' : 'no-store';
  const response = await fetch(server + path, { cache, ...options, headers });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  // A server's own 404 says what is missing. A proxy's says nothing of the query, and may pass.
  if (response.status === 404 && /^not.?found/i.test(body.error ?? 'Not Found')) {
    throw new Refusal(502, 'A proxy answered 404, so it has no route to the servers.');
  }
  throw new Refusal(response.status, body.error ?? `The server answered ${response.status}.`);
}

/**
 * The cluster's status. If the current server is slow to give it or has no majority, others are asked too, and the page
 * moves to the first that has one, or else to any that answers. It also leaves one that is draining, if another is not.
 */
export function findStatus() {
  asking ??= askAround().finally(() => { asking = null; });
  return asking;
}

async function askAround() {
  const own = statusOf(current);
  const inMajority = async (answer) => ((await answer).status.majority === false ? Promise.reject() : answer);
  const prompt = await Promise.race([inMajority(own).catch(() => null), pause(HEAD_START_MS)]);
  const others = prompt ? [] : candidates().map(statusOf);
  const { server, status } = await reliefFor(prompt) ?? prompt ?? await Promise.any([own, ...others].map(inMajority))
    .catch(() => own.catch((error) => Promise.any(others).catch(() => Promise.reject(error))));
  members = status.servers;
  const { clock, tick_ms, close_delay_ms, window, fixed_through, fixes } = status;
  const silenceTicks = alarmingSilenceTicks(status, setting.clock?.silenceTicks);
  setting.clock = { clock, tick_ms, close_delay_ms, window, fixed_through, fixes, offsetMs: clockOffsetMs, silenceTicks };
  statusAt = now();
  if (server !== current) {
    current = server;
    leaving.abort();
    leaving = new AbortController();
  }
  return status;
}

const isDraining = ({ server, servers }) => servers.some(({ id, draining }) => id === server && draining);

function reliefFor(answer) {
  if (!answer || !isDraining(answer.status)) return null;
  const willing = candidates().map(statusOf).map(async (asked) => {
    const { status } = await asked;
    return status.majority === false || isDraining(status) ? Promise.reject() : asked;
  });
  return Promise.race([Promise.any(willing).catch(() => null), pause(RELIEF_MS)]);
}

/** A server that is cut off calls all others down, so those are tried too, after any that are up. */
function candidates() {
  const drawn = members
    .map(({ url, up }) => ({ server: url === location.origin ? '' : `${url}/`, order: Math.random() + (up ? 0 : 1) }))
    .filter(({ server }) => server !== current)
    .sort((one, other) => one.order - other.order);
  return [...new Set(['', ...drawn.slice(0, OTHERS_ASKED).map(({ server }) => server)])].filter((s) => s !== current);
}

async function statusOf(server) {
  const sentAt = now();
  const response = await sendTo(server, 'v1/status', { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
  const status = parse(await response.text());
  cutOff = status.majority === false;
  // The server read its clock between the request and the reply, so a slow reply only widens what is possible.
  const [least, most] = [status.now_ms - now(), status.now_ms - sentAt];
  clockOffsetMs = Math.min(Math.max(clockOffsetMs ?? least, least), most);
  return { server, status };
}
