//! Narrows the time of each entry by those of the others. There are only two grounds for that:
//!
//! - Within one start of the boat's computer, the time between two entries is the difference of their uptimes.
//! - A run begins after the end of the one that it follows.

use std::collections::BTreeMap;

use driftnet_release::journal::RunId;

use crate::{Run, When};

/// Returns the runs in the order of the latest that each can have begun.
pub(crate) fn date(mut runs: Vec<Run>) -> Vec<Run> {
    runs.sort_by_key(|run| (run.boot, run.end.uptime_ms));
    let links = links(&runs);
    let boots = |runs: &mut [Run]| runs.chunk_by_mut(|a, b| a.boot == b.boot).for_each(narrow_by_uptime);
    runs.chunk_by_mut(|a, b| a.boot == b.boot).for_each(allow_for_a_set_clock);
    boots(&mut runs);
    for &(earlier, later) in &links {
        let ended = When::from(runs[earlier].end.when.earliest);
        narrow_run(&mut runs[later], ended, |run| run.moments().next().map(|it| it.0));
    }
    for &(earlier, later) in links.iter().rev() {
        let began = When::by(begin(&runs[later]).latest);
        narrow_run(&mut runs[earlier], began, |run| Some(run.end.uptime_ms));
    }
    boots(&mut runs);
    // A later run's bound is often all that an earlier one has, and then the two are level.
    let mut depths = vec![0; runs.len()];
    links.iter().for_each(|&(earlier, later)| depths[later] = depths[earlier] + 1);
    let mut runs = Vec::from_iter(runs.into_iter().zip(depths));
    runs.sort_by_key(|(run, depth)| (begin(run).latest, *depth));
    runs.into_iter().map(|(run, _)| run).collect()
}

fn begin(run: &Run) -> When {
    run.entries.first().map_or(run.end.when, |it| it.when)
}

/// The places of each run and of one that follows it. A run's own link comes before those of its followers. Runs that follow each
/// other in a circle, as only a captured boat's can, have none.
fn links(runs: &[Run]) -> Vec<(usize, usize)> {
    let places: BTreeMap<RunId, usize> = runs.iter().enumerate().map(|(at, run)| (run.id, at)).collect();
    let (mut followers, mut reached) = (vec![Vec::new(); runs.len()], Vec::new());
    for (at, run) in runs.iter().enumerate() {
        match run.follows.and_then(|id| places.get(&id)) {
            Some(&earlier) => followers[earlier].push(at),
            None => reached.push(at),
        }
    }
    let mut links = Vec::new();
    while let Some(earlier) = reached.pop() {
        links.extend(followers[earlier].iter().map(|&later| (earlier, later)));
        reached.append(&mut followers[earlier]);
    }
    links
}

/// Narrows all of a run's times, given that the moment with that uptime lies in `range`.
fn narrow_run(run: &mut Run, range: When, uptime_ms: impl Fn(&mut Run) -> Option<u64>) {
    let Some(known_ms) = uptime_ms(run) else { return };
    run.moments().for_each(|(uptime_ms, when)| when.narrow(range.moved(known_ms, uptime_ms)));
}

/// Takes the runs of one boot, in order.
fn narrow_by_uptime(runs: &mut [Run]) {
    pass_on(runs.iter_mut().flat_map(Run::moments));
    pass_on(runs.iter_mut().flat_map(Run::moments).rev());
}

fn pass_on<'a>(moments: impl Iterator<Item = (u64, &'a mut When)>) {
    moments.reduce(|(known_ms, known), (uptime_ms, when)| {
        when.narrow(known.moved(known_ms, uptime_ms));
        (uptime_ms, when)
    });
}

/// If two times of one boot contradict each other, shore's clock was set between them, and nobody knows which reading was right.
/// So the earlier entry's range grows to cover what shore's latest clock makes of it.
fn allow_for_a_set_clock(runs: &mut [Run]) {
    let mut by_latest_clock: Option<(u64, When)> = None;
    for (uptime_ms, when) in runs.iter_mut().flat_map(Run::moments).rev() {
        let expected = by_latest_clock.map_or(*when, |(known_ms, known)| known.moved(known_ms, uptime_ms));
        let agreed = expected.meet(*when);
        by_latest_clock = Some((uptime_ms, agreed.unwrap_or(expected)));
        *when = agreed.unwrap_or(when.join(expected));
    }
}
