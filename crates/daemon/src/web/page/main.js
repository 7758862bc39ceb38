// Asks shore for its overview once a second, and hands it to each panel. The panels only draw: shore decides what each
// one says, and which orders are on offer.

import { showAirOffers, withdrawAirOffers } from "./air.js";
import { showBoats } from "./boats.js";
import { $, TIME, TRACK_QUERY, count, dot, el, fill, prose, sentence, span } from "./common.js";
import { keepingAim } from "./covers.js";
import { showDelivery } from "./delivery.js";
import { showMap } from "./map.js";
import { dropOldOutcomes, showOffers, withdrawOffers } from "./orders.js";
import { showRecall } from "./recall.js";
import { showHealth, showRollout } from "./rollout.js";
import { askForToken, credentials, noteRefusal, refusalOfToken } from "./token.js";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 5000;
/** The page fetches this many boats' rows a second, so a larger fleet's table and map are renewed less often than the rest. */
const ROWS_A_SECOND = 1000;

/** When the picture on show arrived, in milliseconds. */
let shownAt = null;
/** The latest rows, and when to ask for the next. */
let rows = { boats: [], dueAt: 0 };

function showTotals({ totals }) {
  fill($("#totals"), totals.map(({ tone, boats, text }) => el("span", el(tone ? `b.${tone}` : "b", count(boats)), ` ${text}`)));
}

/** Each track is a page of its own, so an open question can never pass from one track to another. */
function showTracks({ track, tracks }) {
  const tab = ({ name, tone, text }) => {
    const link = Object.assign(el("a", dot(tone), el("b", name), el("span.faint", prose(text))), { href: `?track=${name}` });
    link.title = link.lastChild.textContent;
    if (name === track) link.setAttribute("aria-current", "page");
    return link;
  };
  $("#tracks").hidden = tracks.length < 2;
  fill($("#tracks"), tracks.map(tab));
}

function showAudit({ audit }) {
  const line = ({ unix_s, version, label, text, who, detail }) => {
    const release = version != null && [el("b", `v${version} `), label && [el("bdi.faint", label), " "]];
    const what = el("div", release, prose(sentence(text)), who && ` (${who})`, detail && el("p.faint", prose(detail)));
    return el("li", el("time.faint", TIME.format(1000 * unix_s)), what);
  };
  fill($("#audit ol"), audit.length ? audit.map(line) : el("p.faint", "Orders and verdicts will appear here."));
}

function showLink(tone, text) {
  $("#link").className = `pill ${tone}`;
  fill($("#link"), text);
}

/** Leaves out the orders that shore would refuse from this caller. */
function withOwnOffers(fleet, headers) {
  const [roles, name] = [headers.get("Driftnet-Roles")?.split(" "), headers.get("Driftnet-Token-Name")];
  const isOwn = ({ role, barred = [] }) => (roles?.includes(role) ?? true) && !barred.includes(name);
  return { ...fleet, offers: fleet.offers.filter(isOwn), air_offers: fleet.air_offers.filter(isOwn) };
}

async function ask() {
  try {
    const path = performance.now() < rows.dueAt ? "overview" : "fleet";
    const headers = credentials();
    const reply = await fetch(`v1/${path}${TRACK_QUERY}`, { headers: { ...headers, Prefer: "wait=0" }, signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (reply.status === 401) {
      if (!headers.Authorization) return { needsToken: true, refusal: "not signed in" };
      noteRefusal(headers);
      return ask();
    }
    if ([400, 404].includes(reply.status)) return { refusal: (await reply.json()).error };
    if (reply.status === 503) return { trouble: (await reply.json()).error };
    if (!reply.ok) return {};
    return { fleet: withOwnOffers(await reply.json(), reply.headers), mayOrder: reply.headers.get("Driftnet-May-Order") === "true" };
  } catch {
    return {};
  }
}

function show({ fleet, mayOrder, refusal, needsToken, trouble = "shore does not answer" }) {
  if (fleet || refusal) askForToken(Boolean(needsToken));
  document.body.classList.toggle("stale", !fleet);
  if (fleet && mayOrder) showAirOffers(fleet);
  else withdrawAirOffers();
  if (!fleet) {
    const age = shownAt ? `. This picture is ${span((Date.now() - shownAt) / 1000)} old` : "";
    showLink("trouble", refusal ? prose(sentence(refusal)) : prose(`${sentence(trouble)}${age}`));
    return withdrawOffers(refusal ? `${sentence(refusal)}.` : `No order can be given: ${trouble}.`);
  }
  shownAt = Date.now();
  if (fleet.boats) rows = { boats: fleet.boats, dueAt: performance.now() + (1000 * fleet.boats.length) / ROWS_A_SECOND };
  [showTracks, showTotals, showRecall, showRollout, showHealth, showDelivery, showAudit, dropOldOutcomes].forEach((panel) => panel({ ...fleet, boats: rows.boats }));
  if (fleet.boats) [showBoats, showMap].forEach((panel) => panel(fleet));
  if (fleet.may_be_old) showLink("warning", "May be old");
  else showLink(mayOrder ? "newest" : "warning", mayOrder ? "Live" : "View only");
  if (mayOrder) return showOffers(fleet);
  withdrawOffers(`${refusalOfToken()} To give orders, sign in with a token of the role release, or open the address from \`driftnet dashboard\`.`);
}

async function refresh() {
  const answer = await ask();
  setTimeout(refresh, REFRESH_MS);
  keepingAim(() => show(answer));
}

refresh();
