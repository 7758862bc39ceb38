// Asks shore for the fleet once a second, and hands it to each panel.

import { showBoats } from "./boats.js";
import { $, TIME, count, el, fill, newestLive, sentence } from "./common.js";
import { showDelivery } from "./delivery.js";
import { showMap } from "./map.js";
import { showOrders } from "./orders.js";
import { showRecall } from "./recall.js";
import { showHealth, showRollout } from "./rollout.js";

const REFRESH_MS = 1000;
const PATIENCE_MS = 5000;

function showTotals(fleet) {
  const total = (tone, test, text) => {
    const boats = fleet.boats.filter(test).length;
    return el("span", el(boats && tone ? `b.${tone}` : "b", count(boats)), ` ${text}`);
  };
  fill(
    $("#totals"),
    total(null, () => true, "boats"),
    total("newest", (boat) => boat.running === newestLive(fleet), `run version ${newestLive(fleet)}`),
    total("warning", (boat) => boat.silent, "out of contact"),
    total("trouble", (boat) => boat.unhealthy, "unhealthy"),
  );
}

function showAudit({ audit, releases }) {
  const line = ({ unix_s, version, text }) => {
    const [what, ...grounds] = sentence(text).split(". ");
    const detail = grounds.length > 0 && el("p.faint", grounds.join(". "));
    const label = releases.find((release) => release.version === version)?.description.label;
    return el("li", el("time.faint", TIME.format(1000 * unix_s)), el("div", el("b", `v${version} `), label && el("span.faint", `${label} `), what, detail));
  };
  fill($("#audit ol"), audit.length ? audit.map(line) : el("p.faint", "Orders and verdicts will appear here."));
}

async function ask() {
  try {
    const reply = await fetch("fleet", { signal: AbortSignal.timeout(PATIENCE_MS) });
    return await reply.json();
  } catch {
    return null;
  }
}

async function refresh() {
  const fleet = await ask();
  setTimeout(refresh, REFRESH_MS);
  document.body.classList.toggle("stale", !fleet);
  $("#link").className = `pill ${fleet ? "newest" : "trouble"}`;
  fill($("#link"), fleet ? "Live" : "Shore does not answer");
  if (!fleet) return;
  const panels = [showTotals, showRecall, showRollout, showOrders, showHealth, showDelivery, showMap, showBoats, showAudit];
  panels.forEach((show) => show(fleet));
}

refresh();
