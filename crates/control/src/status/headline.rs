//! The one release that the operator's mind is on, and how it stands.

use driftnet_node::ReleaseStatus;
use driftnet_release::verdict::cohort_size;
use driftnet_release::{Allowance, Description, Version, Waiting};
use driftnet_shore::{AuditAction, Ending, FleetView, Rollout};
use serde::Serialize;

use super::{
    overview::{Facts, Tone},
    verdict::State,
    words,
};

const LAST_KNOWN: &str = "As this shore last knew it: ";

#[derive(Serialize)]
pub struct Headline<'a> {
    pub(super) version: Version,
    title: String,
    description: &'a Description,
    pub(super) tone: Tone,
    pub(super) word: &'static str,
    detail: String,
    stages: Vec<Stage>,
}

#[derive(Serialize)]
struct Stage {
    percent: f64,
    boats: String,
    /// How much of its bar is full, from 0 to 1.
    done: f64,
    tone: Tone,
    text: String,
}

/// A version in trouble comes first, then one that is on its way through the fleet, and then the newest. So publishing
/// never takes the operator's eye off a rollout.
pub fn subject<'a>(facts: &Facts<'a>) -> &'a ReleaseStatus {
    let trial = facts.fleet.trial.as_ref();
    let in_trouble = trial.filter(|_| facts.judgement.as_ref().is_some_and(|it| it.is_trouble()));
    let wanted = [
        in_trouble.map(|trial| trial.version),
        facts.rollout().map(|rollout| rollout.version),
        trial.filter(|trial| trial.percent < 100.0).map(|trial| trial.version),
    ];
    // After a recall, no boat goes back to a version that was never staged.
    let is_passed_over = |release: &ReleaseStatus| {
        release.staged_percent == 0.0
            && release.version != Version::FACTORY
            && facts.recall.as_ref().is_some_and(|recall| release.version < recall.version)
    };
    let wanted = wanted.into_iter().flatten().find_map(|version| facts.live_release(version));
    let newest = || facts.live().find(|release| !is_passed_over(release));
    wanted.or_else(newest).or(facts.releases.last()).expect("a station knows the factory version")
}

/// Whether the latest rollback sent boats back to this version.
pub fn is_fallback(facts: &Facts, version: Version) -> bool {
    facts.recall.as_ref().is_some_and(|it| it.falls_back_to(version))
        && facts.fleet.rollout_of(version).is_none()
}

pub fn progress(facts: &Facts) -> Option<String> {
    let as_of = if facts.fleet.may_be_old.is_some() { LAST_KNOWN } else { "" };
    logged_progress(facts).map(|text| format!("{as_of}{text}"))
}

fn logged_progress(facts: &Facts) -> Option<String> {
    let fleet = facts.fleet;
    let Some(Rollout { version, plan, paused, .. }) = facts.rollout() else {
        let trial = fleet.trial.as_ref().filter(|trial| is_complete(fleet, trial.version))?;
        let held = super::held_back::now(fleet, trial.version);
        let labels = fleet.labels_of(trial.version).map(|labels| format!(" ({labels})")).unwrap_or_default();
        return Some(format!(
            "The rollout of version {} is complete, at {}%{labels}.{held}",
            trial.version, trial.percent
        ));
    };
    let mode = match (paused, plan.gate) {
        (true, _) => "is paused",
        _ if fleet.awaits_approval(*version) => "waits for approval",
        (false, true) => "waits for `promote` after each stage",
        (false, false) => "runs by itself",
    };
    let labels = fleet.labels_of(*version).map(|labels| format!("; {labels}")).unwrap_or_default();
    Some(format!("The rollout of version {version} ({}{labels}) {mode}.", words::stages(&plan.stages)))
}

fn is_complete(fleet: &FleetView, version: Version) -> bool {
    let mut actions = fleet.audit.iter().rev().filter(|entry| entry.version == version).map(|it| &it.action);
    let last = actions
        .find(|it| matches!(it, AuditAction::Began(_) | AuditAction::Staged { .. } | AuditAction::Ended(_)));
    let is_complete = fleet.history.endings.get(&version) == Some(&Ending::Complete);
    last.map_or(is_complete, |last| *last == AuditAction::Ended(Ending::Complete))
}

impl<'a> Headline<'a> {
    pub fn new(facts: &Facts, release: &'a ReleaseStatus) -> Self {
        let (fleet, version) = (facts.fleet, release.version);
        let reports = fleet.boats.iter().filter_map(|boat| boat.report.as_ref());
        let most_run_it =
            2 * reports.filter(|it| it.state.running == Some(version)).count() > fleet.boats.len();
        let title = match version {
            _ if facts.is_no_model(Some(version)) => "No model".into(),
            _ if most_run_it && is_fallback(facts, version) => format!("Back on version {version}"),
            _ => format!("Version {version}"),
        };
        let mut percents = fleet.rollout_of(version).map(|it| it.plan.stages.clone()).unwrap_or_default();
        percents.push(release.staged_percent);
        percents.retain(|&percent| percent > 0.0 && version != Version::FACTORY);
        percents.sort_by(f64::total_cmp);
        percents.dedup();
        let (tone, word, detail) = match standing(facts, release) {
            (tone, word, _) if tone != Tone::Trouble && fleet.may_be_old.is_some() => {
                (Tone::Warning, "May be old", format!("{LAST_KNOWN}{word}."))
            }
            standing => standing,
        };
        Self {
            version,
            title,
            description: &release.description,
            tone,
            word,
            detail,
            stages: percents.into_iter().map(|percent| Stage::new(facts, release, percent)).collect(),
        }
    }
}

