// The delivery curve: how many boats have said that they hold the newest release, and that they run it.

import { axes, shape } from "./chart.js";
import { $, count, dot, el, fill, held, newestLive, span, title } from "./common.js";

function forecast(fleet, holding) {
  const { delivery: { lacking, remaining_s }, boats } = fleet;
  if (holding === boats.length) return "Delivered";
  if (lacking === 0) return `${count(boats.length - holding)} out of contact`;
  const stuck = boats.filter((boat) => boat.why && !boat.silent && boat.newest === newestLive(fleet) && held(boat, fleet) < 1);
  if (!remaining_s && stuck.length === lacking) return `Waiting for ${count(lacking)} in trouble`;
  if (remaining_s == null) return "No forecast yet";
  return remaining_s ? `About ${span(remaining_s)} left` : `Waiting to hear from ${count(lacking)}`;
}

function chart({ points, elapsed_s, lacking, remaining_s }, boats, size) {
  const last = points.at(-1);
  const ahead = lacking > 0 ? remaining_s : 0;
  // Once little changes, a long flat line would squeeze the curve out of sight.
  const now = ahead ? elapsed_s : Math.min(elapsed_s, 1.5 * last.at_s + 30);
  const end = Math.max(now + ahead, 30);
  const { x, y, steps, frame } = axes(size, end, [0, Math.round(boats / 2), boats], count);
  const curves = [["holding", "holding"], ["running", "newest"]].flatMap(([key, tone]) => {
    const line = steps(points.map((point) => [point.at_s, point[key]]), now);
    return [shape("path", { class: `area ${tone}`, d: `${line}V${y(0)}H${x(0)}` }), shape("path", { class: tone, d: line })];
  });
  const guess = `M${x(now)},${y(last.holding)}L${x(now + ahead)},${y(last.holding + lacking)}`;
  return [...frame, ...curves, ahead > 0 && shape("path", { class: "guess holding", d: guess })];
}

const plot = shape("svg", { role: "img", "aria-label": "Boats that hold and run the release, over time" });
const heading = el("div");
$("#delivery").append(heading, plot);

/** Few boats report while a release moves, so those that do are the only sign of how far it has come. */
function underWay(fleet) {
  const shares = fleet.boats.filter((boat) => !boat.silent).map((boat) => held(boat, fleet)).filter((share) => share > 0 && share < 1);
  const mean = shares.reduce((total, share) => total + share, 0) / shares.length;
  return shares.length > 0 && `${count(shares.length)} last said they were fetching, ${Math.round(100 * mean)}% done`;
}

export function showDelivery(fleet) {
  const { delivery, boats } = fleet;
  if (!delivery || boats.length === 0) {
    fill(heading, title("Delivery"), el("p.faint", "No release is on its way."));
    return fill(plot);
  }
  const { holding, running } = delivery.points.at(-1);
  const key = (tone, number, text) => el("span.faint", dot(tone), `${count(number)} ${text}`);
  fill(
    heading,
    title(`Delivery of version ${delivery.version}`, key("holding", holding, "hold it"), key("newest", running, "run it")),
    el("p", el("b.figure", forecast(fleet, holding))),
    el("p.faint", underWay(fleet) || "By the boats' reports, which wait while a release is moving"),
  );
  fill(plot, chart(delivery, boats.length, plot.getBoundingClientRect()));
}
