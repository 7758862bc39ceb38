//! The orders that make sense now, each with the question that confirms it. The dashboard shows them as buttons, and
//! sends `order` back as it is.

use std::{cmp::Reverse, collections::BTreeSet};

use driftnet_node::ReleaseStatus;
use driftnet_release::Version;
use driftnet_release::verdict::cohort_size;
use driftnet_shore::{Alert, Callers, HoldBack, Order, Plan, Role, Rollout, Shown, Unproven};
use serde::Serialize;

use super::{
    approval,
    headline::is_fallback,
    no_model,
    overview::{Facts, Tone},
    recall::is_any_fallback,
    words,
};

#[derive(Serialize)]
pub struct Offer {
    #[serde(flatten)]
    question: Question,
    /// The least role that may give the order.
    role: Role,
    /// Those who may not give it though they have the role.
    barred: Callers,
}

#[derive(Serialize)]
struct Question {
    version: Version,
    label: String,
    tone: Option<Tone>,
    question: String,
    consequence: String,
    /// What is easily overlooked, and is set apart.
    warning: Option<&'static str>,
    order: Order,
}

pub fn all(facts: &Facts, subject: &ReleaseStatus) -> Vec<Offer> {
    let mut offers = Vec::new();
    let is_current = facts.fleet.may_be_old.is_none();
    let is_cut_off = matches!(facts.fleet.may_be_old, Some(Unproven::CutOff { .. }));
    if let Some(rollout) = facts.rollout().filter(|_| !is_cut_off) {
        let staged = facts.live_release(rollout.version).map_or(0.0, |release| release.staged_percent);
        let next = rollout.plan.stages.iter().copied().find(|&percent| percent > staged);
        let is_approved = !facts.fleet.awaits_approval(rollout.version);
        offers.push(if rollout.paused {
            resume(rollout, staged, next, is_approved)
        } else {
            pause(rollout.version)
        });
        let next = next.filter(|_| is_current && facts.fleet.recovered && is_approved);
        offers.extend(next.map(|next| promote(facts, rollout.version, next)));
    }
    offers.extend(approve(facts).filter(|_| is_current && facts.fleet.recovered));
    offers.extend(waive(facts).filter(|_| is_current && facts.fleet.recovered));
    offers.extend(rollbacks(facts, subject.version, is_current));
    let offer = |question: Question| Offer {
        role: question.order.properties().role,
        barred: facts.fleet.barred.from(&question.order),
        question,
    };
    offers.into_iter().map(offer).collect()
}

fn pause(version: Version) -> Question {
    Question {
        version,
        label: "Pause".into(),
        tone: None,
        question: format!("Pause the rollout of version {version}?"),
        consequence: "Shore signs no more stages, and no staged boat switches once it has heard of this. A sick version is still rolled back.".into(),
        warning: None,
        order: Order::Pause(version),
    }
}

fn resume(rollout: &Rollout, staged: f64, next: Option<f64>, is_approved: bool) -> Question {
    let consequence = match next {
        None => "Every stage is signed. The rollout ends once this one is healthy.".into(),
        Some(next) if !is_approved => format!("The stage of {next}% still waits for approval."),
        Some(next) if staged == 0.0 => format!("Shore signs the first stage, of {next}%."),
        Some(next) if rollout.plan.gate => {
            format!("This rollout is gated, so the stage of {next}% still waits for you to promote it.")
        }
        Some(_) => "Shore signs the next stage as soon as this one is healthy.".into(),
    };
    Question {
        version: rollout.version,
        label: "Resume".into(),
        tone: None,
        question: format!("Resume the rollout of version {}?", rollout.version),
        consequence,
        warning: None,
        order: Order::Resume(rollout.version),
    }
}

/// Shore refuses the order if the stage or the verdict has changed since.
fn promote(facts: &Facts, version: Version, percent: f64) -> Question {
    let boats = words::boats(cohort_size(facts.fleet.audience(version).count(), percent));
    let summary = facts.judgement_of(version).map_or("none", |judgement| &judgement.summary);
    let verdict =
        facts.fleet.trial_of(version).and_then(|trial| trial.finding.as_ref()).map(|finding| finding.verdict);
    Question {
        version,
        label: format!("Promote to {percent}%"),
        tone: None,
        question: format!("Promote version {version} to {percent}%?"),
        consequence: format!("{boats} may then run it, whatever the verdict. Just now that is: {summary}."),
        warning: None,
        order: Order::PromoteAsShown(Shown { version, percent, verdict }),
    }
}

