//! Takes out of the reports what belongs to another release than the one that is judged.

use std::collections::BTreeMap;

use crate::{
    Boat, Measurements, Runs, Stage, case::Scene, constants::WITNESSES, measurements::Tag, odds::median,
};

/// The measurements to judge some boats by, each with its boat's index in the case.
pub fn rebased(scene: &Scene) -> Vec<(usize, Measurements)> {
    let mut rebased = BTreeMap::from_iter(with_comparable_baselines(scene));
    for (at, boat) in scene.case.boats.iter().enumerate() {
        if let Some(heard) = boat.measurements.filter(|it| it.stages.iter().any(|it| it.crashes > 0)) {
            let heard = rebased.entry(at).or_insert_with(|| heard.clone());
            without_older_crashes(scene, boat, heard);
            without_newer_crashes(scene, boat, heard);
        }
    }
    rebased.into_iter().collect()
}

/// A boat that a newer release crashes as it loads comes back on this one each time. So crashes as it tried the newer release
/// are that one's. Faults from before clear the newer release, and so stay with this one.
fn without_newer_crashes(scene: &Scene, boat: &Boat, heard: &mut Measurements) {
    let is_staying = scene.case.staying.contains(&boat.id);
    let as_it_tried = |stage: &Stage| {
        let signed_at = stage.plan.signed_at;
        let all = heard.since(Tag::of_stage(signed_at)).filter(|it| !it.had_faults)?.crashes;
        // A boat on version 0.4.0 counts from the stage, and in a second baseline from the start of a wait.
        let while_kept = heard.since(Tag::of_put_off(signed_at)).map_or(all, |it| it.crashes);
        Some(if is_staying { all.saturating_sub(while_kept) } else { all })
    };
    let newer = scene.case.newer.iter().chain(scene.case.newer_rolled_back);
    let Some(count) = newer.filter(|it| it.includes(boat.id)).filter_map(as_it_tried).max() else { return };
    heard.forget_faults(count.into());
    heard.stages.iter_mut().for_each(|it| it.crashes = it.crashes.saturating_sub(count));
}

/// A boat on version 0.4.0 counts its crashes from the stage, but begins again at a switch that was put off.
fn without_older_crashes(scene: &Scene, boat: &Boat, heard: &mut Measurements) -> Option<()> {
    let signed_at = scene.staging(boat.id).filter(|_| boat.runs == Runs::This)?.plan.signed_at;
    let since_the_switch = heard.since(Tag::of_put_off(signed_at))?.crashes;
    heard.stages.iter_mut().find(|it| it.stage == Tag::of_stage(signed_at))?.crashes = since_the_switch;
    Some(())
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
