//! Holds a report to the scenario's `[expect]`.

use std::collections::BTreeSet;

use super::{Report, Survivors, first_ran, shown, sick_time::SickTime};
use crate::{
    scenario::{Deadline, Expect, Exposure, Version},
    units::{Span, seconds},
};

/// One line for each expectation about this track's boats that is not met, starting with its key.
pub(super) fn unmet_on_track(
    expect: &Expect,
    report: &Report,
    up: &Survivors,
    is_on_track: impl Fn(Version) -> bool,
) -> Vec<String> {
    let mut unmet = Vec::new();
    for &version in expect.running.iter().filter(|&&it| is_on_track(it)) {
        let running = report.running.get(&version).copied().unwrap_or(0);
        if running < up.len() {
            unmet.push(format!("running: {running} of {} boats end on version {version}", up.len()));
        }
    }
    if let Some(Exposure { version, boats }) = expect.ever_ran_at_most.filter(|it| is_on_track(it.version)) {
        let ran = up.values().filter_map(|log| first_ran(log, version)).count();
        if ran > boats {
            unmet.push(format!("ever_ran_at_most: {ran} boats ran version {version}, over {boats}"));
        }
    }
    unmet
}

/// One line for each other expectation that is not met.
pub(super) fn unmet(expect: &Expect, report: &Report) -> Vec<String> {
    let mut unmet = Vec::new();
    if let Some(expected) = &expect.rolled_back {
        let actual: BTreeSet<_> = report.rollbacks.iter().map(|rollback| rollback.version).collect();
        if actual != expected.iter().copied().collect() {
            unmet.push(format!("rolled_back: {:?}, not {expected:?}", Vec::from_iter(actual)));
        }
    }
    unmet.extend(missed_deadlines(expect, report));
    unmet.extend(excesses(expect, report));
    unmet.extend(other_traffic_delayed(expect, report));
    unmet
}

pub(super) fn sick_for_too_long(expect: &Expect, longest: Option<SickTime>) -> Option<String> {
    let (limit, SickTime { boat, version, seconds: took }) = expect.sick_for_at_most.zip(longest)?;
    (took > seconds(limit.0)).then(|| {
        format!("sick_for_at_most: {boat} was sick on version {version} for {took:.1} s, against {limit}")
    })
}

fn missed_deadlines(expect: &Expect, report: &Report) -> impl Iterator<Item = String> {
    let mut deadlines: Vec<(&str, Option<f64>, Span)> = Vec::new();
    if let Some(Deadline { version, time }) = expect.delivered_within {
        deadlines.push(("delivered_within", report.release(version).and_then(|r| r.last_s), time));
    }
    if let Some(Deadline { version, time }) = expect.running_within {
        deadlines.push(("running_within", report.release(version).and_then(|r| r.last_running_s), time));
    }
    if let Some(Deadline { version, time }) = expect.rollout_within {
        deadlines.push(("rollout_within", report.release(version).and_then(|r| r.rollout_s), time));
    }
    if let Some(time) = expect.rollback_heard_within {
        deadlines.extend(report.rollbacks.iter().map(|r| ("rollback_heard_within", r.last_heard_s, time)));
    }
    if let Some(time) = expect.settled_within {
        deadlines.push(("settled_within", report.settled_s, time));
    }
    let missed =
        deadlines.into_iter().filter(|(_, took, limit)| took.is_none_or(|took| took > seconds(limit.0)));
    missed.map(|(key, took, limit)| format!("{key}: {}, against {limit}", shown(took)))
}

fn other_traffic_delayed(expect: &Expect, report: &Report) -> Option<String> {
    let (limit, waited) = (expect.other_traffic_delay_at_most?, report.other_traffic.as_ref()?.delay_s);
    (waited > seconds(limit.0))
        .then(|| format!("other_traffic_delay_at_most: {:.1} ms, against {limit}", waited * 1e3))
}

fn excesses(expect: &Expect, report: &Report) -> impl Iterator<Item = String> {
    let (loss, worst_loss) =
        report.other_traffic.as_ref().map_or((0.0, 0.0), |it| (it.loss, it.worst_loss.unwrap_or(0.0)));
    let limits = [
        ("copies_per_link", report.air.copies_per_link, expect.copies_per_link),
        ("busiest_link", report.air.busiest_link, expect.busiest_link),
        ("copies_sent_per_boat", report.air.copies_sent_per_boat, expect.copies_sent_per_boat),
        ("other_traffic_loss_at_most", loss, expect.other_traffic_loss_at_most.map(|it| it.0)),
        (
            "other_traffic_worst_loss_at_most",
            worst_loss,
            expect.other_traffic_worst_loss_at_most.map(|it| it.0),
        ),
    ];
    limits.into_iter().filter_map(|(key, figure, limit)| {
        limit.filter(|&limit| figure > limit).map(|limit| format!("{key}: {figure:.3}, over {limit}"))
    })
}