fn standing(facts: &Facts, release: &ReleaseStatus) -> (Tone, &'static str, String) {
    let (fleet, version) = (facts.fleet, release.version);
    let (rollout, judgement) = (fleet.rollout_of(version), facts.judgement_of(version));
    let verdict = judgement.map(|it| words::sentence(&it.summary)).unwrap_or_default();
    let publish = format!("No boat runs it until: driftnet rollout {version}{}", fleet.track.flag());
    let first = format!("To release a newer one: driftnet publish{}", fleet.track.flag());
    let no_model = "This track has no factory model, so a boat that has no other version stops its detector.";
    let waits = release.staged_percent < 100.0 && rollout.is_none_or(|rollout| rollout.plan.gate);
    let is_blocked = fleet.awaits_approval(version);
    let is_replaced = rollout.is_none()
        && release.staged_percent < 100.0
        && fleet.history.endings.get(&version) == Some(&Ending::Superseded);
    let replaced = format!(
        "Another version's rollout took its place. To go on: driftnet {} {version}{}",
        if fleet.needs_two_people { "approve" } else { "rollout" },
        fleet.track.flag()
    );
    let (tone, word, detail) = match judgement.map(|it| it.state) {
        _ if facts.is_no_model(Some(version)) => (Tone::Warning, "Detectors stopped", no_model),
        _ if version == Version::FACTORY => (Tone::Newest, "Factory model", &*first),
        Some(State::Sick) => (Tone::Trouble, "Sick", &*verdict),
        Some(State::NeedsOperator) => (Tone::Trouble, "Needs you", &*verdict),
        _ if rollout.is_some_and(|rollout| rollout.paused) => {
            (Tone::Warning, "Paused", "No stage is signed, but a sick version is still rolled back.")
        }
        Some(State::InDoubt) => (Tone::Warning, "In doubt", &*verdict),
        _ if is_complete(fleet, version) => (Tone::Newest, "Complete", "Shore keeps watching it."),
        Some(_) if is_replaced => (Tone::Warning, "Rollout ended", &*replaced),
        Some(State::Soaking) => soaking(fleet, version),
        Some(State::Healthy) if is_blocked => (Tone::Newest, "Healthy", "The next stage waits for approval."),
        Some(State::Healthy) if waits => (Tone::Newest, "Healthy", "The next stage waits for you."),
        Some(State::Healthy) => (Tone::Newest, "Healthy", "Shore keeps watching it."),
        None if is_blocked => {
            (Tone::Warning, "Awaits approval", "No stage is signed until a second person approves it.")
        }
        None if rollout.is_some() => {
            (Tone::Holding, "Starting", "Shore is about to weigh the first reports.")
        }
        None if release.staged_percent == 0.0 => (Tone::Holding, "Published", &*publish),
        None => (Tone::Holding, "Staged", "This shore has no verdict on it."),
    };
    (tone, word, detail.into())
}

/// Nothing soaks until a staged boat runs the release.
fn soaking(fleet: &FleetView, version: Version) -> (Tone, &'static str, &'static str) {
    let staged =
        || fleet.boats.iter().filter(|it| it.staged).filter_map(|it| Some(it.report.as_ref()?.state));
    let holders =
        Vec::from_iter(staged().filter(|state| state.newest == version && state.held_percent == 100));
    if staged().any(|state| state.running == Some(version)) {
        (Tone::Holding, "Soaking", "No verdict until this stage's boats have reported a whole soak.")
    } else if !holders.is_empty() && holders.iter().all(|state| state.waiting == Some(Waiting::Held)) {
        (Tone::Holding, "Waiting", "Each staged boat that holds it is on hold, or waits for a safe moment.")
    } else if !holders.is_empty() {
        (Tone::Holding, "Installing", "The first staged boats hold it, and none runs it yet.")
    } else if fleet.air_order.as_ref().is_some_and(|it| it.allowance == Allowance::Paused) {
        (Tone::Warning, "Deliveries paused", "No staged boat has said that it holds it.")
    } else {
        (Tone::Holding, "Delivering", "No staged boat has said that it holds it.")
    }
}

impl Stage {
    fn new(facts: &Facts, release: &ReleaseStatus, percent: f64) -> Self {
        let trial = facts.fleet.trial_of(release.version).zip(facts.judgement.as_ref());
        let audience = || facts.fleet.audience(release.version);
        let size = cohort_size(audience().count(), percent);
        let reports = audience().filter_map(|boat| boat.report.as_ref());
        let running = reports.filter(|it| it.state.running == Some(release.version)).count();
        // A stage that shore has passed or found healthy may still have boats that wait, or are away.
        let passed = |word: &str| match running >= size {
            true => (1.0, Tone::Newest, word.into()),
            false => {
                (running as f64 / size as f64, Tone::Holding, format!("{running} of {size} known to run it"))
            }
        };
        let (done, tone, text) = match trial {
            _ if percent > release.staged_percent => (0.0, Tone::Older, "Not signed".into()),
            _ if percent < release.staged_percent || is_complete(facts.fleet, release.version) => {
                passed("Done")
            }
            None => (0.0, Tone::Holding, "Signed".into()),
            Some((_, judgement)) if judgement.state == State::Healthy => passed("Healthy"),
            Some((trial, judgement)) => {
                let ((soaked, all), soak) = (judgement.soaked, words::span(trial.watch.soak_s.into()));
                (
                    soaked as f64 / all.max(1) as f64,
                    Tone::Holding,
                    format!("{soaked} of {all} soaked for {soak}"),
                )
            }
        };
        Self { percent, boats: words::boats(size), done, tone, text }
    }
}
