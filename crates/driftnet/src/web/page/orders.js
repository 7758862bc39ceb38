// Pause, promote and roll back. Each is confirmed first, and what is sent is exactly what was confirmed.

import { $, boatCount, el, fill } from "./common.js";
import { isFallback, subject } from "./rollout.js";

let offered = [];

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

// This names its stage, where `Promote` would go one further if shore moved on while the question was open.
function promote(fleet, { version, staged_percent }) {
  const { stages, watch, picks } = fleet.rollout.plan;
  const percent = stages.find((stage) => stage > staged_percent);
  const boats = boatCount(Math.ceil((fleet.boats.length * percent) / 100));
  return percent && {
    label: `Promote to ${percent}%`,
    question: `Promote version ${version} to ${percent}%?`,
    consequence: `${boats} may then run it, whatever the verdict. Just now that is: ${fleet.verdict ?? "none"}.`,
    order: { Stage: { version, percent, watch, picks } },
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

/** Returns why it failed, or nothing. */
async function send(order) {
  const headers = { "Authorization": `Bearer ${token()}`, "Content-Type": "application/json" };
  const name = $("#operator").value.trim();
  localStorage.setItem("operator", name);
  // A header is bytes, so the name goes as UTF-8.
  headers["Driftnet-Operator"] = String.fromCharCode(...new TextEncoder().encode(name));
  try {
    const reply = await fetch("order", { method: "POST", headers, body: JSON.stringify(order) });
    return reply.ok ? "" : `Refused: ${await reply.text()}.`;
  } catch {
    return "Shore did not answer. See in the audit log whether it took effect.";
  }
}

function confirmFirst({ label, tone = "newest", question, consequence, order }) {
  const [dialog, button] = [$("dialog"), $("#confirm")];
  fill($("dialog h2"), question);
  fill($("#consequence"), consequence);
  fill($("#refusal"));
  Object.assign(button, { textContent: label, className: tone, disabled: false });
  button.onclick = async () => {
    button.disabled = true;
    const refusal = await send(order);
    fill($("#refusal"), refusal);
    if (!refusal) dialog.close();
  };
  dialog.showModal();
}

export function showOrders(fleet) {
  const { release } = subject(fleet);
  // A newer release may be published while the one on trial still runs, and goes wrong.
  const onTrial = fleet.releases.find(({ version }) => version === fleet.trial?.version);
  // After a recall, a red button under it would be taken for the recalled version's, and forbid the good one.
  const isSafeFrom = (it) => isFallback(fleet, it) && !fleet.trial?.finding?.alert;
  const rollbacks = [...new Set([onTrial ?? release, release])].filter((it) => !isSafeFrom(it)).map(rollBack);
  offered = [...(fleet.rollout ? [pause(fleet.rollout), promote(fleet, release)] : []), ...rollbacks].filter(Boolean);
  const buttons = offered.map(({ label, tone }) => el(tone ? `button.${tone}` : "button", label));
  fill($("#orders"), token() ? buttons : el("span.faint", "View only. To act, open the address from: driftnet dashboard"));
}

$("#orders").onclick = ({ target }) => {
  if (target.matches("button")) confirmFirst(offered.find(({ label }) => label === target.textContent));
};
$("#operator").value = localStorage.getItem("operator") ?? "";
$("#cancel").onclick = () => $("dialog").close();
