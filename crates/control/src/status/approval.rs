//! What `status` says of the rule of two people, and the words for a plan that is approved.

use driftnet_shore::{FleetView, Plan, Unapproved};
use humantime::format_duration;

use super::words;

pub const RULE_MAY_BE_LOST: &str = "The rule of two people is off, but shore may have lost it, and no boat has said whether \
    it was on. Give `driftnet two-people on` or `off`.";

/// Of the versions that wait, besides that of the rollout under way.
const MOST_SHOWN: usize = 3;

/// Nothing, unless the rule is on or may have been.
pub fn lines(fleet: &FleetView) -> Vec<String> {
    let waits = |it: &Unapproved| format!("Version {} awaits approval. {}", it.version, about(it));
    let rule = fleet.needs_two_people.then(|| "Each version needs a second person's approval.".into());
    let is_shown =
        |&(at, it): &(usize, &Unapproved)| at < MOST_SHOWN || fleet.rollout_of(it.version).is_some();
    let (shown, others): (Vec<_>, Vec<_>) = fleet.unapproved.iter().enumerate().partition(is_shown);
    let others = match others.len() {
        0 => None,
        1 => Some("One older version awaits approval too.".into()),
        count => Some(format!("{count} older versions await approval too.")),
    };
    let doubt = fleet.may_have_lost_two_people.then(|| RULE_MAY_BE_LOST.into());
    rule.into_iter().chain(doubt).chain(shown.into_iter().map(|(_, it)| waits(it))).chain(others).collect()
}

pub fn about(Unapproved { digest, publishers, .. }: &Unapproved) -> String {
    let by = match publishers.is_empty() {
        true => "Shore does not know who published it".into(),
        false => format!("It is from {}", words::shown(&publishers.join(" and "))),
    };
    format!("{by}, and its digest is {digest}.")
}

/// All that makes a plan wide or quick. It may have settings from earlier orders, which the approver must see.
pub fn plan(Plan { stages, watch, gate, picks, hold_back, .. }: &Plan) -> String {
    let boats = |what, names: &[String]| {
        (!names.is_empty()).then(|| format!("{what} {}", words::names(names.iter().map(String::as_str))))
    };
    let watched =
        Vec::from_iter(watch.all_metrics().into_iter().map(|it| format!("{} by {}", it.name, it.drop)));
    let parts = [
        Some(format!("stages of {}", words::stages(stages))),
        Some(format!("a soak of {}", format_duration(watch.soak()))),
        Some(if *gate { "a gate after each" } else { "no gates" }.into()),
        Some(format!("recalled if worse in {}", watched.join(" or "))),
        Some(
            hold_back
                .map_or("no holdback".into(), |it| format!("a holdback of {}", words::span(it.for_s.into()))),
        ),
        (!picks.labels.is_everyone()).then(|| format!("with {}", picks.labels)),
        boats("pinned:", &picks.pin),
        boats("excluded:", &picks.exclude),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join("; ")
}
