// Places stations so that the distance between any two is close to the number of hops between them (stress
// majorisation, begun from pivot MDS). In a large fleet each station heeds only those nearest to it, and a few pivots
// that stand in for the rest, so the work stays bounded. It runs as a worker.
//
// In: each station's list of neighbours, shore first. Out: `x` and `y` in hops, with shore to the left.

const PIVOTS = 24;
const POWER_STEPS = 60;
/** The pairs of stations whose distance counts. A fleet of 700 has about this many in all. */
const PAIRS = 5e5;
const ROUNDS = 60;
/** Boats name few neighbours, so two that share one look further apart than they are. This evens it out. */
const stretch = (hops) => hops - 0.35;

/** The hops from `start` to each of the `most` stations that are nearest to it. */
function hopsFrom(start, links, most = Infinity) {
  const hops = new Map([[start, 0]]);
  for (const [station, count] of hops) {
    for (const next of links[station]) {
      if (hops.size >= most) return hops;
      if (!hops.has(next)) hops.set(next, count + 1);
    }
  }
  return hops;
}

const sum = (values) => values.reduce((total, value) => total + value, 0);
const product = (a, b) => {
  let total = 0;
  for (let index = 0; index < a.length; index++) total += a[index] * b[index];
  return total;
};
const largest = (values) => values.reduce((most, value) => Math.max(most, Math.abs(value)), 0);

function scaledToOne(values) {
  const scale = largest(values) || 1;
  return values.map((value) => value / scale);
}

function centred(values) {
  const mean = sum(values) / values.length;
  return values.map((value) => value - mean);
}

/** Shore and some stations that are far apart, each with its hops to every station. */
function choosePivots(links) {
  let nearest = new Float64Array(links.length).fill(Infinity);
  return Array.from({ length: PIVOTS }, () => {
    const station = nearest.indexOf(largest(nearest));
    const hops = new Float64Array(links.length);
    hopsFrom(station, links).forEach((count, other) => (hops[other] = count));
    nearest = nearest.map((distance, other) => Math.min(distance, hops[other]));
    return { station, hops };
  });
}

/** The two directions in which the distances to the pivots vary most. */
function firstGuess(pivots) {
  const squares = pivots.map(({ hops }) => centred(hops.map((distance) => distance ** 2)));
  const means = squares[0].map((_, station) => sum(squares.map((square) => square[station])) / PIVOTS);
  const columns = squares.map((square) => square.map((value, station) => value - means[station]));
  const covariance = columns.map((one) => columns.map((other) => product(one, other)));
  const [directions, depth] = [[], largest(pivots[0].hops)];
  return [0, 1].map((axis) => {
    // Never quite flat, so that stations with the same neighbours can come apart.
    const noise = (index) => Math.sin((index + 1) * (axis + 12.9));
    let weights = pivots.map((_, pivot) => noise(pivot));
    for (let step = 0; step < POWER_STEPS; step++) {
      weights = covariance.map((row) => product(row, weights));
      for (const earlier of directions) {
        const overlap = product(weights, earlier) / (product(earlier, earlier) || 1);
        weights = weights.map((weight, pivot) => weight - overlap * earlier[pivot]);
      }
      weights = scaledToOne(weights);
    }
    directions.push(weights);
    const values = means.map((_, station) => sum(columns.map((column, pivot) => column[station] * weights[pivot])));
    return scaledToOne(values).map((value, station) => ((value + noise(station) / 1000) * depth) / 2);
  });
}

/** What pulls on a station: other stations, the distance that each wants, and its weight. The near ones count most. */
function springs(station, links, pivots) {
  const near = hopsFrom(station, links, PAIRS / links.length);
  const [others, lengths, weights] = [[], [], []];
  const add = (other, hops, standsFor) => {
    others.push(other);
    lengths.push(stretch(hops));
    weights.push(standsFor / stretch(hops) ** 2);
  };
  near.forEach((hops, other) => hops > 0 && add(other, hops, 1));
  for (const pivot of pivots) {
    if (!near.has(pivot.station)) add(pivot.station, pivot.hops[station], (links.length - near.size) / PIVOTS);
  }
  return { others, lengths, weights };
}

/** Moves each station to where its springs would have it. */
function relax(x, y, allSprings) {
  allSprings.forEach(({ others, lengths, weights }, a) => {
    let [toX, toY, total] = [0, 0, 0];
    for (let spring = 0; spring < others.length; spring++) {
      const b = others[spring];
      const dx = x[a] - x[b];
      const dy = y[a] - y[b];
      const scale = lengths[spring] / (Math.sqrt(dx * dx + dy * dy) || 1);
      toX += weights[spring] * (x[b] + scale * dx);
      toY += weights[spring] * (y[b] + scale * dy);
      total += weights[spring];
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
  const pivots = choosePivots(links);
  const [x, y] = firstGuess(pivots);
  const allSprings = links.map((_, station) => springs(station, links, pivots));
  for (let round = 0; round < ROUNDS; round++) relax(x, y, allSprings);
  postMessage(orient(x, y));
};
