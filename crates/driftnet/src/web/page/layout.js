// Places stations so that the distance between any two is close to the number of hops between them (stress
// majorisation, begun from pivot MDS). It runs as a worker, since a thousand boats take a second or two.
//
// In: each station's list of neighbours, shore first. Out: `x` and `y` in hops, with shore to the left.

const PIVOTS = 24;
const POWER_STEPS = 60;
/** Pairs of stations looked at in one layout, which bounds its time in a fleet of any size. */
const EFFORT = 6e7;
const MOST_ROUNDS = 80;
/** Boats name few neighbours, so two that share one look further apart than they are. This evens it out. */
const stretch = (hops) => hops - 0.35;

function hopsFrom(start, links) {
  const hops = new Uint8Array(links.length).fill(255);
  hops[start] = 0;
  const queue = [start];
  for (const station of queue) {
    for (const next of links[station]) {
      if (hops[next] !== 255) continue;
      hops[next] = Math.min(hops[station] + 1, 254);
      queue.push(next);
    }
  }
  return hops;
}

const sum = (values) => values.reduce((total, value) => total + value, 0);
const product = (a, b) => sum(a.map((value, index) => value * b[index]));

function centred(values) {
  const mean = sum(values) / values.length;
  return values.map((value) => value - mean);
}

/** The two directions in which the distances to a few far-apart stations vary most. */
function firstGuess(hops) {
  let nearest = Float64Array.from(hops[0]);
  const squares = Array.from({ length: PIVOTS }, () => {
    const from = hops[nearest.indexOf(Math.max(...nearest))];
    nearest = nearest.map((distance, station) => Math.min(distance, from[station]));
    return centred(Float64Array.from(from, (distance) => distance ** 2));
  });
  const rows = hops.map((_, station) => centred(squares.map((square) => square[station])));
  const axes = [];
  for (const axis of [0, 1]) {
    // Never quite flat, so that stations with the same neighbours can come apart.
    const noise = rows.map((_, station) => Math.sin((station + 1) * (axis + 12.9)));
    let values = noise;
    for (let step = 0; step < POWER_STEPS; step++) {
      const weights = squares.map((_, pivot) => sum(rows.map((row, station) => row[pivot] * values[station])));
      values = rows.map((row) => product(row, weights));
      for (const earlier of axes) {
        const overlap = product(values, earlier) / product(earlier, earlier);
        values = values.map((value, station) => value - overlap * earlier[station]);
      }
      const largest = Math.max(...values.map(Math.abs)) || 1;
      values = values.map((value) => value / largest);
    }
    axes.push(values.map((value, station) => value + noise[station] / 1000));
  }
  const depth = Math.max(...hops[0]);
  return axes.map((values) => Float64Array.from(values, (value) => (value * depth) / 2));
}

/** Moves each station to where all the others would have it, the near ones counting most. */
function relax(x, y, hops) {
  hops.forEach((from, a) => {
    let [toX, toY, total] = [0, 0, 0];
    for (let b = 0; b < from.length; b++) {
      if (a === b) continue;
      const [dx, dy, wanted] = [x[a] - x[b], y[a] - y[b], stretch(from[b])];
      const scale = wanted / (Math.sqrt(dx * dx + dy * dy) || 1);
      const weight = 1 / (wanted * wanted);
      toX += weight * (x[b] + scale * dx);
      toY += weight * (y[b] + scale * dy);
      total += weight;
    }
    if (total) [x[a], y[a]] = [toX / total, toY / total];
  });
}

/** Lays the longest way across the page, and mirrors it the same way every time. */
function orient(x, y) {
  [x, y] = [centred(x), centred(y)];
  const angle = Math.atan2(2 * product(x, y), product(x, x) - product(y, y)) / 2;
  const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
  const along = x.map((_, station) => cos * x[station] + sin * y[station]);
  const across = x.map((_, station) => cos * y[station] - sin * x[station]);
  const flip = (values, wrong) => (wrong ? values.map((value) => -value) : values);
  return { x: flip(along, along[0] > 0), y: flip(across, sum(across.map((value) => value ** 3)) < 0) };
}

onmessage = ({ data: links }) => {
  const hops = links.map((_, station) => hopsFrom(station, links));
  const [x, y] = firstGuess(hops);
  for (let round = 0; round < Math.min(MOST_ROUNDS, EFFORT / links.length ** 2); round++) relax(x, y, hops);
  postMessage(orient(x, y));
};
