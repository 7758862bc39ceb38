// Pause, promote and roll back. Each is confirmed first, and what is sent is exactly what was confirmed.
// A question is taken back as soon as it is no longer true.

import { $, boatCount, el, fill, sentence } from "./common.js";
import { isFallback, subject } from "./rollout.js";

const OUTCOMES_SHOWN = 3;

let offered = [];
/** The question that is open, until its order is sent. */
let asked = null;

/** It comes after the address's `#`, which a browser never sends. It is then taken out of sight. */
function token() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token");
}

function pause({ version, paused }) {
  if (paused) {
    const consequence = "Shore signs the next stage as soon as this one is healthy.";
    return { label: "Resume", question: `Resume the rollout of version ${version}?`, consequence, order: { Resume: version } };
  }
  const consequence = "Shore signs no more stages. It still rolls the version back if it is sick.";
  return { label: "Pause", question: `Pause the rollout of version ${version}?`, consequence, order: { Pause: version } };
}

// Shore refuses it if the stage or the verdict has changed since the page last looked.
function promote(fleet) {
  const { version, plan } = fleet.rollout;
  const staged = fleet.releases.find((release) => release.version === version)?.staged_percent;
  const percent = plan.stages.find((stage) => stage > staged);
  const finding = fleet.trial?.version === version ? fleet.trial.finding : null;
  const boats = boatCount(Math.ceil((fleet.boats.length * percent) / 100));
  return percent && fleet.recovered && {
    label: `Promote to ${percent}%`,
    question: `Promote version ${version} to ${percent}%?`,
    consequence: `${boats} may then run it, whatever the verdict. Just now that is: ${finding ? fleet.verdict : "none"}.`,
    order: { PromoteAsShown: { version, percent, verdict: finding?.verdict ?? null } },
  };
}

function rollBack({ version, rolled_back }) {
  return version > 1 && !rolled_back && {
    label: `Roll back ${version}`,
    tone: "trouble",
    question: `Roll back version ${version}, for good?`,
    consequence: "Every boat returns to its last good version as it hears of this. It cannot be undone.",
    order: { Abort: version },
  };
}

/** Returns what came of it. */
async function send(order) {
  const headers = { "Authorization": `Bearer ${token()}`, "Content-Type": "application/json" };
  const name = $("#operator").value.trim();
  localStorage.setItem("operator", name);
  // A header is bytes, so the name goes as UTF-8.
  headers["Driftnet-Operator"] = String.fromCharCode(...new TextEncoder().encode(name));
  try {
    const reply = await fetch("order", { method: "POST", headers, body: JSON.stringify(order) });
    return reply.ok ? (reply.headers.get("Driftnet-Warning") ?? "Done.") : `${sentence(await reply.text())}.`;
  } catch {
    return "Shore did not answer. See in the audit log whether it took effect.";
  }
}

/** Each order has a line of its own, since answers can come in any order. */
function tell({ label }, text) {
  const line = el("p", el("b", `${label}: `), text);
  $("#outcomes").prepend(line);
  [...$("#outcomes").children].slice(OUTCOMES_SHOWN).forEach((old) => old.remove());
  return line;
}

function confirmFirst(offer) {
  const { label, tone = "newest", question, consequence } = (asked = offer);
  fill($("dialog h2"), question);
  fill($("#consequence"), consequence);
  Object.assign($("#confirm"), { textContent: label, className: tone });
  $("dialog").showModal();
}

/** Returns the question that was open. */
function close() {
  const offer = asked;
  asked = null;
  $("dialog").close();
  return offer;
}

async function confirm() {
  const offer = close();
  if (!offer) return;
  const line = tell(offer, "Sent, and it cannot be taken back. Waiting for shore.");
  line.lastChild.textContent = await send(offer.order);
}

export function showOrders(fleet) {
  const { release } = subject(fleet);
  // A newer release may be published while the one on trial still runs, and goes wrong.
  const onTrial = fleet.releases.find(({ version }) => version === fleet.trial?.version);
  // After a recall, a red button under it would be taken for the recalled version's, and forbid the good one.
  const isSafeFrom = (it) => isFallback(fleet, it) && !fleet.trial?.finding?.alert;
  const rollbacks = [...new Set([onTrial ?? release, release])].filter((it) => !isSafeFrom(it)).map(rollBack);
  offered = [...(fleet.rollout ? [pause(fleet.rollout), promote(fleet)] : []), ...rollbacks].filter(Boolean);
  if (asked && !offered.some((offer) => JSON.stringify(offer) === JSON.stringify(asked))) {
    tell(close(), "Not sent. The rollout or its verdict changed while the question was open.");
  }
  const buttons = offered.map(({ label, tone }) => el(tone ? `button.${tone}` : "button", label));
  fill($("#orders"), token() ? buttons : el("span.faint", "View only. To act, open the address from: driftnet dashboard"));
}

$("#orders").onclick = ({ target }) => {
  if (target.matches("button")) confirmFirst(offered.find(({ label }) => label === target.textContent));
};
$("#operator").value = localStorage.getItem("operator") ?? "";
$("#confirm").onclick = confirm;
$("#cancel").onclick = close;
$("dialog").oncancel = close;
