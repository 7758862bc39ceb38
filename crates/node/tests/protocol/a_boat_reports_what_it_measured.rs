//! What one boat measures, keeps across its restarts and tells shore, and when it switches.

use std::time::Duration;

use driftnet_node::wire::*;
use driftnet_release::{
    TrackName,
    verdict::{Clock, Lots, Plan, Runs},
    *,
};
use driftnet_store::{Checkpoint, Lane};

use crate::bench::{Bench, FLEET, fleet::Published, publish};

const EVERY: Duration = Duration::from_secs(10);
const SIGNED_AT: Clock = Clock(1000);

/// A boat beside shore, whose detector scores by the version that it runs.
struct Boat {
    bench: Bench,
    second: Published,
    /// On version 1 and on version 2. NaN stands for output that cannot be read.
    scores: [f64; 2],
    reports: Vec<(Priority, Report)>,
    /// The seconds that it has spent on version 2.
    on_second: u32,
}

impl Boat {
    /// The boat has scored version 1 for five minutes, and holds version 2.
    fn new(scores: [f64; 2]) -> Self {
        let (bench, second) = (Bench::new().restart_sampling(EVERY), publish(2, &FLEET.factory));
        let mut boat = Self { bench, second, scores, reports: Vec::new(), on_second: 0 };
        boat.bench.hear(&boat.second.records[0]);
        boat.pass(300);
        boat.bench.hear_part(&boat.second, Part::Delta);
        boat
    }

    fn stage(&mut self, edit: impl FnOnce(&mut Stage)) {
        let mut stage = Stage::for_all(self.second.release.id(), Version(2), Epoch::FIRST);
        stage.plan.signed_at = SIGNED_AT;
        edit(&mut stage);
        self.bench.hear(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    }

    fn running(&self) -> Option<u32> {
        self.bench.node.status().running.map(|version| version.0)
    }

    fn pass(&mut self, seconds: u32) {
        for _ in 0..seconds {
            let hello = Message::Hello(self.bench.node.ledger().digest());
            let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: 0 });
            self.bench.receive(BoatId::SHORE, Body::Messages(vec![hello, advert]));
            self.bench.pass(1);
            self.on_second += u32::from(self.running() == Some(2));
            let is_on_second = self.bench.holds(driftnet_store::CURRENT, &self.second);
            let score = Some(("score", self.scores[usize::from(is_on_second)])).filter(|it| !it.1.is_nan());
            self.bench.node.handle_sample(self.bench.now, TrackName::DEFAULT, score.as_slice());
            for message in self.bench.take_said() {
                let Message::Reports(Batch { number, envelopes, .. }) = message else { continue };
                let taken =
                    Message::Taken { from: BoatId(1), number, count: envelopes.len() as u8, rest_ms: 0 };
                self.bench.receive(BoatId::SHORE, Body::Messages(vec![taken]));
                let read = |it: &Envelope| (it.priority, Report::claimed(&it.report).unwrap());
                self.reports.extend(envelopes.iter().map(read));
            }
        }
    }

    fn crash(mut self) -> Self {
        self.bench = self.bench.restart_sampling(EVERY);
        self
    }

    fn restart_in_good_order(mut self) -> Self {
        self.bench.node.end(self.bench.now);
        self.bench.wait(0.0);
        assert!(!self.bench.node.may_end());
        self.bench.work(&Lane::ALL);
        assert!(self.bench.node.may_end());
        self.crash()
    }

    fn report(&self) -> &Report {
        &self.reports.last().expect("it has reported").1
    }

    fn baseline(&self) -> Option<Score> {
        self.report().health.measurements.baseline("score", SIGNED_AT).map(Score::new)
    }
}

fn licensed(stage: &mut Stage) {
    stage.plan.step_back = true;
}

#[test]
fn the_score_from_before_a_switch_and_the_time_since_outlast_restarts() {
    let mut boat = Boat::new([0.9, 0.5]);
    boat.stage(|_| {});
    for _ in 0..4 {
        boat.pass(100);
        boat = boat.crash();
    }
    boat.pass(90);
    let Report { health, .. } = boat.report();
    assert_eq!((boat.baseline(), health.score), (Some(Score::new(0.9)), Some(Score::new(0.5))));
    assert!(health.is_low && health.watched_s >= 300, "{health:?}");
}

