//! What the lab does to a simulated boat's disks: power cuts, wipes, restores, errors and corruption.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use rand::RngExt;

use super::Boat;
use crate::{
    director::Tamper,
    history::Mishap,
    scenario::{Rot, Site},
    sim::{daemon::Daemon, disk::MemoryDisk, suspicion::Suspicion},
    units::Micros,
};

impl Boat {
    pub fn tamper(&mut self, now: Micros, tamper: Tamper, provisioned: &MemoryDisk) {
        let tamper = match tamper {
            Tamper::SwapDisks => return self.swap_disks(now, provisioned),
            Tamper::RestoreBackup => Tamper::Strike(Mishap::Restore, None),
            other => other,
        };
        if tamper.replaces_data() {
            self.jot(|notebook, _| notebook.interrupt(now, true));
        }
        let now = Duration::from_micros(self.paused_at.unwrap_or(now) - self.paused_for);
        if tamper.replaces_data() || matches!(tamper, Tamper::Corrupt(Rot::Records, _)) {
            self.inspector.forget();
            self.knowledge.may_have_forgotten = true;
        }
        if matches!(tamper, Tamper::CutPower | Tamper::Strike(Mishap::Wipe | Mishap::Restore, None)) {
            self.suspicions.iter_mut().for_each(Suspicion::remove);
        }
        let disks = [&self.disk, &self.second];
        match tamper {
            Tamper::CutPower => {
                self.booted = (self.booted.0 + 1, self.time());
                let seed = self.seeds.random();
                disks.iter().for_each(|disk| disk.power_cut(now, seed));
            }
            Tamper::Snapshot => {
                self.shelves.take_snapshot();
                self.snapshot = Some((disks.map(|disk| disk.snapshot(now)), self.inspector.corrupted.clone()))
            }
            Tamper::Strike(mishap, only) => [Site::Data, Site::Second]
                .into_iter()
                .filter(|&place| only.is_none_or(|only| only == place))
                .for_each(|place| self.strike(mishap, place, provisioned)),
            // The fleet brings the sister's folder.
            Tamper::CopyData(_) => {}
            Tamper::SwapDisks | Tamper::RestoreBackup => unreachable!("they were taken apart above"),
            Tamper::Fill | Tamper::Free => {
                disks.iter().for_each(|disk| disk.set_full(tamper == Tamper::Fill))
            }
            Tamper::Fail(fault, span) => {
                disks.iter().for_each(|disk| disk.fail(fault, now..now + Duration::from_micros(span.0)))
            }
            // No program can see corruption that falls between its last read and the detector's opening, so that waits.
            Tamper::Corrupt(Rot::Running, places)
                if self.daemon.as_deref().is_some_and(Daemon::is_about_to_load) =>
            {
                self.corruption_due.extend(places);
            }
            Tamper::Corrupt(_, places) => self.corrupt(places),
        }
    }

    fn strike(&mut self, mishap: Mishap, place: Site, provisioned: &MemoryDisk) {
        self.shelves.strike(mishap, place);
        let (disk, blank) = match place {
            Site::Data => (&self.disk, provisioned),
            Site::Second => (&self.second, &provisioned.blank()),
        };
        let corrupted = match mishap {
            Mishap::ReadOnly | Mishap::Writable => return disk.set_read_only(mishap == Mishap::ReadOnly),
            Mishap::Restore => {
                let (copies, corrupted) = self.snapshot.as_ref().expect("the director saw one taken");
                disk.restore(&copies[place as usize]);
                corrupted.clone()
            }
            Mishap::Wipe => {
                disk.restore(blank);
                BTreeSet::new()
            }
        };
        if place == Site::Data {
            self.inspector.corrupted = corrupted;
        }
    }

    pub(super) fn corrupt_what_waited(&mut self) {
        let places = std::mem::take(&mut self.corruption_due);
        self.corrupt(places);
    }

    fn corrupt(&mut self, places: Vec<(PathBuf, u64)>) {
        for (file, offset) in places {
            // If the corruption had to wait, the file may be gone.
            let _ = self.disk.flip(&file, offset);
            self.inspector.corrupted.insert((file, offset));
        }
    }
}
