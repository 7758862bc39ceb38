// What the charts share: a grid, an axis of time, and lines that step from one value to the next.

import { span } from "./common.js";

const MARGIN = { left: 40, bottom: 18, top: 6 };
/** No multiple that is shown gets rounded by `span`. */
const TICKS_S = [2, 5, 10, 20, 60, 120, 300, 600, 1200, 3600, 7200, 21600, 86400];

export function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

/** From 0 to `end` seconds across, and from the first of `levels` up to the last. `name` writes a level. */
export function axes({ width, height }, end, levels, name) {
  const [low, high] = [levels[0], levels.at(-1)];
  const x = (seconds) => MARGIN.left + ((width - MARGIN.left) * seconds) / end;
  const y = (value) => MARGIN.top + ((height - MARGIN.top - MARGIN.bottom) * (high - value)) / (high - low);
  const grid = levels.flatMap((level) => [
    shape("line", { x1: x(0), x2: x(end), y1: y(level), y2: y(level) }),
    shape("text", { x: x(0) - 8, y: y(level) + 4, "text-anchor": "end" }, name(level)),
  ]);
  const tick = TICKS_S.find((step) => end / step < 5) ?? end;
  const times = Array.from({ length: Math.ceil((0.96 * end) / tick) }, (_, index) =>
    shape("text", { x: x(index * tick), y: height - 2, "text-anchor": "middle" }, span(index * tick)));
  /** Each of `[seconds, value]` holds until the next, and the last `until` then. */
  const steps = (points, until) =>
    `${points.map(([at, value], index) => (index ? `H${x(at)}V${y(value)}` : `M${x(at)},${y(value)}`)).join("")}H${x(until)}`;
  return { x, y, steps, frame: [...grid, ...times] };
}