#[test]
fn a_damaged_file_of_measurements_only_costs_the_baseline() {
    let mut boat = Boat::new([0.9, 0.5]);
    boat.stage(|_| {});
    boat.pass(100);
    let (path, whole) =
        (boat.bench.path("measurements"), std::fs::read(boat.bench.path("measurements")).unwrap());
    for at in [0, 10, whole.len() - 9] {
        let mut damaged = whole.clone();
        damaged[at] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        boat = boat.crash();
        boat.pass(120);
        assert_eq!(boat.running(), Some(2));
        assert_ne!(boat.baseline(), Some(Score::new(0.9)));
    }
}

#[test]
fn a_checkpoint_of_the_first_release_becomes_the_baseline() {
    let mut boat = Boat::new([0.9, 0.5]);
    boat.stage(|_| {});
    boat.pass(60);
    let checkpoint = Checkpoint::new(310, Score::new(0.8), 30);
    boat.bench = boat.bench.upgrade_sampling(EVERY, &boat.second.release, checkpoint);
    boat.pass(90);
    assert_eq!(boat.baseline(), Some(Score::new(0.8)));
    assert!(boat.report().health.is_low && boat.report().health.watched_s > 310);
}

#[test]
fn a_baseline_that_was_measured_on_a_rolled_back_version_is_dropped_for_good() {
    let mut boat = Boat::new([0.55, 0.54]);
    boat.stage(|stage| stage.plan.signed_at = Clock(1));
    boat.pass(300);
    let third = publish(3, &boat.second);
    boat.bench.hear(&third.records[0]);
    boat.stage(|stage| (stage.release, stage.version) = (third.release.id(), Version(3)));
    boat.pass(100);
    assert_eq!(boat.baseline(), Some(Score::new(0.54)));
    boat.bench.hear(&FLEET.rollback(&boat.second.release));
    for _ in 0..2 {
        boat.pass(100);
        assert_eq!(boat.running(), Some(1));
        assert!(boat.baseline().is_none_or(|it| it >= Score::new(0.55)), "{:?}", boat.baseline());
        boat = boat.crash();
    }
}

#[test]
fn crashes_raise_an_alarm_and_orderly_restarts_do_not() {
    for is_orderly in [true, false] {
        let mut boat = Boat::new([0.9, 0.9]);
        boat.stage(|_| {});
        for _ in 0..4 {
            boat.pass(40);
            boat = if is_orderly { boat.restart_in_good_order() } else { boat.crash() };
        }
        boat.pass(40);
        assert_eq!(boat.reports.iter().any(|(priority, _)| *priority == Priority::Alarm), !is_orderly);
    }
}

#[test]
fn unreadable_output_counts_against_a_version_only_if_it_was_readable_before() {
    for (before, is_blamed) in [(f64::NAN, false), (0.9, true)] {
        let mut boat = Boat::new([before, f64::NAN]);
        boat.pass(5);
        boat = boat.crash();
        boat.pass(30);
        boat.stage(licensed);
        boat.pass(900);
        let alarms = boat.reports.iter().filter(|(_, report)| report.accused() == Some(Version(2)));
        assert_eq!(alarms.count() > 0, is_blamed);
        assert!(is_blamed || boat.bench.holds(driftnet_store::CURRENT, &boat.second));
    }
}

#[test]
fn three_hundred_canaries_keep_their_priority_and_a_quarter_of_the_fleet_has_none() {
    for (percent, is_urgent) in [(3.0, true), (25.0, false)] {
        let mut boat = Boat::new([0.9, 0.9]);
        // Until a staged boat has named a list of shore's, its reports are urgent in a stage of any size.
        let list = MissingList { stamp: Stamp { number: 1, shore_boot: 1 }, ..MissingList::default() };
        let list = Message::MissingList(list.sign(&FLEET.rollout_key, &FLEET.trust));
        boat.bench.receive(BoatId::SHORE, Body::Messages(vec![list]));
        boat.stage(|stage| (stage.percent, stage.boats) = (percent, Some(BitSet::full(301))));
        boat.pass(300);
        boat.reports.clear();
        boat.pass(1200);
        assert!(!boat.reports.is_empty());
        assert!(
            boat.reports.iter().all(|(priority, _)| (*priority == Priority::Urgent) == is_urgent),
            "{percent}"
        );
    }
}

/// The urgent repeats end by 1,200 s, and the next report comes within 800 s of them.
#[test]
fn a_boat_that_hears_no_list_does_not_stay_urgent_unless_it_is_a_canary() {
    for (percent, is_urgent) in [(3.0, true), (25.0, false)] {
        let mut boat = Boat::new([0.9, 0.9]);
        boat.stage(|stage| (stage.percent, stage.boats) = (percent, Some(BitSet::full(301))));
        boat.pass(2000);
        assert_eq!(boat.reports.last().unwrap().0 == Priority::Urgent, is_urgent, "{percent}");
    }
}

