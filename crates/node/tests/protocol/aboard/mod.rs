//! The bench, with a detector that holds real bytes, and can restart by itself.

#![allow(dead_code, reason = "each test file uses its own share")]

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use driftnet_node::{Answer, DetectorCall, Hook, wire::*};
use driftnet_release::{BoatId, Part, Report, TrackName, Version};
use driftnet_store::{CURRENT, Lane, chunk_file, version_folder};

use crate::bench::{Bench, FLEET, fleet::Published, publish};

/// What the detector has if the bytes are no version's.
pub const CORRUPT: u32 = 0;

pub struct Aboard {
    pub bench: Bench,
    /// From the factory version on.
    pub versions: Vec<Published>,
    pub has: Option<u32>,
    /// Every command that it has answered.
    pub calls: Vec<(Hook, u32)>,
    pub current_is_stuck: bool,
    pub writes_hang: bool,
    /// The jobs of this lane do not end.
    pub hung: Option<Lane>,
    /// The versions that the boat has told shore that it refused.
    pub refused: Vec<Version>,
}

/// A detector's answer to a command, or `None` while it hangs.
pub fn obeys(_: Hook, _: u32) -> Option<Answer> {
    Some(Answer::Passed)
}

impl Aboard {
    /// The boat has run every version up to this one, and the next is published and not yet delivered.
    pub fn on(version: u32) -> Self {
        let (bench, versions) = (Bench::new(), vec![FLEET.factory.clone()]);
        let mut boat = Self {
            bench,
            versions,
            has: Some(1),
            calls: vec![],
            current_is_stuck: false,
            writes_hang: false,
            hung: None,
            refused: vec![],
        };
        for number in 2..=version + 1 {
            boat.versions.push(publish(number, boat.versions.last().unwrap()));
        }
        boat.pass(30, obeys);
        for number in 2..=version {
            boat.deliver(number);
            boat.pass(10, obeys);
        }
        assert!(boat.has == Some(version) && boat.says() == Some(version));
        boat.calls.clear();
        boat
    }

    pub fn version(&self, number: u32) -> Published {
        self.versions[number as usize - 1].clone()
    }

    pub fn deliver(&mut self, version: u32) {
        self.bench.deliver(&self.version(version));
    }

    pub fn roll_back(&mut self, version: u32) {
        self.bench.hear(&FLEET.rollback(&self.version(version).release));
    }

    pub fn corrupt(&self, version: u32) {
        let file = self.bench.path(version_folder(&self.version(version).release)).join("model.bin");
        let mut bytes = fs::read(&file).unwrap();
        bytes[version as usize * 1000 + 100] ^= 1;
        fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
        fs::write(file, bytes).unwrap();
    }

    /// With whatever on the disk could repair it.
    pub fn ruin(&self, version: u32) {
        self.corrupt(version);
        let delta = chunk_file(&self.version(version).release, Part::Delta, 0);
        fs::remove_file(self.bench.path(if version == 1 { "factory.parity".into() } else { delta })).unwrap();
    }

    pub fn restart_detector(&mut self) {
        self.has = self.read(Path::new(CURRENT));
    }

    /// The computer stays up, so the daemon's note of a suspicion counts.
    pub fn restart(self) -> Self {
        let suspicion = self.bench.node.suspicion(TrackName::DEFAULT);
        let mut bench = self.bench.restart_owing(suspicion);
        suspicion.into_iter().for_each(|spent| bench.resume_suspicion(spent));
        Self { bench, ..self }
    }

    pub fn says(&self) -> Option<u32> {
        self.bench.node.status().running.map(|version| version.0)
    }

    pub fn loads(&self) -> Vec<u32> {
        self.calls.iter().filter(|(hook, _)| hook.loads()).map(|&(_, version)| version).collect()
    }

    /// Time passes, with shore in range.
    pub fn pass(&mut self, seconds: u32, mut detector: impl FnMut(Hook, u32) -> Option<Answer>) {
        for _ in 0..seconds {
            self.work();
            while let Some(call) = self.bench.call.clone()
                && let Some(answer) = detector(call.hook, call.version.0)
            {
                self.answer(&call, answer);
                self.work();
            }
            self.meet_shore();
            self.bench.wait(1.0);
        }
    }

    /// Returns how many seconds that took.
    pub fn pass_until(
        &mut self,
        mut detector: impl FnMut(Hook, u32) -> Option<Answer>,
        is_done: impl Fn(&Self) -> bool,
    ) -> u32 {
        let mut seconds = 0;
        while !is_done(self) {
            assert!(seconds < 1000, "it never happened: {:?}", self.calls);
            self.pass(1, &mut detector);
            seconds += 1;
        }
        seconds
    }

    pub fn is_calling(&self, hook: Hook, version: u32) -> bool {
        self.bench.call.as_ref().is_some_and(|call| (call.hook, call.version.0) == (hook, version))
    }

    fn work(&mut self) {
        loop {
            if self.current_is_stuck {
                self.bench.fail_swaps();
            }
            self.bench.report_jobs();
            if self.current_is_stuck {
                self.bench.fail_swaps();
            }
            let lanes = if self.writes_hang { &[Lane::Verifies][..] } else { &Lane::ALL };
            if !lanes.iter().copied().any(|lane| Some(lane) != self.hung && self.bench.run_job(lane)) {
                return self.bench.report_jobs();
            }
        }
    }

    fn answer(&mut self, call: &DetectorCall, answer: Answer) {
        self.calls.push((call.hook, call.version.0));
        match call.hook {
            _ if answer != Answer::Passed => {}
            Hook::Activate => self.restart_detector(),
            Hook::ActivateFolder => self.has = self.read(&call.folder),
            Hook::Stop => self.has = None,
            Hook::Check | Hook::MaySwitch | Hook::Health => {}
        }
        assert!(
            !call.hook.loads() || answer != Answer::Passed || self.has == Some(call.version.0),
            "{call:?}"
        );
        self.bench.answer_with(answer);
    }

    fn read(&self, folder: &Path) -> Option<u32> {
        let version = self.versions.iter().find(|version| self.bench.holds(folder, version));
        self.bench.path(folder).exists().then(|| version.map_or(CORRUPT, |it| it.release.version.0))
    }

    fn meet_shore(&mut self) {
        let hello = Message::Hello(self.bench.node.ledger().digest());
        let advert = Message::GradientAdvert(GradientAdvert { hops: 0, missing_list: Default::default() });
        self.bench.receive(BoatId::SHORE, Body::Messages(vec![hello, advert]));
        for message in self.bench.take_said() {
            let Message::Reports(batch) = message else { continue };
            self.refused.extend(Report::claimed(&batch.envelopes[0].report).unwrap().state.refused);
        }
    }
}
