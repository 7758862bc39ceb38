//! Gives each entry the range that its time lies in.
//!
//! Shore measures a time by its own clock, which may have been wrong for a while. So a range that was measured is never narrowed
//! by another, and grows if a later one disputes it. Only an entry that came with no earliest time is placed by the others, on two
//! grounds:
//!
//! - Within one start of the boat's computer, the time between two entries is the difference of their uptimes.
//! - A run begins after the end of the one that it follows.

use std::{collections::BTreeMap, ops::Range};

use driftnet_release::journal::RunId;

use crate::{Run, When};

/// An entry, or the end of a run.
#[derive(Clone, Copy)]
struct Moment {
    uptime_ms: u64,
    when: When,
    /// Whether others may narrow it.
    is_open: bool,
}

/// Returns the runs, oldest first.
pub(crate) fn date(mut runs: Vec<Run>) -> Vec<Run> {
    runs.sort_by_key(|run| (run.boot, run.end.uptime_ms));
    let links = links(&runs);
    let (mut moments, mut places, mut boots) = (Vec::new(), Vec::new(), Vec::new());
    for boot in runs.chunk_by_mut(|a, b| a.boot == b.boot) {
        let start = moments.len();
        for run in boot {
            let first = moments.len();
            let moment = |(uptime_ms, &mut when): (u64, &mut When)| Moment {
                uptime_ms,
                when,
                is_open: when.is_open(),
            };
            moments.extend(run.moments().map(moment));
            places.push(first..moments.len());
        }
        boots.push((start..moments.len(), allow_for_a_set_clock(&mut moments[start..])));
    }
    place_by_uptime(&mut moments, &boots);
    for &(earlier, later) in &links {
        let (ended, first) = (moments[places[earlier].end - 1], moments[places[later].start]);
        place(&mut moments[places[later].clone()], first.uptime_ms, When::from(ended.when.earliest));
    }
    for &(earlier, later) in links.iter().rev() {
        let (ended, first) = (moments[places[earlier].end - 1], moments[places[later].start]);
        place(&mut moments[places[earlier].clone()], ended.uptime_ms, When::by(first.when.latest));
    }
    place_by_uptime(&mut moments, &boots);
    runs.iter_mut().flat_map(Run::moments).zip(&moments).for_each(|((_, when), dated)| *when = dated.when);
    let begun_by = places.iter().map(|it| moments[it.start].when.latest).collect();
    in_order(runs, begun_by, &links)
}

/// Takes the runs in the order of their boots and uptimes. Those and the links order them better than any clock.
fn in_order(runs: Vec<Run>, mut begun_by: Vec<u64>, links: &[(usize, usize)]) -> Vec<Run> {
    let of_one_boot = (1..runs.len()).filter(|&at| runs[at - 1].boot == runs[at].boot).map(|at| (at - 1, at));
    let pairs = Vec::from_iter(links.iter().copied().chain(of_one_boot).chain(links.iter().copied()));
    for &(earlier, later) in pairs.iter().rev() {
        begun_by[earlier] = begun_by[earlier].min(begun_by[later].saturating_sub(1));
    }
    let mut runs = Vec::from_iter(begun_by.into_iter().zip(runs));
    runs.sort_by_key(|&(begun_by, _)| begun_by);
    runs.into_iter().map(|(_, run)| run).collect()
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

/// Narrows the open moments of one boot, given that the moment with that uptime lies in `range`.
fn place(moments: &mut [Moment], uptime_ms: u64, range: When) {
    let open = moments.iter_mut().filter(|it| it.is_open);
    open.for_each(|it| it.when.narrow(range.moved(uptime_ms, it.uptime_ms)));
}

/// Takes the places of each boot's moments, and whether shore's clock was set during it.
fn place_by_uptime(moments: &mut [Moment], boots: &[(Range<usize>, bool)]) {
    for (places, is_disputed) in boots {
        let boot = &mut moments[places.clone()];
        if *is_disputed {
            let booted = boot.iter().filter(|it| !it.is_open).map(|it| it.when.moved(it.uptime_ms, 0));
            booted.reduce(When::join).into_iter().for_each(|by_any_clock| place(boot, 0, by_any_clock));
        } else if boot.iter().any(|it| it.is_open) {
            pass_on(boot.iter_mut());
            pass_on(boot.iter_mut().rev());
        }
    }
}

fn pass_on<'a>(moments: impl Iterator<Item = &'a mut Moment>) {
    moments.reduce(|known, next| {
        place(std::slice::from_mut(next), known.uptime_ms, known.when);
        next
    });
}

/// If two times of one boot contradict each other, shore's clock was set between them, and nobody knows which reading was right.
/// So the earlier range grows to cover what shore's latest clock makes of it. Returns whether any did.
fn allow_for_a_set_clock(boot: &mut [Moment]) -> bool {
    let (mut by_latest_clock, mut is_disputed) = (None::<(u64, When)>, false);
    for moment in boot.iter_mut().rev() {
        let expected =
            by_latest_clock.map_or(moment.when, |(known_ms, it)| it.moved(known_ms, moment.uptime_ms));
        let agreed = expected.meet(moment.when);
        by_latest_clock = Some((moment.uptime_ms, agreed.unwrap_or(expected)));
        if agreed.is_none() {
            (moment.when, moment.is_open, is_disputed) = (moment.when.join(expected), false, true);
        }
    }
    is_disputed
}
