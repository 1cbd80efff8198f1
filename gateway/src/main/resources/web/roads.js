// The base map: the graph's own roads, so the page needs no outside tiles.

import { call, persist, status } from './api.js';
import { byId, showError } from './dom.js';
import { setting } from './memory.js';
import { pause } from './servers.js';

const MAX_ZOOM = 19;
/** Clear of the rider's wide path. */
const NAME_ASIDE_PX = 5;
const RELOAD_PATIENCE_MS = 1000;

const RoadLayer = L.GridLayer.extend({
  createTile({ z, x, y }, done) {
    const canvas = document.createElement('canvas');
    canvas.width = canvas.height = this.getTileSize().x * devicePixelRatio;
    canvas.wanted = new AbortController();
    persist(() => call(`v1/map/roads/${z}/${x}/${y}`), canvas.wanted.signal)
      .then((tile) => draw(canvas, tile, z))
      .catch(showError)
      .finally(() => done(null, canvas));
    return canvas;
  },
});

function draw(canvas, { side, lines, streets = [] }, zoom) {
  const pen = canvas.getContext('2d');
  const scale = canvas.width / side;
  pen.strokeStyle = zoom < 15 ? '#44587a' : '#27354b';
  // A coarsened tile gets a pen as wide as its grid, so that the densest roads do not look the sparsest.
  pen.lineWidth = Math.max(scale, Math.max(0.5, 1.75 ** (zoom - 14)) * devicePixelRatio);
  pen.lineCap = 'round';
  for (let i = 0; i < lines.length; i += 4) {
    pen.moveTo(lines[i] * scale, lines[i + 1] * scale);
    pen.lineTo(lines[i + 2] * scale, lines[i + 3] * scale);
  }
  pen.stroke();
  streets.forEach((street) => write(pen, street));
}

/** Along its street, and never upside down. */
function write(pen, { name, x, y, bearing }) {
  const { width } = pen.canvas;
  pen.save();
  pen.translate(x * width, y * width);
  pen.rotate((((bearing % 180) - 90) * Math.PI) / 180);
  Object.assign(pen, {
    font: `${11 * devicePixelRatio}px system-ui, sans-serif`,
    textAlign: 'center',
    textBaseline: 'bottom',
    lineJoin: 'round',
    lineWidth: 3 * devicePixelRatio,
    strokeStyle: '#0b111b',
    fillStyle: '#93a3bb',
  });
  pen.strokeText(name, 0, -NAME_ASIDE_PX * devicePixelRatio, width);
  pen.fillText(name, 0, -NAME_ASIDE_PX * devicePixelRatio, width);
  pen.restore();
}

/** A reload waits for no server, since it may have an alarm to bring back. */
export async function createMap(signal, findServer = status) {
  const ask = () => findServer().then(() => call('v1/map/bounds'));
  setting.bounds = await (setting.bounds
    ? Promise.race([ask().catch(() => null), pause(RELOAD_PATIENCE_MS)]).then((asked) => asked ?? setting.bounds)
    : persist(ask, signal, showError));
  signal.throwIfAborted();
  const { south, west, north, east } = setting.bounds;
  const bounds = L.latLngBounds([south, west], [north, east]);
  const map = L.map(byId('map'), { maxZoom: MAX_ZOOM, zoomControl: false, attributionControl: false });
  map.fitBounds(bounds);
  L.control.zoom({ position: 'bottomright' }).addTo(map);
  L.control.scale({ imperial: false }).addTo(map);
  const roads = new RoadLayer({ bounds: bounds.pad(0.01), maxZoom: MAX_ZOOM, noWrap: true, updateWhenZooming: false });
  roads.on('tileunload', ({ tile }) => tile.wanted.abort()).addTo(map);
  return { map, bounds, roads };
}
