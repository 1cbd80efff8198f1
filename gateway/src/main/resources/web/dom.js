// Small pieces of the page. Everything from a server or a user goes in as text, never as markup.

import { hasToken, Refusal } from './servers.js';

const PALETTE = [
  '#ff6b8b', '#ffc857', '#4ecdc4', '#b78cff', '#7bd84f', '#ff9350', '#5ad1ff', '#f78fe0', '#c9d66b', '#8fa3ff',
];

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** Past the palette, hues a golden angle apart stay distinct from their neighbours. */
export const colour = (index) => PALETTE[index] ?? `hsl(${(index * 137.5) % 360} 70% 68%)`;

/** The first index of a colour that none of these has as its `shade`. */
export function freeShade(holders) {
  const taken = new Set([...holders].map(({ shade }) => shade));
  let shade = 0;
  while (taken.has(shade)) shade++;
  return shade;
}

export function badge(text, fill) {
  const made = element('span', 'badge', text);
  made.style.setProperty('--colour', fill);
  return made;
}

export function meter(share, fill, text) {
  const made = element('div', 'meter', element('i', ''), text);
  made.style.setProperty('--colour', fill);
  made.style.setProperty('--share', `${100 * Math.min(1, share)}%`);
  return made;
}

/**
 * A refused token brings the form back, and having none yet is no error. A failure with no reply has only the browser's
 * words, which say nothing.
 */
export function showError(error) {
  if (error?.name === 'AbortError') return;
  const unanswered = error && !(error instanceof Refusal);
  byId('error').hidden = !error || (error.status === 401 && !hasToken());
  setText('error', unanswered ? 'No server answers. Trying again…' : error?.message ?? '');
  if (error?.status === 401 || error?.status === 403) byId('sign-in').hidden = false;
}

const RECHECK_MS = 250;

/** For claims that lapse with time. Timers stand still in a cached, hidden or frozen page, so its return counts too. */
export function keepChecking(check) {
  setInterval(check, RECHECK_MS);
  addEventListener('pageshow', check);
  document.addEventListener('visibilitychange', check);
}

/** Leaves equal text alone, so that a screen reader does not say it again. */
export function setText(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export function complain(input, message) {
  byId(`${input}-problem`).textContent = message;
  byId(input).ariaInvalid = message !== '';
}
