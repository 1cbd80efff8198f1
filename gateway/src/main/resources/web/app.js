// Starts the page: signs in if need be, and switches between the two views.

import { setToken } from './api.js';
import { ClusterView } from './cluster.js';
import { byId, showError } from './dom.js';
import { RiderView } from './rider.js';
import { createMap } from './roads.js';

async function start() {
  const { map, bounds } = await createMap();
  const views = { rider: new RiderView(map), cluster: new ClusterView(map, bounds) };
  const show = (shown) => Object.entries(views).forEach(([name, view]) => {
    byId(`${name}-view`).hidden = name !== shown;
    byId(`show-${name}`).ariaPressed = name === shown;
    view.setVisible(name === shown);
  });
  Object.keys(views).forEach((name) => byId(`show-${name}`).addEventListener('click', () => show(name)));

  const parameters = new URLSearchParams(location.search);
  show(parameters.get('view') === 'cluster' ? 'cluster' : 'rider');
  if (parameters.has('query')) views.rider.watchQuery(parameters.get('query'));
  else if (parameters.has('rider')) views.rider.watchRider(parameters.get('rider'));
}

byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(byId('token').value.trim());
  location.reload();
};

start().catch((error) => {
  byId('rider-view').hidden = true;
  byId('sign-in').hidden = error.status !== 401 && error.status !== 403;
  showError(error);
});
