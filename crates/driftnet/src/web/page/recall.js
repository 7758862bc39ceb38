// Why a version was recalled, and the scores over time that decided it. It leads the page until a newer one is staged.

import { axes, shape } from "./chart.js";
import { $, TIME, boatCount, description, dot, el, fill, score, title } from "./common.js";
import { names } from "./rollout.js";

const GROUPS = [["others", "older"], ["staged", "trouble"]];
/** In ten-thousandths, as scores are. The axis runs between multiples of it. */
const SCORE_STEP = 500;

const story = el("div");
const [scores, unhealthy] = ["Median health score", "Share of boats unhealthy"].map((name) => {
  const [heading, plot] = [el("div"), shape("svg", { role: "img", "aria-label": `${name}, over time` })];
  return { name, heading, plot, figure: el("figure", heading, plot) };
});
$("#recall").append(story, scores.figure, unhealthy.figure);

/** `value` of each group, from the first stage to the rollback. */
function draw({ name, heading, plot }, recall, value, levels, write) {
  const start = recall.scores[0].unix_s;
  const recalled = Math.max(recall.unix_s - start, 1);
  const { x, y, steps, frame } = axes(plot.getBoundingClientRect(), 1.05 * recalled, levels, write);
  const lines = GROUPS.map(([group, tone]) => {
    const points = recall.scores.map((sample) => [sample.unix_s - start, value(sample[group])]).filter(([, it]) => it != null);
    return points.length > 0 && shape("path", { class: tone, d: steps(points, recalled) });
  });
  const end = shape("path", { class: "guess warning", d: `M${x(recalled)},${y(levels[0])}V${y(levels.at(-1))}` });
  const key = (tone, text) => el("span.faint", dot(tone), text);
  fill(heading, title(name, key("trouble", "staged"), key("older", "others"), key("warning", "rollback")));
  fill(plot, frame, end, lines);
}

function scoreLevels(samples) {
  const all = samples.flatMap(({ staged, others }) => [staged.score, others.score]).filter((it) => it != null);
  const low = SCORE_STEP * Math.max(Math.ceil(Math.min(...all, 10000) / SCORE_STEP) - 1, 0);
  const high = SCORE_STEP * Math.min(Math.floor(Math.max(...all, low) / SCORE_STEP) + 1, 10000 / SCORE_STEP);
  return [low, (low + high) / 2, high];
}

export function showRecall(fleet) {
  const { recall } = fleet;
  $("main").classList.toggle("recalled", Boolean(recall));
  if (!recall) return;
  const left = recall.not_reverted;
  fill(
    story,
    el("h2.headline", `Version ${recall.version}`, el("span.pill.trouble", "Recalled"), el("time.faint", TIME.format(1000 * recall.unix_s))),
    description(fleet.releases.find(({ version }) => version === recall.version)),
    el("p", recall.why),
    names("Unhealthy:", recall.finding?.evidence.unhealthy ?? [], fleet),
    names(`${boatCount(left.length)} had not yet reverted when last heard:`, left, fleet, "alert") || el("p.faint", "No boat says that it still runs it."),
  );
  scores.figure.hidden = unhealthy.figure.hidden = recall.scores.length === 0;
  if (recall.scores.length === 0) return;
  draw(scores, recall, (group) => group.score, scoreLevels(recall.scores), (level) => score(level).replace(/0$/, ""));
  const share = (group) => (group.boats ? (100 * group.unhealthy) / group.boats : null);
  draw(unhealthy, recall, share, [0, 50, 100], (level) => `${level}%`);
}
