// Starts the page on an archive, which has no live views: it asks for a past ride's case, and shows that as an incident.

import { byId, complain, setText, showError } from './dom.js';
import { IncidentView, read } from './incident.js';
import { createMap } from './roads.js';
import { Refusal, send } from './servers.js';
import { onSignIn } from './signin.js';

const ZONE_NOTE = `Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}. The archive records who opens each case.`;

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

function question() {
  const kind = byId('case-kind').value;
  const timeOf = (id) => new Date(byId(id).value).toISOString();
  const asked = new URLSearchParams({ [kind]: byId('case-id').value.trim(), from: timeOf('case-from'), until: timeOf('case-until') });
  if (byId('case-partial').checked) asked.set('partial', 'true');
  if (kind === 'rider') {
    if (byId('case-trail').checked) asked.set('measure', 'trail');
    byId('case-exclude').value.split('\n').map((id) => id.trim()).filter(Boolean).forEach((id) => asked.append('exclude', id));
  }
  return asked;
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
  asking.abort();
  const { signal } = (asking = new AbortController());
  show(null);
  complain('case', '');
  setText('case-note', 'Working it out from every vehicle’s positions. In a large city that takes minutes…');
  try {
    show(await (await send(`v1/case?${question()}`, { signal })).text());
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
byId('incident-file').addEventListener('change', () => {
  asking.abort();
  byId('case-save').hidden = true;
  setText('case-note', ZONE_NOTE);
});

document.querySelector('nav').hidden = true;
byId('rider-view').hidden = true;
byId('incident-view').hidden = false;
byId('case-kind').onchange();
setText('case-note', ZONE_NOTE);
onSignIn(() => start().catch(showError));
start().catch(showError);
