// The headline with its stages, and the fleet's health.

import { $, bar, description, el, fill, prose, score, title } from "./common.js";

function stage({ percent, boats, done, tone, text }) {
  return el("li", el("span", el("b", `${percent}% `), el("span.faint", boats)), bar(done, tone), el("span.faint", text));
}

export function showRollout({ headline, progress, caveats, alerts, unreverted, shores, radios, instructions }) {
  fill(
    $("#headline"),
    el("h2.headline", headline.title, el(`span.pill.${headline.tone}`, headline.word)),
    description(headline.description),
    el("p.faint", prose(headline.detail)),
    progress && el("p.faint", prose(progress)),
    [...shores, ...radios].map((line) => el("p.faint", prose(line))),
  );
  fill($("#stages"), headline.stages.map(stage));
  fill(
    $("#notices"),
    caveats.map((caveat) => el("p.warning", prose(caveat))),
    alerts.map((alert) => el("p.trouble", prose(`${alert}.`))),
    unreverted.map(({ text }) => el("p.trouble", prose(text))),
    instructions.map((line) => el("p", prose(line))),
  );
}

function group({ title: name, tone, score: now, baseline, text }) {
  return el(
    "div",
    el("p.faint", name),
    el("p", el("b.figure", score(now)), baseline != null && el("span.faint", ` was ${score(baseline)}`)),
    bar((now ?? 0) / 10000, tone),
    el("p.faint", text),
  );
}

export function showHealth({ health, verdict }) {
  fill(
    $("#health"),
    title("Health, as last reported"),
    health.groups.length ? el("div.groups", health.groups.map(group)) : el("p.faint", "No boat has reported yet."),
    health.lists.map((list) => el("p", prose(list))),
    verdict && el("p.faint", prose(`${verdict} ${health.grounds}`)),
  );
}
