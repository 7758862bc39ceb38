//! Checks what a shore's history says against what the simulated detectors really ran.
//!
//! - Whatever it says that a boat ran, the boat ran, with that digest.
//! - At any time, what the boat really had is among the answers, or one of them is "unknown".
//! - It leaves out no load from before the last moment that it knows of, unless the boat's disk may have lost the entry.
//!
//! The last two need a shore whose clock was right, and a boat that has no clone.

use std::collections::BTreeMap;

use driftnet_history::{Span, State, Timeline};
use driftnet_release::{TrackName, Version};

use super::{shelves::Shelf, wall_clock::FIRST_READING_S, world::World};
use crate::{
    checker::Violation,
    history::{Happening, Line},
    report::Coverage,
    scenario::Scenario,
    units::MILLISECOND,
};

/// The number under which a breach is listed, after those of the five promises.
const PROMISE: u8 = 6;
/// An entry is on the disk within this long, in milliseconds, unless a revert comes first.
const SAVED_WITHIN: u64 = 30_000;
/// The history is asked about the moments around each event, and at these intervals in between.
const ASKED_EVERY: usize = 5_000;

pub(super) struct Hindsight<'a> {
    world: &'a World,
    /// Each boat's lines, with the true time in milliseconds since 1970.
    lines: BTreeMap<&'a str, Vec<(u64, &'a Line)>>,
    is_shores_clock_right: bool,
    /// When the warm-up begins, when it ends, and when the run does.
    start_ms: u64,
    zero_ms: u64,
    end_ms: u64,
}

impl<'a> Hindsight<'a> {
    pub fn new(scenario: &Scenario, world: &'a World, history: &'a [Line]) -> Self {
        // A clock that keeps no time begins at zero, and is as good as any until shore restarts.
        let start_ms = if world.shore_keeps_time { FIRST_READING_S * 1000 } else { 0 };
        let zero_ms = start_ms + scenario.warm_up.0 / MILLISECOND;
        let unix_ms = |line: &Line| zero_ms.saturating_add_signed((line.t * 1000.0).floor() as i64);
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        history.iter().for_each(|line| lines.entry(&*line.boat).or_default().push((unix_ms(line), line)));
        let of_shores = world.chart.shores().filter_map(|shore| lines.get(world.chart.name(shore)));
        let sets_the_clock = |event: &Happening| {
            matches!(event, Happening::Skew { .. }) || event.stops() && !world.shore_keeps_time
        };
        let is_shores_clock_right = !of_shores.flatten().any(|(_, line)| sets_the_clock(&line.event));
        let end_ms = history.last().map_or(zero_ms, unix_ms);
        Self { world, lines, is_shores_clock_right, start_ms, zero_ms, end_ms }
    }

    pub fn check(&self, shelf: &Shelf) -> (Vec<Violation>, Coverage) {
        let (mut violations, mut coverage) = (Vec::new(), Coverage::default());
        for (station, &track) in
            self.world.chart.boats().flat_map(|it| self.world.load_times.keys().map(move |of| (it, of)))
        {
            let (boat, id) = (self.world.chart.name(station), self.world.chart.id(station));
            let timeline = Timeline::new(shelf.get(&id).cloned().unwrap_or_default(), track);
            let lines = self.lines.get(boat).map_or(&[][..], Vec::as_slice);
            let case = Case { hindsight: self, track, lines, timeline };
            let breach = case.breach(&mut coverage);
            violations.extend(breach.map(|(at, what)| {
                let t = (at as f64 - self.zero_ms as f64) / 1000.0;
                Violation { promise: PROMISE, boat: boat.into(), track, t, what }
            }));
        }
        (violations, coverage)
    }
}

/// One boat's track.
struct Case<'a> {
    hindsight: &'a Hindsight<'a>,
    track: TrackName,
    lines: &'a [(u64, &'a Line)],
    timeline: Timeline,
}

