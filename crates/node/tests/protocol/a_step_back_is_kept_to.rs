//! A step back agrees with the holds, and only the old version's own fault undoes one.

use std::time::Duration;

use driftnet_node::{Answer, Event, Hook};
use driftnet_release::{Part, Stage, TrackName, Version};

use crate::aboard::{Aboard, obeys};
use crate::bench::FLEET;
use crate::no_replay_renews_a_hold::{hear, list};

const SECOND: Duration = Duration::from_secs(1);

/// A second passes, in which version 2 has this score, and version 1 is well.
fn sail(boat: &mut Aboard, score: f64, detector: impl FnMut(Hook, u32) -> Option<Answer>) {
    boat.pass(1, detector);
    if std::mem::take(&mut boat.bench.wants_a_sample) {
        let score = if boat.has == Some(2) { score } else { 0.9 };
        boat.bench.node.handle_sample(boat.bench.now, TrackName::DEFAULT, &[("score", score)]);
        boat.bench.wait(0.0);
    }
}

/// The boat has just decided to test version 2, or to stay back from it.
fn sickened(has_helped: bool) -> Aboard {
    let mut boat = Aboard::on(1);
    boat.bench = boat.bench.restart_sampling(SECOND);
    let second = boat.version(2);
    let mut stage = Stage::for_all(second.release.id(), Version(2), FLEET.trust.epoch());
    stage.plan.step_back = true;
    boat.bench.hear(&second.records[0]);
    boat.bench.hear(&stage.sign(&FLEET.rollout_key, &FLEET.trust).unwrap());
    (0..200).for_each(|_| sail(&mut boat, 0.9, obeys));
    boat.bench.hear_part(&second, Part::Delta);
    for _ in 0..5000 {
        sail(&mut boat, 0.3, obeys);
        if boat.bench.events.contains(&Event::SteppedBack { version: Version(2), has_helped }) {
            boat.calls.clear();
            return boat;
        }
    }
    panic!("it never stepped back: {:?}", boat.calls)
}

#[test]
fn the_crews_hold_is_refused_until_it_has_ended() {
    let mut boat = sickened(false);
    assert_eq!(boat.says(), Some(2));
    assert_eq!(boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, 3600 * SECOND), Err(Version(1)));
    boat.pass(5, obeys);
    boat.bench.node.hold(boat.bench.now, TrackName::DEFAULT, 3600 * SECOND).unwrap();
    (0..1000).for_each(|_| sail(&mut boat, 0.3, obeys));
    assert_eq!(boat.loads(), [1]);
}

#[test]
fn shores_hold_keeps_the_version_that_it_ended_on() {
    let mut boat = sickened(false);
    hear(&mut boat.bench, &list(1000, Some((1000, 3600))));
    boat.bench.wait(1.0);
    (0..1000).for_each(|_| sail(&mut boat, 0.3, obeys));
    assert_eq!(boat.loads(), [1]);
}

fn rebooted() -> Aboard {
    let boat = sickened(true);
    let mut bench = boat.bench;
    bench.pass(5);
    Aboard { bench: bench.restart_sampling(SECOND), has: None, ..boat }
}

#[test]
fn a_detector_that_is_down_does_not_undo_it() {
    for down_s in [30, 600] {
        let mut boat = rebooted();
        boat.pass(down_s, |hook, _| Some(Answer::of(!hook.loads())));
        boat.pass(300, obeys);
        assert_eq!(boat.has, Some(1), "{down_s} s");
        assert!(down_s > 60 || !boat.loads().contains(&2));
    }
}

#[test]
fn an_old_version_that_no_longer_loads_does() {
    let (mut boat, refuses_first) = (rebooted(), |hook: Hook, it| Some(Answer::of(!hook.loads() || it != 1)));
    boat.pass(300, refuses_first);
    boat.calls.clear();
    boat.pass(600, refuses_first);
    assert_eq!((boat.has, boat.loads()), (Some(2), vec![]));
}

#[test]
fn a_sample_that_was_not_taken_does_not_end_a_test() {
    let mut boat = sickened(false);
    for _ in 0..300 {
        boat.pass(1, obeys);
        if std::mem::take(&mut boat.bench.wants_a_sample) {
            boat.bench.node.handle_no_sample(boat.bench.now, TrackName::DEFAULT);
        }
    }
    assert_eq!(boat.loads(), [1]);
}
