// The stage, the verdict, and the health that it rests on.

import { $, bar, boatCount, count, description, el, fill, score, sentence, span, title } from "./common.js";

const NAMES_SHOWN = 4;

const needsOperator = (finding) => finding?.alert || finding?.verdict === "sick" || finding?.verdict.not_enough_evidence === "confirming";

/** The release that the operator's mind is on: the one on trial if that is in trouble, or the one in a rollout, or else
 * the newest. After a recall, it is what the fleet has gone back to. */
export function subject(fleet) {
  const { releases, trial, rollout, recall } = fleet;
  const isPassedOver = (it) => recall && (it.rolled_back || (it.version < recall.version && it.version > 1 && !it.staged_percent));
  const version = needsOperator(trial?.finding) ? trial.version : rollout?.version;
  const release = releases.find((it) => it.version === version) ?? releases.find((it) => !isPassedOver(it));
  return { release, finding: trial?.version === release.version ? trial.finding : null };
}

/** Nothing soaks until a staged boat runs the release. */
function beforeTheSoak({ boats }, { version }) {
  const staged = boats.filter((boat) => boat.staged);
  if (staged.some((boat) => boat.running === version)) return null;
  const held = staged.some((boat) => boat.newest === version && boat.held_percent === 100);
  return held ? ["Installing", "The first staged boats hold it, and none runs it yet."] : ["Delivering", "No staged boat holds it yet."];
}

function standing(fleet, { release, finding }) {
  const { rollout, verdict } = fleet;
  const doubt = finding?.verdict.not_enough_evidence;
  if (release.rolled_back) return ["trouble", "Rolled back", "No boat that has heard of it will run it again."];
  if (release.version === 1) return ["newest", "Factory model", "To release a newer one: driftnet publish"];
  if (finding?.verdict === "sick" || doubt === "confirming") return ["trouble", "Sick", `${sentence(verdict)}.`];
  if (finding?.alert) return ["trouble", "Needs you", `${verdict}.`];
  if (rollout?.paused) return ["warning", "Paused", "No stage is signed, but a sick version is still rolled back."];
  if (doubt === "soaking" && beforeTheSoak(fleet, release)) return ["holding", ...beforeTheSoak(fleet, release)];
  if (doubt === "soaking") return ["holding", "Soaking", "No verdict until this stage's boats have reported a whole soak."];
  if (doubt) return ["warning", "In doubt", `${sentence(verdict)}.`];
  if (!release.staged_percent && !rollout) return ["holding", "Published", `No boat runs it until: driftnet rollout ${release.version}`];
  if (!finding && !rollout) return ["holding", "Staged", "This shore has no verdict on it."];
  if (!finding) return ["holding", "Starting", "Shore is about to weigh the first reports."];
  const waits = release.staged_percent < 100 && (!rollout || rollout.plan.gate);
  return ["newest", "Healthy", waits ? "The next stage waits for you." : "Shore keeps watching it."];
}

function stage(percent, fleet, { release, finding }) {
  const item = (share, tone, text) => {
    const boats = boatCount(Math.ceil((fleet.boats.length * percent) / 100));
    return el("li", el("span", el("b", `${percent}% `), el("span.faint", boats)), bar(share, tone), el("span.faint", text));
  };
  if (percent > release.staged_percent) return item(0, "older", "Not signed");
  if (percent < release.staged_percent) return item(1, "newest", "Done");
  if (release.rolled_back) return item(1, "trouble", "Stopped here");
  if (finding?.verdict === "healthy") return item(1, "newest", "Healthy");
  const { soaked = 0, newcomers = 0 } = finding?.evidence ?? {};
  const soak = fleet.trial ? ` for ${span(fleet.trial.watch.soak_s)}` : "";
  return item(soaked / (newcomers || 1), "holding", `${count(soaked)} of ${count(newcomers)} soaked${soak}`);
}

/** Whether boats have gone back to it from the recalled version. One in a rollout, or staged since, is on its way forward. */
export function isFallback({ recall, releases, rollout }, { version }) {
  // One that a rotation withdrew is no longer listed, and is a recall only if it was staged.
  const wasStaged = recall && (recall.was_staged || releases.every((it) => it.version !== recall.version || it.staged_percent > 0));
  return wasStaged && version < recall.version && version !== rollout?.version && !recall.staged_since.includes(version);
}

export function showRollout(fleet) {
  const shown = subject(fleet);
  const { version, staged_percent } = shown.release;
  const [tone, word, detail] = standing(fleet, shown);
  const caveat = "Shore has met no boat since it started, and until then signs only rollbacks.";
  fill(
    $("#headline"),
    el("h2.headline", `${isFallback(fleet, shown.release) ? "Back on version" : "Version"} ${version}`, el(`span.pill.${tone}`, word)),
    description(shown.release),
    el("p.faint", fleet.recovered ? detail : caveat),
    // A recall has a panel of its own.
    fleet.alerts.filter((alert) => !alert.includes(`version ${fleet.recall?.version} was recalled`)).map((alert) => el("p.alert", `${alert}.`)),
  );
  const percents = new Set([...(fleet.rollout?.plan.stages ?? []), staged_percent]);
  const stages = [...percents].filter((percent) => percent > 0 && version > 1).sort((a, b) => a - b);
  fill($("#stages"), stages.map((percent) => stage(percent, fleet, shown)));
}

function group(name, { boats, unhealthy, score: now, baseline }, tone) {
  const change = Math.round((now - baseline) / 10) / 1000;
  const against = now != null && baseline != null && `${change < 0 ? "−" : "+"}${Math.abs(change).toFixed(3)} on ${score(baseline)}`;
  return el(
    "div",
    el("p.faint", name),
    el("p", el("b.figure", score(now)), " ", el("span.faint", against)),
    bar((now ?? 0) / 10000, tone),
    el("p.faint", `${count(unhealthy)} of ${boatCount(boats)} unhealthy`),
  );
}

export function names(label, ids, fleet, tone = "faint") {
  const all = fleet.boats.filter((boat) => ids.includes(boat.id)).map((boat) => boat.name);
  const more = all.length > NAMES_SHOWN ? " and others" : "";
  return all.length > 0 && el(`p.${tone}`, `${label} ${all.slice(0, NAMES_SHOWN).join(", ")}${more}`);
}

export function showHealth(fleet) {
  const judged = fleet.recall?.finding ? fleet.recall : fleet.trial;
  if (!judged?.finding) return fill($("#health"), title("Health"), el("p.faint", "No version is on trial."));
  const { version, finding: { evidence, p_value } } = judged;
  const staged = group(`Staged for version ${version}`, evidence.staged, evidence.staged.unhealthy ? "warning" : "newest");
  fill(
    $("#health"),
    title(judged === fleet.recall ? "Health just before the recall" : "Health against baseline", el("span.faint", `p = ${p_value.toPrecision(2)}`)),
    el("div.groups", staged, group("On older versions", evidence.others, "older")),
    names("Unhealthy:", evidence.unhealthy, fleet) || names("Waiting for", evidence.awaited, fleet),
  );
}
