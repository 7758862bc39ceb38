// The mesh as a graph, pieced together from the few neighbours that each report names.

export const SHORE = 0;

/** Each report names other neighbours, so the page remembers this many for each boat. */
const REMEMBERED = 8;
const known = new Map();

/** The stations that can be placed, shore first, and for each the indices of its neighbours. */
export function graph({ boats, position }) {
  const stations = [{ id: SHORE, hops: 0, position }, ...boats.filter((boat) => boat.hops)];
  const index = new Map(stations.map(({ id }, place) => [id, place]));
  const links = stations.map(() => new Set());
  const link = (a, b) => links[a].add(b) && links[b].add(a);
  stations.forEach(({ id, neighbours = [] }, place) => {
    known.set(id, [...new Set([...neighbours, ...(known.get(id) ?? [])])].slice(0, REMEMBERED));
    known.get(id).filter((other) => index.has(other)).forEach((other) => link(place, index.get(other)));
  });
  // A group whose way home has not reported yet is moored to a station that is about as far out.
  const [home, ...adrift] = groups(stations.map((_, place) => place), links);
  for (const [boat] of adrift) {
    const gap = (place) => Math.abs(stations[boat].hops - 1 - stations[place].hops);
    link(boat, home.reduce((best, place) => (gap(place) < gap(best) ? place : best)));
  }
  return { stations, links: links.map((neighbours) => [...neighbours].sort((a, b) => a - b)) };
}

/** Splits `members` into groups that hang together. */
export function groups(members, links) {
  const left = new Set(members);
  return members.flatMap((first) => {
    if (!left.delete(first)) return [];
    const group = [first];
    for (const member of group) group.push(...[...links[member]].filter((next) => left.delete(next)));
    return [group];
  });
}
