// Starts the page, and shows what its address names.

import { ClusterView } from './cluster.js';
import { byId, complain, showError } from './dom.js';
import { faultOf } from './ids.js';
import { IncidentView } from './incident.js';
import { endLeftovers } from './own.js';
import { addressOf, RiderView } from './rider.js';
import { createMap } from './roads.js';
import { onSignIn } from './signin.js';

const VIEWS = ['rider', 'cluster', 'incident'];

let views = null;
let roads = null;
let starting = new AbortController();

async function start() {
  starting.abort();
  const { signal } = (starting = new AbortController());
  if (views) {
    roads.redraw();
  } else {
    const base = await createMap(signal);
    roads = base.roads;
    views = {
      rider: new RiderView(base.map, base.bounds, go),
      cluster: new ClusterView(base.map, base.bounds),
      incident: new IncidentView(base.map),
    };
  }
  showError(null);
  views.rider.suggest();
  showAddress(true);
}

function showAddress(afresh) {
  const parameters = new URLSearchParams(location.search);
  const shown = VIEWS.find((name) => name === parameters.get('view')) ?? 'rider';
  for (const name of VIEWS) {
    byId(`${name}-view`).hidden = name !== shown;
    byId(`show-${name}`).ariaPressed = name === shown;
    views?.[name].setVisible(name === shown);
  }
  const kind = ['query', 'rider'].find((name) => parameters.has(name));
  const measure = kind === 'rider' && parameters.get('measure') === 'trail' ? 'trail' : undefined;
  views?.rider.watch(kind, parameters.get(kind), measure, afresh);
}

/** Changes the address as a link would, so that Back and a reload come to the same place. Null removes a parameter. */
function go(changes) {
  const parameters = new URLSearchParams(location.search);
  Object.entries(changes).forEach(([name, value]) => (value === null ? parameters.delete(name) : parameters.set(name, value)));
  const search = parameters.size > 0 ? `?${parameters}` : '';
  const same = search === location.search;
  if (!same) history.pushState(null, '', search || location.pathname);
  if (!('view' in changes)) resetField();
  showAddress(same && !('view' in changes));
}

/** What was typed for one rider, and any complaint about it, must not stand over another's list. */
function resetField() {
  byId('rider').value = new URLSearchParams(location.search).get('rider') ?? '';
  complain('rider', '');
}

byId('show-rider').onclick = () => go({ view: null });
byId('show-cluster').onclick = () => go({ view: 'cluster' });
byId('show-incident').onclick = () => go({ view: 'incident' });
addEventListener('popstate', () => {
  resetField();
  showAddress(false);
});

byId('pick').onsubmit = (event) => {
  event.preventDefault();
  const rider = byId('rider').value.trim();
  complain('rider', faultOf(rider));
  if (!faultOf(rider)) go(addressOf(rider));
};

onSignIn(() => start().catch(showError));
showAddress(false);
endLeftovers();
start().catch(showError);
