// One boat's history: a band for what it ran, its health below that, and the same in words.

import { shape } from "./chart.js";
import { $, TRACK_QUERY, dot, el, fill, prose, sentence } from "./common.js";
import { credentials } from "./token.js";

const REFRESH_MS = 10_000;
const [LEFT, BAND, TOP, BOTTOM, HEIGHT] = [40, 26, 38, 120, 140];
const SPANS_LISTED = 200;
const UTC = new Intl.DateTimeFormat("en-GB", { timeZone: "UTC", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" });
const WHY = {
  start: "at a start", switch: "by a switch", revert: "by a revert", reload: "loaded again", no_model: "the track had no model yet",
  before_journal: "shore has no entry this early", restart: "the daemon was down, starting, or too old to keep a journal", lost: "entries are missing",
  unheard: "nothing later has come from the boat",
};

const [name, period, panel] = [$("#history input"), $("#history select"), $("#history .answer")];
/** Counts the questions, so that a slow answer to an earlier one is not shown. */
let asked = 0;

const time = (text, otherwise) => (text ? Date.parse(text) : otherwise);

function range({ earliest, latest }) {
  const [from, to] = [earliest, latest].map((text) => text && UTC.format(time(text)));
  return from && to ? `${from} to ${to}` : to ? `${to} or earlier` : "At first";
}

function words({ state, version, digest, may_have, why }) {
  const what = {
    running: `version ${version}, digest ${digest?.slice(0, 12)}`,
    unconfirmed: `version ${version}, unconfirmed since the boat has no \`activate\``,
    unsure: may_have.length ? `unsure, given version ${may_have.join(", then ")}` : "unsure",
  };
  return sentence([what[state] ?? state, why && state === "unsure" ? "it may still have had an earlier one" : WHY[why]].filter(Boolean).join(": "));
}

const tone = ({ state, version }) => ({ running: version % 2 ? "holding" : "newest", stopped: "trouble", unknown: "unheard" })[state] ?? "warning";

/** A span is solid where it surely lies, and faint where it only may. A gap is left empty. */
function band(span, x) {
  const part = (from, to, opacity) => shape("rect", { class: tone(span), x: x(from), width: Math.max(x(to) - x(from), 1), height: BAND, opacity });
  const [from, to] = [time(span.began.latest), time(span.ended.earliest)];
  const group = shape("g", {});
  group.append(shape("title", {}, `${words(span)}. Began ${range(span.began)}`), part(time(span.began.earliest, 0), time(span.ended.latest), 0.25));
  if (from < to) group.append(part(from, to, 1));
  if (span.version && x(to) - x(from) > 34) group.append(shape("text", { class: "label", x: x(from) + 6, y: 17 }, `v${span.version}`));
  return group;
}

function chart({ spans, reports }, since, now) {
  const width = panel.clientWidth;
  const x = (ms) => LEFT + (width - LEFT) * Math.min(Math.max((ms - since) / (now - since), 0), 1);
  const y = (score) => BOTTOM - (BOTTOM - TOP) * score;
  const svg = shape("svg", { height: HEIGHT, role: "img", "aria-label": "A timeline of versions and health. The list below has the same versions." });
  const point = ({ time: at, score, is_unhealthy }) => {
    const circle = shape("circle", { class: is_unhealthy ? "trouble" : "newest", cx: x(time(at)), cy: y(score), r: 2.5 });
    circle.append(shape("title", {}, `Health ${score.toFixed(3)} at ${UTC.format(time(at))}`));
    return circle;
  };
  const tick = (share, anchor) => shape("text", { x: x(since + share * (now - since)), y: HEIGHT - 2, "text-anchor": anchor }, UTC.format(since + share * (now - since)));
  svg.append(
    shape("rect", { class: "gap", x: LEFT, width: width - LEFT, height: BAND }),
    ...spans.filter(({ state }) => state !== "unknown").map((span) => band(span, x)),
    ...[0, 0.5, 1].flatMap((level) => [
      shape("line", { x1: LEFT, x2: width, y1: y(level), y2: y(level) }),
      shape("text", { x: LEFT - 8, y: y(level) + 4, "text-anchor": "end" }, level),
    ]),
    ...reports.filter(({ score }) => score != null).map(point),
    tick(0, "start"),
    tick(1, "end"),
  );
  return svg;
}

function draw({ since, now, warnings, boats: [boat] }) {
  const line = (span) => el("li", el("time.faint", range(span.began)), el("div", dot(tone(span)), prose(words(span))));
  const more = boat.spans.length > SPANS_LISTED && el("li.faint", prose("`driftnet history` lists the earlier ones."));
  return [
    ...warnings.map((warning) => el("p", dot("warning"), prose(warning))),
    !boat.known_until && el("p.faint", "Shore has no journal from this boat. A boat on driftnet 0.3.0 or earlier keeps none, so only its health is shown."),
    chart(boat, time(since), time(now)),
    el("ol.scroll", boat.spans.slice(-SPANS_LISTED).reverse().map(line), more),
  ];
}

async function answer() {
  if (!name.value.trim()) return el("p.faint", "Type a boat's name, or click on its row in the table.");
  const query = new URLSearchParams(TRACK_QUERY);
  Object.entries({ boats: name.value, since: `${period.value} ago`, health: true }).forEach((pair) => query.set(...pair));
  try {
    const reply = await fetch(`v1/history?${query}`, { headers: credentials() });
    const body = await reply.json();
    return reply.ok ? draw(body) : el("p.faint", prose(`${sentence(body.error)}.`));
  } catch {
    return el("p.faint", "Shore does not answer.");
  }
}

async function refresh() {
  const turn = ++asked;
  const nodes = await answer();
  if (turn !== asked) return;
  const scrolled = panel.querySelector("ol")?.scrollTop;
  fill(panel, nodes);
  panel.querySelector("ol")?.scrollTo(0, scrolled);
}

export function showHistoryOf(boat) {
  name.value = boat;
  refresh();
}

name.onchange = period.onchange = refresh;
setInterval(refresh, REFRESH_MS);
refresh();
