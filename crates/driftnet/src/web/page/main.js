// Asks shore for its overview once a second, and hands it to each panel. The panels only draw: shore decides what each
// one says, and which orders are on offer.

import { showBoats } from "./boats.js";
import { $, TIME, count, el, fill, sentence, span } from "./common.js";
import { showDelivery } from "./delivery.js";
import { showMap } from "./map.js";
import { credentials, showOffers, withdrawOffers } from "./orders.js";
import { showRecall } from "./recall.js";
import { showHealth, showRollout } from "./rollout.js";

const REFRESH_MS = 1000;
const PATIENCE_MS = 5000;

/** When the picture on show arrived, in milliseconds. */
let shownAt = null;

function showTotals({ totals }) {
  fill($("#totals"), totals.map(({ tone, boats, text }) => el("span", el(tone ? `b.${tone}` : "b", count(boats)), ` ${text}`)));
}

function showAudit({ audit }) {
  const line = ({ unix_s, version, label, text, detail }) => {
    const what = el("div", el("b", `v${version} `), label && [el("bdi.faint", label), " "], sentence(text), detail && el("p.faint", detail));
    return el("li", el("time.faint", TIME.format(1000 * unix_s)), what);
  };
  fill($("#audit ol"), audit.length ? audit.map(line) : el("p.faint", "Orders and verdicts will appear here."));
}

function showLink(tone, text) {
  $("#link").className = `pill ${tone}`;
  fill($("#link"), text);
}

async function ask() {
  try {
    const reply = await fetch("fleet", { headers: credentials(), signal: AbortSignal.timeout(PATIENCE_MS) });
    return { fleet: await reply.json(), mayOrder: reply.headers.get("Driftnet-May-Order") === "true" };
  } catch {
    return {};
  }
}

async function refresh() {
  const { fleet, mayOrder } = await ask();
  setTimeout(refresh, REFRESH_MS);
  document.body.classList.toggle("stale", !fleet);
  if (!fleet) {
    const age = shownAt ? `. This picture is ${span((Date.now() - shownAt) / 1000)} old` : "";
    showLink("trouble", `Shore does not answer${age}`);
    return withdrawOffers("No order can be given while shore does not answer.");
  }
  shownAt = Date.now();
  [showTotals, showRecall, showRollout, showHealth, showDelivery, showBoats, showMap, showAudit].forEach((show) => show(fleet));
  showLink(mayOrder ? "newest" : "warning", mayOrder ? "Live" : "View only");
  if (mayOrder) return showOffers(fleet.offers);
  const restarted = credentials().Authorization ? "Shore has restarted since this address was printed. " : "";
  withdrawOffers(`${restarted}To give orders, open the address from: driftnet dashboard`);
}

refresh();
