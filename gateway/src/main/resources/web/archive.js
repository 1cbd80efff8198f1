// Starts the page on an archive, which has no live views: it asks for a past ride's case, and shows that as an incident.

import { byId, complain, setText, showError } from './dom.js';
import { IncidentView, read } from './incident.js';
import { createMap } from './roads.js';
import { Refusal, send } from './servers.js';
import { onSignIn } from './signin.js';
import { offerMeanings, timeIn } from './times.js';

const ZONE_NOTE = `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}. The archive records who opens each case.`;
const TIMES = ['case-from', 'case-until'];
/** The form as it was sent, for a reload. The case itself is too large to keep, and is asked for again. */
const ASKED = 'tailwatch-case-1';

let view = null;
let roads = null;
let starting = new AbortController();
let asking = new AbortController();

async function start() {
  starting.abort();
  const { signal } = (starting = new AbortController());
  if (view) {
    roads.redraw();
  } else {
    const base = await createMap(signal, () => Promise.resolve());
    roads = base.roads;
    view = new IncidentView(base.map);
    view.setVisible(true);
  }
  showError(null);
  byId('case').hidden = false;
}

const excluded = () => (byId('case-kind').value === 'rider' ? byId('case-exclude').value.split('\n').map((id) => id.trim()).filter(Boolean) : []);

function question(from, until) {
  const kind = byId('case-kind').value;
  const asked = new URLSearchParams({ [kind]: byId('case-id').value.trim(), from, until });
  if (byId('case-partial').checked) asked.set('partial', 'true');
  if (kind === 'rider' && byId('case-trail').checked) asked.set('measure', 'trail');
  excluded().forEach((id) => asked.append('exclude', id));
  return asked;
}

const fields = () => [...byId('case').querySelectorAll('input, select, textarea')];
const stateOf = (field) => (field.type === 'checkbox' ? 'checked' : 'value');

function askAgain() {
  const form = JSON.parse(sessionStorage.getItem(ASKED));
  if (!form) return;
  for (const field of fields()) {
    field[stateOf(field)] = form[field.id];
    if (TIMES.includes(field.id)) offerMeanings(field.id);
  }
  byId('case-kind').onchange();
  byId('case').requestSubmit();
}

/** Nothing that was said of one case may stand over the next. */
function forget() {
  asking.abort();
  sessionStorage.removeItem(ASKED);
  showError(null);
  complain('case', '');
  byId('case-save').hidden = true;
  setText('case-note', ZONE_NOTE);
}

/** One ride's paths must not stand under another's name, so the old case goes first. */
function show(text) {
  URL.revokeObjectURL(byId('case-save').href);
  view.show(text && read(text));
  byId('case-save').hidden = !text;
  if (text) byId('case-save').href = URL.createObjectURL(new Blob([text], { type: 'application/geo+json' }));
}

byId('case').onsubmit = async (event) => {
  event.preventDefault();
  forget();
  const { signal } = (asking = new AbortController());
  byId('incident-file').value = '';
  show(null);
  const [from, until] = TIMES.map(timeIn);
  complain('case', from.fault ?? until.fault ?? '');
  if (!from.time || !until.time) return;
  sessionStorage.setItem(ASKED, JSON.stringify(Object.fromEntries(fields().map((field) => [field.id, field[stateOf(field)]]))));
  setText('case-note', 'Working it out from every vehicle’s positions. In a large city that takes minutes…');
  const mayBeList = excluded().some((id) => /[,;]/.test(id));
  try {
    show(await (await send(`v1/case?${question(from.time, until.time)}`, { signal })).text());
    if (mayBeList && byId('incident-warnings').textContent.includes('the excluded vehicle')) {
      complain('case', 'Each line of “Leave out” is taken as one id. Put each vehicle on a line of its own.');
    }
  } catch (error) {
    if (signal.aborted) return;
    complain('case', error instanceof Refusal ? error.message : 'The archive did not answer. Try again.');
    if (error.status === 401 || error.status === 403) byId('sign-in').hidden = false;
  }
  setText('case-note', ZONE_NOTE);
};

byId('case-kind').onchange = () => {
  byId('case-choices').hidden = byId('case-kind').value !== 'rider';
};
TIMES.forEach((id) => byId(id).addEventListener('input', () => offerMeanings(id)));
byId('incident-file').addEventListener('change', forget);

document.querySelector('nav').hidden = true;
byId('rider-view').hidden = true;
byId('incident-view').hidden = false;
byId('case-kind').onchange();
setText('case-note', ZONE_NOTE);
onSignIn(() => start().catch(showError));
start().then(askAgain).catch(showError);
