// Draws how far behind one vehicle is: the stretch of the rider's path from where that vehicle is now.

import { element } from './dom.js';
import { gapsOf } from './unseen.js';
import { lagText } from './verdict.js';

/** Both are as they are drawn. Without either, or without a lag, it is empty. */
export function stretchOf(rider, match) {
  if (!rider || match?.lag === undefined) return [];
  return rider.path.slice(Math.max(0, rider.positions.findLastIndex(({ tick }) => tick <= match.through - (match.lagRange?.[1] ?? match.lag))));
}

export class LagMark {
  #layer;
  #stretch = L.polyline([], { weight: 20, opacity: 0.6, interactive: false, className: 'lag-stretch' });
  #label = L.tooltip({ permanent: true, direction: 'top', offset: [0, -12], className: 'lag-label' });

  constructor(layer) {
    this.#layer = layer;
  }

  show(rider, match) {
    const stretch = stretchOf(rider, match);
    if (stretch.length === 0) {
      this.#layer.removeLayer(this.#stretch).removeLayer(this.#label);
      return;
    }
    const isWhole = gapsOf(rider.positions.slice(-stretch.length)).length === 0;
    this.#stretch.setLatLngs(stretch).setStyle({ color: match.colour, dashArray: isWhole ? null : '1 30' });
    this.#label.setLatLng(match.path.at(-1)).setContent(element('span', '', lagText(match.lag, match.lagRange)));
    this.#layer.addLayer(this.#stretch).addLayer(this.#label);
    this.#stretch.bringToBack();
  }
}
