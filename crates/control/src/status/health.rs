//! The fleet's health now, by each boat's latest report. What shore saw before a recall belongs to that recall.

use std::collections::BTreeSet;

use driftnet_release::{Score, Version};
use driftnet_shore::TrialView;
use serde::Serialize;

use super::{
    boats::{self, Boat},
    overview::{Facts, Tone},
    words,
};

#[derive(Serialize)]
pub struct Health {
    /// A group for each version that boats run, newest first.
    groups: Vec<Group>,
    /// The evidence for the verdict on the version on trial.
    pub grounds: Option<String>,
    /// Which boats are unhealthy, which the verdict waits for, and which are left out.
    pub lists: Vec<String>,
}

#[derive(Serialize)]
struct Group {
    version: Version,
    title: String,
    tone: Tone,
    /// The medians of the boats' scores, now and before the first stage.
    score: Option<Score>,
    baseline: Option<Score>,
    text: String,
}

impl Health {
    pub fn new(facts: &Facts, boats: &[Boat]) -> Self {
        let list = |title, test: fn(&Boat) -> bool| {
            let names = words::names(boats.iter().filter(|boat| test(boat)).map(|boat| boat.name));
            (!names.is_empty()).then(|| format!("{title}: {names}."))
        };
        let lists = [
            list("Unhealthy", |boat| boat.unhealthy),
            list("Out of contact", |boat| boat.silent),
            list("Waiting for", |boat| boat.awaited),
            list("Stepped back", |boat| {
                boat.view.report.as_ref().is_some_and(|it| it.health.stepped_back.is_some())
            }),
            facts.fleet.trial.as_ref().and_then(|trial| left_out(trial, boats)),
        ];
        Self {
            groups: boats::by_version(boats).iter().rev().map(|(&it, boats)| Group::new(it, boats)).collect(),
            grounds: facts.judgement.as_ref().map(|judgement| judgement.grounds.clone()),
            lists: lists.into_iter().flatten().collect(),
        }
    }
}

/// The boats that the newest stage leaves out on purpose.
fn left_out(trial: &TrialView, boats: &[Boat]) -> Option<String> {
    let (title, ids) = match trial.held_for_s {
        Some(_) if trial.paused => ("Held back until the paused version is resumed".into(), &trial.held_back),
        Some(0) => ("Held back until the version is found healthy".into(), &trial.held_back),
        Some(left_s) => (format!("Held back for {} more", words::span(left_s.into())), &trial.held_back),
        None if trial.percent < 100.0 => ("Excluded until 100%".into(), &trial.excluded),
        None => return None,
    };
    let named = boats.iter().filter(|boat| ids.binary_search(&boat.view.id).is_ok());
    let names = words::names(named.map(|boat| boat.name));
    (!names.is_empty()).then(|| format!("{title}: {names}."))
}

impl Group {
    fn new(version: Version, boats: &[&Boat]) -> Self {
        let count = |test: fn(&Boat) -> bool| boats.iter().filter(|boat| test(boat)).count();
        let (unhealthy, silent) = (count(|boat| boat.unhealthy), count(|boat| boat.silent));
        let others = Vec::from_iter(boats.iter().filter_map(|boat| boat.harmed_by_another()));
        let culprits = words::names(BTreeSet::from_iter(&others).iter().map(ToString::to_string));
        let cause = match others.len() {
            0 => String::new(),
            all if all == unhealthy => format!(" because of version {culprits}"),
            some => format!(" ({some} because of version {culprits})"),
        };
        let away = if silent > 0 { format!(", {silent} out of contact") } else { String::new() };
        let without_model = boats[0].without_model;
        let oldest_s = boats.iter().filter_map(|boat| boat.heard_s_ago).max().unwrap_or(0);
        Self {
            version,
            title: if without_model { "With no model".into() } else { format!("On version {version}") },
            tone: match unhealthy - others.len() {
                0 if without_model || silent == boats.len() => Tone::Warning,
                0 => Tone::Newest,
                _ => Tone::Trouble,
            },
            score: median(boats.iter().filter_map(|boat| boat.score)),
            baseline: median(boats.iter().filter_map(|boat| boat.view.baseline)),
            text: format!(
                "{unhealthy} of {} unhealthy{cause}{away}; oldest report {} old",
                boats.len(),
                words::span(oldest_s)
            ),
        }
    }
}

fn median(scores: impl Iterator<Item = Score>) -> Option<Score> {
    let mut scores: Vec<_> = scores.collect();
    scores.sort_unstable();
    scores.get(scores.len() / 2).copied()
}