#[test]
fn a_boat_on_hold_says_so_before_any_stage_includes_it() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.pass(30);
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(60)).unwrap();
    boat.pass(30);
    assert_eq!(boat.report().runs(Version(2)), Runs::Held);
    boat.pass(60);
    assert_eq!(boat.report().runs(Version(2)), Runs::Older);
}

#[test]
fn a_boat_waits_for_its_turn_and_restarts_do_not_starve_it() {
    let lots = Lots { turns: vec![BitSet::default(), BitSet::from_iter([1])], ..Lots::default() };
    let mut boat = Boat::new([0.9, 0.9]);
    boat.stage(|stage| stage.plan = Plan { lots, ..stage.plan.clone() });
    // Two turns take four minutes.
    for _ in 0..4 {
        boat.pass(50);
        assert_eq!((boat.running(), boat.report().state.waiting), (Some(1), Some(Waiting::Turn)));
        boat = boat.crash();
    }
    for _ in 0..3 {
        boat.pass(50);
        boat = boat.crash();
    }
    boat.pass(50);
    assert_eq!(boat.running(), Some(2));
}

#[test]
fn a_boat_that_is_held_back_switches_only_on_a_later_stage() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.stage(|stage| (stage.plan.lots.held, stage.hold_back_s) = (BitSet::from_iter([1]), 60));
    boat.pass(1000);
    assert_eq!((boat.on_second, boat.report().state.waiting), (0, Some(Waiting::HeldBack)));
    boat.stage(|stage| stage.plan.signed_at = Clock(2000));
    boat.pass(30);
    assert_eq!(boat.running(), Some(2));
}

#[test]
fn without_the_licence_a_boat_never_steps_back() {
    let mut boat = Boat::new([0.9, 0.1]);
    boat.stage(|_| {});
    boat.pass(1500);
    assert!(boat.on_second > 1490 && boat.report().health.stepped_back.is_none());
}

fn stepped_back() -> Boat {
    let mut boat = Boat::new([0.9, 0.5]);
    boat.stage(licensed);
    boat.pass(3000);
    assert_eq!((boat.running(), boat.report().runs(Version(2))), (Some(1), Runs::Rejected));
    assert!(boat.reports.iter().any(|(_, report)| report.runs(Version(2)) == Runs::Testing));
    assert!(boat.on_second < 600, "{}", boat.on_second);
    boat.on_second = 0;
    boat
}

#[test]
fn a_boat_that_has_stepped_back_stays_back_across_restarts() {
    let mut boat = stepped_back().crash();
    assert_eq!(boat.bench.recover().unwrap(), Version(1));
    boat.pass(1000);
    assert_eq!((boat.on_second, boat.report().state.waiting), (0, Some(Waiting::SteppedBack)));
    assert_eq!(boat.report().accused(), Some(Version(2)));
}

#[test]
fn a_retry_or_a_stage_without_the_licence_brings_it_forward_and_a_wider_licence_does_not() {
    let retry: fn(&mut Stage) = |stage| (stage.retry, stage.plan.step_back) = (1, true);
    let no_licence: fn(&mut Stage) = |stage| stage.plan.signed_at = Clock(2000);
    let licence: fn(&mut Stage) = |stage| (stage.plan.signed_at, stage.plan.step_back) = (Clock(2000), true);
    for (order, version) in [(retry, 2), (no_licence, 2), (licence, 1)] {
        let mut boat = stepped_back();
        boat.stage(order);
        boat.pass(60);
        assert_eq!(boat.running(), Some(version));
    }
}

#[test]
fn a_hold_puts_off_stepping_back() {
    let mut boat = Boat::new([0.9, 0.5]);
    boat.stage(licensed);
    boat.pass(20);
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(500)).unwrap();
    boat.pass(490);
    assert!(boat.on_second > 500);
    boat.pass(40);
    assert_eq!(boat.running(), Some(1));
}

#[test]
fn the_time_on_a_fallback_outlasts_a_newer_version_and_a_restart() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.stage(|_| {});
    boat.pass(100);
    let mut boat = boat.crash();
    boat.pass(60);
    assert_eq!(boat.running(), Some(2));
    boat.bench.hear(&FLEET.rollback(&boat.second.release));
    boat.pass(60);
    assert!(boat.running() == Some(1) && boat.report().health.watched_s >= 290, "{:?}", boat.report());
}

