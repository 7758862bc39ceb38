// The delivery curve: how many boats have said that they hold the newest release, and that they run it.

import { axes, shape } from "./chart.js";
import { $, count, dot, el, fill, title } from "./common.js";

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
$("#delivery").prepend(heading, plot);

export function showDelivery({ arrival, delivery, boats }) {
  if (!arrival || boats.length === 0) {
    fill(heading, title("Delivery"), el("p.faint", "No release is on its way."));
    return fill(plot);
  }
  const { holding, running } = delivery.points.at(-1);
  const key = (tone, number, text) => el("span.faint", dot(tone), `${count(number)} ${text}`);
  fill(
    heading,
    title(`Delivery of version ${delivery.version}`, key("holding", holding, "hold it"), key("newest", running, "run it")),
    el("p", el("b.figure", arrival.brief)),
    el("p.faint", arrival.detail),
  );
  fill(plot, chart(delivery, boats.length, plot.getBoundingClientRect()));
}
