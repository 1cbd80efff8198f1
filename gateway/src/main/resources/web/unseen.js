// Where a path has no positions, nobody knows which way the vehicle went.

/** Many vehicles skip a tick or two. */
export const MOST_TICKS_APART = 3;

/** The positions in runs that have no gap. */
function runsOf(positions) {
  const runs = [];
  positions.forEach((position, i) => {
    if (i === 0 || position.tick - positions[i - 1].tick > MOST_TICKS_APART) runs.push([]);
    runs.at(-1).push(position);
  });
  return runs;
}

/** The positions before and after each gap. */
export function gapsOf(positions) {
  const runs = runsOf(positions);
  return runs.slice(1).map((run, i) => [runs[i].at(-1), run[0]]);
}

const placesOf = (lines) => lines.map((line) => line.map(({ lat, lon }) => [lat, lon]));

/** A line through positions, which is thin and dashed across their gaps. */
export const PathLine = L.Polyline.extend({
  initialize(style) {
    L.Polyline.prototype.initialize.call(this, [], { ...style, interactive: false });
    this.gaps = L.polyline([], { ...style, weight: 2, dashArray: '4 8', interactive: false, className: 'unseen' });
    this.on('add', () => this.showGaps()).on('remove', () => this.gaps.remove());
  },

  setPositions(positions) {
    this.setLatLngs(placesOf(runsOf(positions)));
    this.gaps.setLatLngs(placesOf(gapsOf(positions)));
    this.showGaps();
    return this;
  },

  showGaps() {
    if (this.gaps.isEmpty()) this.gaps.remove();
    else this._map?.addLayer(this.gaps);
  },
});
