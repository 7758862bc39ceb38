//! The hull that gives up a cloned name keeps its model, and the hull that keeps the name cannot clear it of a rollback.

use driftnet_release::*;
use driftnet_shore::{Alert, Order};

use crate::shore_alone::{fleet::*, *};

/// The track is for boats 1 to 8. Two hulls run as boat 7.
const LABELLED: u16 = 8;
const CLONED: u16 = 7;
const RECRUIT: u16 = BOATS + 1;

struct Sonar {
    shore: ShoreAlone,
    track: TrackName,
}

impl Sonar {
    fn new() -> Self {
        let (label, track): (Label, _) = ("gpu".parse().unwrap(), "sonar".parse().unwrap());
        let boats = Selection { only: [label.clone()].into(), ..Selection::default() };
        let founding =
            Founding { track, boats, key: None, factory: FLEET.factory.release.model, delta: None };
        let mut sonar = Self { shore: ShoreAlone::new(), track };
        for subject in [Subject::Label { label, boats: (1..=LABELLED).collect() }, Subject::Track(founding)] {
            sonar.submit(|trust| subject.sign(&FLEET.root, trust).unwrap());
        }
        sonar
    }

    fn submit(&mut self, sign: impl FnOnce(&Trust) -> Verified<Record>) {
        let record = sign(self.shore.node.ledger().trust());
        assert_eq!(self.shore.submit(&record), Some(Ok(())));
        self.shore.wait(20);
    }

    /// Publishes a version, and stages it for these boats or for all.
    fn release(&mut self, version: Version, boats: Option<&[u16]>) {
        let (track, epoch) = (self.track, Epoch::FIRST);
        let base = self.shore.node.ledger_of(track).release(Version::FACTORY).unwrap().clone();
        let (files, cut) =
            (one_file(&noise(version.0.into(), 2000)), |_| Cut { chunk_size: 64_000, expansion: 2 });
        let Packed { model, delta, chunks } =
            pack(&base, &FLEET.factory.model, &files, &[], cut, |_, _| {}).unwrap();
        let manifest =
            Manifest { version, epoch, model, delta: Some(delta), description: Default::default() };
        let record = manifest.sign_for(track, &FLEET.release_key, self.shore.node.ledger().trust()).unwrap();
        let Content::Release(release) = record.content.clone() else { unreachable!() };
        let mut stage = Stage { track, ..Stage::for_all(release.id(), version, epoch) };
        let published = Published { release, model: files, records: vec![record], chunks };
        assert_eq!(self.shore.publish(&published), Some(Ok(())));
        if let Some(boats) = boats {
            (stage.percent, stage.boats) = (10.0, Some(boats.iter().copied().collect()));
        }
        self.submit(|trust| stage.sign(&FLEET.rollout_key, trust).unwrap());
    }

    fn enrol(&mut self, id: u16) {
        let boats = vec![Member { id: BoatId(id), name: format!("boat{id}"), key: key(id).public() }];
        self.submit(|trust| Change::Enrol { boats, frame_key: None }.sign(&FLEET.root, trust).unwrap());
    }

    fn see_a_clone(&mut self) {
        for _ in 0..3 {
            self.shore.hear([CLONED], |report| report.boot = 1);
            self.shore.hear([CLONED], |report| report.boot = 2);
            self.shore.wait(600);
        }
        assert!(self.shore.view().alerts.iter().any(|it| matches!(it, Alert::Cloned { .. })));
    }

    fn resolve(&mut self) {
        assert_eq!(self.shore.order(Order::ResolveClone(format!("boat{CLONED}"))), Some(Ok(())));
        self.shore.reports.clear();
        self.shore.restart();
        self.shore.wait(20);
    }

    fn roll_back(&mut self, version: Version) {
        let rollback = Rollback { track: self.track, version, epoch: Epoch::FIRST };
        self.submit(|trust| rollback.sign(&FLEET.rollout_key, trust).unwrap());
        self.shore.wait(60);
    }

    /// Each boat with the label says that it runs the first version, and each other that it only relays.
    fn hear(&mut self, boats: impl IntoIterator<Item = u16>) {
        for boat in boats {
            let relays = State::of_a_relay(Version::FACTORY);
            let state =
                if boat <= LABELLED { State { running: Some(Version::FACTORY), ..relays } } else { relays };
            let stamp = self.shore.missing_list.stamp;
            let report = Report { track: self.track, serial: 1, stamp, ..Report::new(BoatId(boat), state) };
            self.shore.deliver(report.sign(&key(boat), &FLEET.trust));
        }
        self.shore.wait(6);
    }

    fn unreverted(&mut self, version: Version) -> Vec<u16> {
        let now = self.shore.time();
        let boats = self.shore.node.fleet_on(now, self.track).unwrap().boats.into_iter();
        boats.filter(|boat| boat.unreverted_from().any(|it| it == version)).map(|boat| boat.id.0).collect()
    }
}

/// A boat is enrolled without the label while the alert stands, and stays silent.
fn resolved_after_a_stage_for(boats: Option<&[u16]>) -> Sonar {
    let mut sonar = Sonar::new();
    sonar.release(NEW, boats);
    sonar.see_a_clone();
    sonar.enrol(RECRUIT);
    sonar.resolve();
    sonar
}

#[test]
fn after_a_stage_for_all_every_boat_counts_until_it_has_spoken() {
    let mut sonar = resolved_after_a_stage_for(None);
    sonar.roll_back(NEW);
    sonar.hear(1..BOATS);
    assert_eq!(sonar.unreverted(NEW), [BOATS, RECRUIT]);
    sonar.hear([BOATS, RECRUIT]);
    assert_eq!(sonar.unreverted(NEW), [0; 0]);
}

#[test]
fn and_after_a_narrow_one_whenever_it_was_enrolled() {
    let mut sonar = resolved_after_a_stage_for(Some(&[CLONED]));
    sonar.enrol(RECRUIT + 1);
    sonar.roll_back(NEW);
    sonar.hear(2..BOATS);
    assert_eq!(sonar.unreverted(NEW), [1, BOATS, RECRUIT, RECRUIT + 1]);
    sonar.hear([1, BOATS, RECRUIT, RECRUIT + 1]);
    assert_eq!(sonar.unreverted(NEW), [0; 0]);
}

#[test]
fn a_version_that_the_two_hulls_could_not_both_get_waits_only_for_its_stages() {
    let mut sonar = resolved_after_a_stage_for(Some(&[1]));
    sonar.roll_back(NEW);
    assert_eq!(sonar.unreverted(NEW), [1]);
    sonar.release(Version(3), Some(&[CLONED]));
    sonar.roll_back(Version(3));
    assert_eq!(sonar.unreverted(Version(3)), [CLONED]);
}
