//! Takes out of the reports what belongs to another release than the one that is judged.

use crate::{Boat, Measurements, case::Scene, constants::WITNESSES, measurements::Tag, odds::median};

/// The measurements to judge some boats by, each with its boat's index in the case. Of two for a boat, the later counts.
pub fn rebased(scene: &Scene) -> Vec<(usize, Measurements)> {
    let boats = scene.case.boats.iter().enumerate();
    let uncrashed = boats.filter_map(|(at, boat)| Some((at, without_newer_crashes(scene, boat)?)));
    with_comparable_baselines(scene).into_iter().chain(uncrashed).collect()
}

/// A boat that a newer release crashes as it loads comes back on this one each time. So crashes that began only when
/// the newer release staged the boat are that one's, once the boat has it. Faults from before clear the newer release,
/// and so stay with this one.
fn without_newer_crashes(scene: &Scene, boat: &Boat) -> Option<Measurements> {
    let heard = boat.measurements.filter(|it| it.stages.iter().any(|it| it.crashes > 0))?;
    let newer = scene.case.newer.iter().chain(scene.case.newer_rolled_back).filter(|it| it.includes(boat.id));
    let since = newer.filter_map(|it| heard.since(Tag::of_stage(it.plan.signed_at)));
    let since = since.filter(|it| !it.had_faults).map(|it| it.crashes).max()?;
    (since > 0 && !scene.case.still_fetching.contains(&boat.id)).then(|| {
        let mut heard = Measurements { faults: 0, ..heard.clone() };
        heard.stages.iter_mut().for_each(|it| it.crashes = it.crashes.saturating_sub(since));
        heard
    })
}

/// A boat that skips a release would blame the next for what both changed. One that keeps its baseline from before a
/// release in doubt took it in other weather. So such a boat has fallen only if it is worse than its own baseline, and
/// also than the baselines of the other boats.
fn with_comparable_baselines(scene: &Scene) -> Vec<(usize, Measurements)> {
    let mut rebased = Vec::new();
    let heard =
        || scene.case.boats.iter().enumerate().filter_map(|(at, it)| Some((at, it.id, it.measurements?)));
    for stage in &scene.stages {
        let tag = Tag::of_stage(stage.plan.signed_at);
        let is_odd = |boat: &Measurements| boat.since(tag).is_some_and(|it| it.is_of_another_version());
        let is_added = |id| scene.staging(id).is_some_and(|it| std::ptr::eq(it.plan, stage.plan));
        // A boat on version 0.2.0 does not say that it has skipped a release.
        let odd = heard()
            .filter(|&(_, id, boat)| (is_odd(boat) || scene.case.held_before.contains(&id)) && is_added(id));
        let mut odd: Vec<_> = odd.map(|(at, _, boat)| (at, boat.clone())).collect();
        let rest = || scene.boats().filter_map(|it| it.measurements).filter(|it| !is_odd(it));
        if odd.is_empty() {
            continue;
        }
        let minutes_late = median(rest().filter_map(|it| Some(it.since(tag)?.minutes_late.into()))) as u8;
        for metric in &scene.plan.metrics {
            let name = Tag::of_metric(&metric.name);
            let usual_among = |counts: fn(&&Measurements) -> bool| {
                let baselines: Vec<_> = rest().filter(counts).filter_map(|it| it.before(name, tag)).collect();
                (baselines.len() >= WITNESSES).then(|| median(baselines))
            };
            // Boats that have fallen may run the sick release themselves. They show the weather only if all have.
            let usual = usual_among(|it| it.fell_at_s.is_none()).or_else(|| usual_among(|_| true));
            for (_, boat) in &mut odd {
                if let Some((own, usual)) = boat.before(name, tag).zip(usual) {
                    let worse = if metric.gain(own, usual) < 0.0 { usual } else { own };
                    boat.set_baseline(name, tag, worse, minutes_late);
                }
            }
        }
        rebased.append(&mut odd);
    }
    rebased
}
