// The orders that shore offers. Each is confirmed first, and what is sent is exactly what was confirmed.
// A question is taken back as soon as shore no longer offers it.

import { $, TIME, TRACK_QUERY, button, el, fill, prose, sentence } from "./common.js";
import { keepingAim } from "./covers.js";
import { credentials, isNamed } from "./token.js";

const OUTCOMES_SHOWN = 3;
/** An outcome stays this long, even if the page has moved on to other versions. */
const OUTCOME_LEAST_MS = 60_000;
/** With these statuses an order is, or may be, in force. Any other failure is a refusal. */
const UNCERTAIN = [500, 502, 504, 507];

let offered = [];
/** What stands before each question, since every track numbers its own versions. */
let onTrack = "";
/** The question that is open, until its order is sent. */
let asked = null;

const meaningOf = ({ version, label }) => `${version} ${label}`;
/** A pause and its end are one switch, which keeps the focus. */
const slotOf = (offer) => meaningOf(offer).replace("Resume", "Pause");

/** Returns what came of it, as a tone and a text. */
async function send(order) {
  const name = $("#operator").value.trim();
  localStorage.setItem("operator", name);
  // A header is bytes, so the name goes as UTF-8.
  const operator = String.fromCharCode(...new TextEncoder().encode(name));
  const headers = { ...credentials(), "Content-Type": "application/json", "Driftnet-Operator": operator };
  try {
    const reply = await fetch(`v1/order${TRACK_QUERY}`, { method: "POST", headers, body: JSON.stringify(order) });
    const warning = reply.headers.get("Driftnet-Warning");
    if (reply.ok) return warning ? ["warning", warning] : ["newest", "Done."];
    const { error: reason } = await reply.json();
    return UNCERTAIN.includes(reply.status) ? ["warning", `${sentence(reason)}.`] : ["trouble", `Refused, and nothing has changed: ${reason}.`];
  } catch {
    return ["warning", "Shore did not answer. See in the audit log whether it took effect."];
  }
}

/** Each order has a line of its own, since answers can come in any order. */
function tell({ label, version }, tone, text) {
  const at = Date.now();
  const line = el(`p.${tone}`, el("time.faint", `${TIME.format(at)}${version ? `, version ${version}` : ""}. `), el("b", `${label}: `), el("span", prose(text)));
  Object.assign(line, { version, at });
  $("#outcomes").prepend(line);
  [...$("#outcomes").children].slice(OUTCOMES_SHOWN).forEach((old) => old.remove());
  return line;
}

export function dropOldOutcomes({ headline, recall }) {
  const isOld = ({ version, at }) => !(version && [headline.version, recall?.version].includes(version)) && Date.now() - at > OUTCOME_LEAST_MS;
  [...$("#outcomes").children].filter(isOld).forEach((old) => old.remove());
}

/** An offer with no version is for the whole fleet, and stands whatever becomes of a rollout. */
export function confirmFirst(offer) {
  const { label, tone, question, consequence, warning } = (asked = offer);
  fill($("dialog h2"), offer.version && onTrack, question);
  fill($("#consequence"), prose(consequence));
  fill($("#warning"), warning);
  Object.assign($("#confirm"), { textContent: label, className: tone ?? "" });
  Object.assign($("#operator"), { hidden: isNamed(), disabled: isNamed() });
  $("dialog").showModal();
}

/** Returns the question that was open. */
function close() {
  const offer = asked;
  asked = null;
  $("dialog").close();
  return offer;
}

async function confirm(event) {
  event.preventDefault();
  const offer = close();
  if (!offer) return;
  const line = keepingAim(() => tell(offer, "holding", "Sent, and it cannot be taken back. Waiting for shore."));
  const [tone, text] = await send(offer.order);
  Object.assign(line, { className: tone, at: Date.now() });
  keepingAim(() => fill(line.lastChild, prose(text)));
}

export function showOffers({ offers, track, tracks }) {
  [offered, onTrack] = [offers, tracks.length > 1 ? `Track ${track}: ` : ""];
  if (asked?.version && !offers.some((offer) => JSON.stringify(offer) === JSON.stringify(asked))) {
    tell(close(), "trouble", "Not sent. The rollout or its verdict changed while the question was open.");
  }
  fill($("#orders"), offers.map((offer) => button({ meaning: meaningOf(offer), slot: slotOf(offer) }, offer.tone, offer.label)));
}

export function withdrawOffers(why) {
  if (asked) tell(close(), "trouble", `Not sent. ${why}`);
  fill($("#orders"), el("span.faint", prose(why)));
}

$("#orders").onclick = ({ target }) => {
  if (target.matches("button")) confirmFirst(offered.find((offer) => meaningOf(offer) === target.dataset.meaning));
};
$("#operator").value = localStorage.getItem("operator") ?? "";
$("dialog form").onsubmit = confirm;
$("#cancel").onclick = close;
$("dialog").oncancel = close;
