// The delivery curve: how many boats have said that they hold the newest release, and that they run it.

import { $, count, dot, el, fill, held, span, title } from "./common.js";

const MARGIN = { left: 40, bottom: 18, top: 6 };
/** No multiple that is shown gets rounded by `span`. */
const TICKS_S = [10, 20, 60, 120, 300, 600, 1200, 3600, 7200, 21600, 86400];

function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

function forecast({ lacking, remaining_s }, holding, boats) {
  if (holding === boats) return "Delivered";
  if (lacking === 0) return `${count(boats - holding)} out of contact`;
  return remaining_s ? `About ${span(remaining_s)} left` : `Waiting for ${count(lacking)}`;
}

function chart({ points, elapsed_s, lacking, remaining_s }, boats, { width, height }) {
  const last = points.at(-1);
  const ahead = lacking > 0 ? remaining_s : 0;
  // Once little changes, a long flat line would squeeze the curve out of sight.
  const now = ahead ? elapsed_s : Math.min(elapsed_s, 1.5 * last.at_s + 30);
  const end = Math.max(now + ahead, 30);
  const x = (seconds) => MARGIN.left + ((width - MARGIN.left) * seconds) / end;
  const y = (number) => MARGIN.top + (height - MARGIN.top - MARGIN.bottom) * (1 - number / boats);
  const grid = [0, Math.round(boats / 2), boats].flatMap((number) => [
    shape("line", { x1: x(0), x2: x(end), y1: y(number), y2: y(number) }),
    shape("text", { x: x(0) - 8, y: y(number) + 4, "text-anchor": "end" }, count(number)),
  ]);
  const tick = TICKS_S.find((step) => end / step < 5) ?? end;
  const times = Array.from({ length: Math.ceil((0.96 * end) / tick) }, (_, index) =>
    shape("text", { x: x(index * tick), y: height - 2, "text-anchor": "middle" }, span(index * tick)));
  const curves = [["holding", "holding"], ["running", "newest"]].flatMap(([key, tone]) => {
    const line = `M${points.map((point) => `${x(point.at_s)},${y(point[key])}`).map(step).join("")}H${x(now)}`;
    return [shape("path", { class: `area ${tone}`, d: `${line}V${y(0)}H${x(0)}` }), shape("path", { class: tone, d: line })];
  });
  const guess = `M${x(now)},${y(last.holding)}L${x(end)},${y(last.holding + lacking)}`;
  return [...grid, ...times, ...curves, ahead > 0 && shape("path", { class: "guess holding", d: guess })];
}

/** A count holds until the next one. */
const step = (point, index) => (index ? `H${point.replace(",", "V")}` : point);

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
    el("p", el("b.figure", forecast(delivery, holding, boats.length))),
    el("p.faint", underWay(fleet) || "By the boats' reports, which wait while a release is moving"),
  );
  fill(plot, chart(delivery, boats.length, plot.getBoundingClientRect()));
}