/// With the plan that the version has, or else the usual one. The order names every setting, so it is just what was shown.
fn approve(facts: &Facts) -> Option<Question> {
    let unapproved = facts.fleet.unapproved.first()?;
    let (version, usual) =
        (unapproved.version, Plan { hold_back: Some(HoldBack::default()), ..Plan::default() });
    let plan = facts.fleet.rollout_of(version).map_or(usual, |it| it.plan.clone());
    let replaced = facts.rollout().map(|it| it.version).filter(|&it| it != version);
    let ends = replaced.map(|it| format!(" This ends the rollout of version {it}.")).unwrap_or_default();
    Some(Question {
        version,
        label: format!("Approve version {version}"),
        tone: None,
        question: format!("Approve version {version}, and roll it out?"),
        consequence: format!(
            "{} The plan: {}. `driftnet approve` takes any other.{ends}",
            approval::about(unapproved),
            approval::plan(facts.fleet, version, &plan)
        ),
        warning: Some("Compare the digest with that of the model which you have reviewed."),
        order: Order::Approve(unapproved.digest.clone(), Order::Begin(version, plan).into()),
    })
}

/// A boat whose command says no has a reason, so only those on which it keeps failing are offered.
fn waive(facts: &Facts) -> Option<Question> {
    let version = facts.fleet.trial.as_ref()?.version;
    let failing =
        facts.fleet.boats.iter().filter(|it| it.staged && it.may_switch.is_failing() && !it.is_waived);
    let names = Some(Vec::from_iter(failing.map(|boat| boat.name.clone()))).filter(|it| !it.is_empty())?;
    Some(Question {
        version,
        label: format!("Waive on {}", words::boats(names.len())),
        tone: None,
        question: format!("Let {} switch to version {version} without asking?", words::boats(names.len())),
        consequence: format!(
            "`may_switch` keeps failing on {}. This cannot be undone.",
            words::names(names.iter().map(String::as_str))
        ),
        warning: Some("They switch as soon as they hear of it, even in the middle of a survey line."),
        order: Order::Waive(version, names),
    })
}

/// Every live version that boats run has a button. It is red if the operator is advised to roll that version back, or else
/// if the version is the one on its way. A red button for any other would be taken for that one's.
fn rollbacks(facts: &Facts, subject: Version, is_current: bool) -> Vec<Question> {
    let on_trial = facts.fleet.trial.as_ref().map(|trial| trial.version);
    let judged = on_trial.filter(|_| facts.judgement.as_ref().is_some_and(|it| it.is_trouble()));
    let mut red: BTreeSet<_> = facts.fleet.alerts.iter().filter_map(suspect).chain(judged).collect();
    let is_on_its_way = facts.fleet.rollout_of(subject).is_some()
        || !is_fallback(facts, subject) && !is_any_fallback(facts.fleet, facts.releases, subject);
    if red.is_empty() && is_current && is_on_its_way {
        red.insert(subject);
    }
    let running = || facts.fleet.boats.iter().filter_map(|boat| boat.report.as_ref()?.state.running);
    let mut versions = Vec::from_iter(red.iter().copied().chain(on_trial).chain([subject]).chain(running()));
    versions.sort_by_key(|version| (!red.contains(version), Reverse(*version)));
    versions.dedup();
    versions.retain(|&it| it != Version::FACTORY && facts.live_release(it).is_some());
    let offer = |version| {
        let recalled = facts.recall.as_ref().filter(|it| it.falls_back_to(version));
        let recalled = recalled.map(|it| format!("Version {} is rolled back already. ", it.version));
        Question {
            version,
            label: format!("Roll back {version}"),
            tone: red.contains(&version).then_some(Tone::Trouble),
            question: format!("Roll back version {version}, for good?"),
            consequence: format!(
                "{}{}Each boat that runs version {version} leaves it for its last good version, if it has one, as it hears of this. \
                 Boats on other versions stay on them. It cannot be undone.",
                if is_current { "" } else { "What this shore shows may be old. " },
                recalled.unwrap_or_default(),
            ),
            warning: no_model::warning(facts.releases, version),
            order: Order::Abort(version),
        }
    };
    versions.into_iter().map(offer).collect()
}

/// The version that the alert's remedy says to roll back.
fn suspect(alert: &Alert) -> Option<Version> {
    match *alert {
        Alert::OlderInDoubt(version)
        | Alert::Twins(version)
        | Alert::BytesLost(version)
        | Alert::StageVoided(version) => Some(version),
        _ => None,
    }
}
