// Places stations by the positions that they report, north up and to one scale.

/** A boat this many times further out than most is drawn at that distance, so that one wrong fix cannot shrink the map. */
const FURTHEST = 3;
const KM_PER_DEGREE = 111.2;

const quantile = (values, share) => [...values].sort((a, b) => a - b)[Math.floor(share * (values.length - 1))];

/** In kilometres east and south of the fleet's middle. */
function flatten(positions) {
  const known = positions.filter(Boolean);
  const [north, east] = ["latitude", "longitude"].map((key) => quantile(known.map((position) => position[key]), 0.5));
  const across = Math.cos((north * Math.PI) / 180);
  const points = positions.map((it) => it && [(((it.longitude - east + 540) % 360) - 180) * across, north - it.latitude]);
  const limit = FURTHEST * quantile(points.filter(Boolean).map((point) => Math.hypot(...point)), 0.9) || Infinity;
  return points.map((point) => point?.map((part) => KM_PER_DEGREE * part * Math.min(1, limit / Math.hypot(...point))));
}

/** `x` and `y` for each station, or nothing if most have no position. One without goes among its neighbours. */
export function byPosition({ stations, links }) {
  let points = flatten(stations.map(({ position }) => position));
  const placed = points.filter(Boolean).length;
  if (placed < 2 || 2 * placed <= stations.length) return null;
  const amongNeighbours = (place) => {
    const near = links[place].map((other) => points[other]).filter(Boolean);
    return near.length > 0 && [0, 1].map((axis) => near.reduce((total, point) => total + point[axis], 0) / near.length);
  };
  // The graph hangs together, so each round places at least one more.
  while (!points.every(Boolean)) points = points.map((point, place) => point || amongNeighbours(place));
  return { x: points.map(([x]) => x), y: points.map(([, y]) => y), guessed: stations.length - placed };
}
