// Why a version was recalled, and the scores over time that decided it. It leads the page until a newer one is staged.

import { axes, shape } from "./chart.js";
import { $, TIME, description, dot, el, fill, prose, title } from "./common.js";

/** The axis of scores runs between multiples of this. */
const SCORE_STEP = 0.05;

const story = el("div");
const [scores, unhealthy] = ["Median health score", "Boats unhealthy"].map((name) => {
  const [heading, plot] = [el("div"), shape("svg", { role: "img", "aria-label": `${name}, over time` })];
  return { name, heading, plot, figure: el("figure", heading, plot) };
});
$("#recall").append(story, scores.figure, unhealthy.figure);

/** `value` of each line, from the first stage to the rollback. */
function draw({ name, heading, plot, figure }, recall, value, levels, write) {
  figure.hidden = !recall.scores.some(({ points }) => points.some((point) => point[value] != null));
  if (figure.hidden) return;
  const start = recall.scores[0].points[0].unix_s;
  const recalled = Math.max(recall.unix_s - start, 1);
  const { x, y, steps, frame } = axes(plot.getBoundingClientRect(), 1.05 * recalled, levels, write);
  const lines = recall.scores.map(({ tone, points }) => {
    const known = points.map((point) => [point.unix_s - start, point[value]]).filter(([, it]) => it != null);
    return known.length > 0 && shape("path", { class: tone, d: steps(known, recalled) });
  });
  const end = shape("path", { class: "guess warning", d: `M${x(recalled)},${y(levels[0])}V${y(levels.at(-1))}` });
  const key = ({ tone, name }) => el("span.faint", dot(tone), name);
  fill(heading, title(name, ...recall.scores.map(key), key({ tone: "warning", name: "rollback" })));
  fill(plot, frame, end, lines);
}

function scoreLevels(lines) {
  const all = lines.flatMap(({ points }) => points.map(({ score }) => score)).filter((it) => it != null);
  const low = SCORE_STEP * Math.max(Math.ceil(Math.min(...all, 1) / SCORE_STEP) - 1, 0);
  const high = Math.min(SCORE_STEP * (Math.floor(Math.max(...all, low) / SCORE_STEP) + 1), 1);
  return [low, (low + high) / 2, high];
}

export function showRecall({ recall }) {
  $("#recall").hidden = !recall;
  if (!recall) return;
  fill(
    story,
    el("h2.headline", `Version ${recall.version}`, el("span.pill.trouble", "Recalled"), recall.unix_s && el("time.faint", TIME.format(1000 * recall.unix_s))),
    description(recall.description),
    el("p", prose(recall.why)),
    el("p.faint", recall.outcome),
  );
  draw(scores, recall, "score", scoreLevels(recall.scores), (level) => level.toFixed(3).replace(/0$/, ""));
  draw(unhealthy, recall, "unhealthy_percent", [0, 50, 100], (level) => `${level}%`);
}