#[test]
fn a_boat_that_keeps_restarting_before_it_can_measure_still_takes_the_release() {
    let mut boat = Boat::new([f64::NAN, 0.9]);
    boat.pass(20);
    boat = boat.crash();
    boat.stage(|_| {});
    for start in 0..8 {
        boat.pass(100);
        assert!(start > 1 || boat.on_second == 0, "it did not wait for a baseline, in start {start}");
        boat = boat.restart_in_good_order();
    }
    assert!(boat.on_second > 0);
}

/// A stray or replayed frame can come from a boat that was never in range.
#[test]
fn a_boat_misses_only_a_mate_that_it_has_heard_for_a_while() {
    let misses_it = |hellos: u32| {
        let (mut boat, mate) = (Boat::new([0.9, 0.9]), BoatId(777));
        for _ in 0..hellos {
            let hello = Message::Hello(boat.bench.node.ledger().digest());
            boat.bench.receive(mate, Body::Messages(vec![hello]));
            boat.pass(5);
        }
        boat.stage(|stage| (stage.percent, stage.boats) = (1.0, Some([mate.0].into_iter().collect())));
        boat.pass(900);
        let measurements = &boat.reports.last().unwrap().1.health.measurements;
        format!("{measurements:?}").contains(&format!("lost: [{mate:?}]"))
    };
    assert_eq!([1, 2, 4].map(misses_it), [false, false, true]);
}

#[test]
fn trials_on_another_boat_do_not_crowd_out_the_version_that_this_one_runs() {
    for trials in [7, 8, 16] {
        let mut boat = Boat::new([0.9, 0.9]);
        boat.stage(|_| {});
        boat.pass(400);
        for version in 3..3 + trials {
            let trial = publish(version, &FLEET.factory);
            let mut stage = Stage::for_all(trial.release.id(), Version(version), Epoch::FIRST);
            (stage.percent, stage.boats) = (1.0, Some(BitSet::from_iter([2])));
            stage.plan.signed_at = Clock(SIGNED_AT.0 + version);
            boat.bench.hear(&trial.records[0]);
            boat.bench.hear(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
        }
        boat.scores[1] = 0.4;
        boat.pass(120);
        assert!(boat.report().health.is_low && boat.baseline() == Some(Score::new(0.9)), "{trials} trials");
    }
}

/// Hears the stage, and lets the disk work until the detector is given `check`. Returns what the boat has said by then.
fn until_the_check(boat: &mut Boat) -> Vec<Message> {
    boat.stage(|_| {});
    let mut said = Vec::new();
    while boat.bench.call.is_none() {
        let hello = Message::Hello(boat.bench.node.ledger().digest());
        boat.bench.receive(BoatId::SHORE, Body::Messages(vec![hello]));
        boat.bench.wait(0.1);
        boat.bench.work(&Lane::ALL);
        said.extend(boat.bench.take_said());
    }
    assert_eq!(boat.bench.call.as_ref().map(|call| call.hook), Some(Hook::Check));
    said
}

#[test]
fn a_boat_saves_a_version_and_tells_its_neighbours_before_the_detector_gets_it() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.pass(5);
    assert!(until_the_check(&mut boat).contains(&Message::InHand(Some(Version(2)), Vec::new())));
    boat = boat.crash();
    boat.pass(60);
    assert_eq!(boat.report().health.measurements.crashes_since(SIGNED_AT), Some(1));
}

#[test]
fn a_crash_while_a_hold_keeps_the_boat_from_a_version_is_not_that_versions() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, Duration::from_secs(600)).unwrap();
    boat.stage(|_| {});
    boat.pass(60);
    boat = boat.crash();
    boat.pass(100);
    let crashes = boat.report().health.measurements.crashes_since(SIGNED_AT);
    assert_eq!((boat.running(), crashes), (Some(2), Some(0)));
}

#[test]
fn a_crash_as_the_boat_builds_a_staged_version_is_that_versions() {
    let mut boat = Boat::new([0.9, 0.9]);
    boat.stage(|_| {});
    let all_but_builds = Vec::from_iter(Lane::ALL.into_iter().filter(|&lane| lane != Lane::Builds));
    for _ in 0..3 {
        boat.bench.work(&all_but_builds);
        boat.bench.wait(1.0);
    }
    assert!(!boat.bench.node.has_built(&boat.second.release));
    boat = boat.crash();
    boat.pass(100);
    assert_eq!(boat.report().health.measurements.crashes_since(SIGNED_AT), Some(1));
}