impl Case<'_> {
    fn breach(&self, coverage: &mut Coverage) -> Option<(u64, String)> {
        if self.lines.iter().any(|(_, line)| matches!(line.event, Happening::Clone { .. })) {
            return None;
        }
        let is_timed = self.hindsight.is_shores_clock_right;
        self.invented()
            .or_else(|| is_timed.then(|| self.wrong_answer().or(self.left_out(coverage))).flatten())
    }

    fn on_track(&self) -> impl DoubleEndedIterator<Item = (u64, &Happening)> {
        self.lines.iter().filter(|(_, line)| line.track == self.track).map(|&(at, line)| (at, &line.event))
    }

    fn invented(&self) -> Option<(u64, String)> {
        self.timeline.spans().iter().find_map(|span| {
            let State::Running { version, digest, .. } = span.state else { return None };
            let hash =
                self.hindsight.world.hashes.get(&digest).cloned().unwrap_or_else(|| digest.to_string());
            let load = Happening::Running { version: version.0, hash };
            let what =
                || format!("is said to have run version {version} with the digest {digest:?}, and never did");
            self.on_track().all(|(_, event)| *event != load).then(|| (self.hindsight.end_ms, what()))
        })
    }

    fn wrong_answer(&self) -> Option<(u64, String)> {
        let changes = Vec::from_iter(self.on_track().filter_map(|(at, event)| match *event {
            Happening::Running { version, .. } => Some((at, Some(Version(version)))),
            Happening::Stopped => Some((at, None)),
            _ => None,
        }));
        let around_events = self.lines.iter().flat_map(|&(at, _)| [at.saturating_sub(1), at + 1]);
        let regular = (self.hindsight.start_ms..self.hindsight.end_ms).step_by(ASKED_EVERY);
        // The lines have whole milliseconds, so within the one of a change either answer is right.
        around_events.chain(regular).filter(|&at| changes.iter().all(|it| it.0 != at)).find_map(|at| {
            let had = changes.iter().rfind(|it| it.0 < at).and_then(|it| it.1);
            let answers = self.timeline.at(at);
            let allows = |span: &&Span| match span.state {
                State::Running { version, .. } => had == Some(version),
                State::Stopped => had.is_none(),
                State::Unsure(ref given, None) => had.is_none_or(|it| given.contains(&it)),
                State::Unsure(_, Some(_)) | State::Unknown(_) => true,
            };
            (!answers.iter().any(allows))
                .then(|| (at, format!("had {had:?}, and shore's history says {answers:?}")))
        })
    }

    fn left_out(&self, coverage: &mut Coverage) -> Option<(u64, String)> {
        use Happening::*;
        let has_disk_faults = self.lines.iter().any(|(_, line)| {
            matches!(
                line.event,
                Wipe { .. } | Restore { .. } | CopyData { .. } | ReadOnly { .. } | FillDisk | FailDisk { .. }
            )
        });
        let mut first = None;
        for (at, event) in self.on_track() {
            let &Activated { version } = event else { continue };
            let is_it = |span: &&Span| {
                matches!(span.state, State::Running { .. }) && span.state.names(Version(version))
            };
            let found = self.timeline.spans().iter().filter(is_it).rfind(|span| span.extent().contains(at));
            coverage.loads += 1;
            coverage.found += usize::from(found.is_some());
            let vagueness_s =
                found.map_or(0.0, |span| (span.began.latest - span.began.earliest) as f64 / 1000.0);
            coverage.vaguest_s = coverage.vaguest_s.max(vagueness_s);
            let mut soon_after = self.lines.iter().filter(|it| (at..at + SAVED_WITHIN).contains(&it.0));
            let is_cut_short = soon_after
                .any(|(_, line)| line.event.stops() || matches!(line.event, Pause | Hostile { .. }));
            if found.is_none() && !has_disk_faults && !is_cut_short && self.timeline.known_until() > Some(at)
            {
                first.get_or_insert((
                    at,
                    format!("loaded version {version}, and shore's history leaves that out"),
                ));
            }
        }
        first
    }
}
