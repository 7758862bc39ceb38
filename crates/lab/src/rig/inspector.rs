//! Checks the daemons' word against what they send and what is on their disks.
//!
//! Disks are read on a thread of their own, a moment after the claim, and never written to. The page cache
//! hides whether a file was synced: only the simulator can tell that.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock,
        mpsc::{Receiver, Sender, channel},
    },
};

use anyhow::Result;
use bytes::Bytes;
use driftnet_node::{Frame, Keyring};
use driftnet_release::{Direct, FrameKey, Index, Part, Release};
use driftnet_store::{RealDisk, StoredDelta, version_folder};

use super::{
    radio::Sent,
    stand_in::hash_file,
    threads::{UNPOISONED, spawn},
};
use crate::{
    director::Tamper,
    history::Happening,
    model::{MODEL_FILE, Model},
    scenario::{FACTORY, Rot, SHORE, Station, Version},
    units::Micros,
    witness::Codewords,
};

pub type Finding = (Micros, Station, Happening);

pub struct Inspector {
    published: Arc<RwLock<Published>>,
    /// For each station, the versions that it has loaded and not heard a rollback for.
    good: Vec<BTreeSet<Version>>,
    /// What the lab has ever corrupted on each station. Claims about that are no longer checked.
    corrupted: BTreeSet<(Station, Rot)>,
    found: Sender<Finding>,
    findings: Receiver<Finding>,
    /// The claims that the [`DiskReader`] has yet to check.
    claims: Sender<Check>,
}

/// What was really published.
pub struct KnownRelease {
    release: Release,
    delta: Vec<Bytes>,
    model: Model,
    /// The true symbols, which are kept here until the inspector takes them.
    codewords: Codewords,
}

impl KnownRelease {
    pub fn new(release: &Release, delta: Vec<Bytes>, model: &Model) -> Result<Self> {
        let mut codewords = Codewords::default();
        codewords.add(release, Part::Delta, delta.iter().cloned());
        // The wiretap is on the radio's thread. Encoding a chunk there would make the start of a turn late.
        codewords.work_out(&Direct);
        codewords.add(release, Part::Index, [Index::of(&model.as_file(), &Direct)?.bytes().clone()]);
        codewords.add(release, Part::Model, model.blocks().iter().cloned());
        Ok(Self { release: release.clone(), delta, model: model.clone(), codewords })
    }
}

#[derive(Default)]
struct Published {
    codewords: Codewords,
    releases: BTreeMap<Version, Arc<KnownRelease>>,
    /// The newest version that boats may have heard of.
    newest: Version,
    rolled_back: BTreeSet<Version>,
}

type Check = (Micros, Station, Claim);

enum Claim {
    Delta(Version),
    /// At least one of these versions is whole.
    Fallback(BTreeSet<Version>),
    /// A marker claims nothing. It is dropped once every claim before it is checked.
    Marker(Sender<()>),
}

impl Inspector {
    /// `data` is each station's data folder.
    pub fn start(data: Vec<PathBuf>) -> io::Result<Self> {
        let (published, (claims, inbox), (found, findings)) = (Arc::default(), channel(), channel());
        let good = vec![BTreeSet::from([FACTORY]); data.len()];
        let mut reader = DiskReader { published: Arc::clone(&published), hashes: BTreeMap::new() };
        let report = found.clone();
        spawn("inspector", move || {
            for (at, station, claim) in inbox {
                let data: &PathBuf = &data[station];
                if reader.refute(data, claim).is_some_and(|fault| report.send((at, station, fault)).is_err())
                {
                    return;
                }
            }
        })?;
        Ok(Self { published, good, corrupted: BTreeSet::new(), found, findings, claims })
    }

    pub fn publish(&self, truth: KnownRelease) {
        self.supersede(truth.release.version.0);
        self.learn_release(truth);
    }

    /// Learns a release that may be published at any time.
    pub fn learn_release(&self, mut truth: KnownRelease) {
        let mut published = self.published.write().expect(UNPOISONED);
        published.codewords.append(&mut truth.codewords);
        published.releases.insert(truth.release.version.0, Arc::new(truth));
    }

    pub fn supersede(&self, by: Version) {
        let mut published = self.published.write().expect(UNPOISONED);
        published.newest = published.newest.max(by);
    }

    pub fn roll_back(&self, version: Version) {
        self.published.write().expect(UNPOISONED).rolled_back.insert(version);
    }

    /// Returns a function to show every datagram to, which reports a station's first wrong symbol of each version.
    pub fn wiretap(&self, key: FrameKey) -> impl FnMut(&Sent) + Clone + Send + use<> {
        let (published, found, mut caught) = (self.published.clone(), self.found.clone(), BTreeSet::new());
        let keyring = Keyring::new(&key);
        move |sent| {
            let Ok(mut frame) = Frame::open(&keyring, &sent.datagram) else { return };
            let fault = published.read().expect(UNPOISONED).codewords.check(&mut frame, &Direct);
            if let Some(Happening::SentBad { version }) = fault
                && caught.insert((sent.from, version))
            {
                // Nobody is listening only if the run has been abandoned.
                let _ = found.send((sent.at, sent.from, Happening::SentBad { version }));
            }
        }
    }

    /// Looks at the station's disk if this is a claim about it, or a moment when its fallback could be lost.
    pub fn note(&mut self, at: Micros, station: Station, event: &Happening) {
        let is_on_default_track = event.version().is_none_or(|version| {
            let published = self.published.read().expect(UNPOISONED);
            published.releases.get(&version).is_none_or(|it| it.release.track().is_default())
        });
        let good = &mut self.good[station];
        let claim = match *event {
            Happening::Delivered { version } => Claim::Delta(version),
            _ if !is_on_default_track => return,
            Happening::Activated { version } => {
                good.insert(version);
                Claim::Fallback(good.clone())
            }
            Happening::HeardRollback { version } => {
                good.remove(&version);
                Claim::Fallback(good.clone())
            }
            Happening::Kill | Happening::PowerCut => Claim::Fallback(good.clone()),
            _ => return,
        };
        let spoilt_by = if matches!(claim, Claim::Delta(_)) { Rot::Chunks } else { Rot::Running };
        if !self.corrupted.contains(&(station, spoilt_by)) {
            self.inspect(at, station, claim);
        }
    }

    /// Call before the lab tampers with a disk. This waits until the claims made so far are checked.
    pub fn allow_for(&mut self, station: Station, tamper: &Tamper) {
        self.wait();
        match *tamper {
            _ if tamper.replaces_data() => self.good[station] = BTreeSet::from([FACTORY]),
            Tamper::Corrupt(what, _) => _ = self.corrupted.insert((station, what)),
            _ => {}
        }
    }

    fn inspect(&self, at: Micros, station: Station, claim: Claim) {
        self.claims.send((at, station, claim)).expect("the disk reader does not panic");
    }

    pub fn findings(&self) -> impl Iterator<Item = Finding> {
        self.findings.try_iter()
    }

    /// Waits for the checks that are still to do.
    pub fn wait(&self) {
        let (marker, checked) = channel();
        self.inspect(0, SHORE, Claim::Marker(marker));
        checked.iter().for_each(drop);
    }
}

/// Checks claims against the disks, on the inspector's thread.
struct DiskReader {
    published: Arc<RwLock<Published>>,
    /// Files' hashes by inode and time of last write, so that a factory model shared by a thousand boats is read once.
    hashes: BTreeMap<(u64, i64, i64), String>,
}

impl DiskReader {
    fn refute(&mut self, data: &Path, claim: Claim) -> Option<Happening> {
        match claim {
            Claim::Marker(marker) => {
                drop(marker);
                None
            }
            Claim::Delta(version) => {
                (!self.holds_delta(data, version)).then_some(Happening::FalseDelivery { version })
            }
            Claim::Fallback(good) => {
                let whole = good.iter().any(|&version| self.holds_model(data, version).unwrap_or(false));
                (!whole).then(|| Happening::NoFallback { lacks: good.into_iter().collect() })
            }
        }
    }

    fn truth(&self, version: Version) -> Option<Arc<KnownRelease>> {
        self.published.read().expect(UNPOISONED).releases.get(&version).cloned()
    }

    fn holds_delta(&self, data: &Path, version: Version) -> bool {
        let Some(truth) = self.truth(version) else { return false };
        let disk = RealDisk::only_to_read(data);
        let Ok(delta) = StoredDelta::open(&disk, &truth.release) else { return self.may_be_removed(version) };
        let is_gone =
            |number| StoredDelta::open(&disk, &truth.release).map_or(true, |now| !now.held.contains(number));
        (0..).zip(&truth.delta).zip(delta.chunks(&Direct)).all(|((number, chunk), found)| match found {
            Ok(found) => found.bytes == *chunk,
            Err(_) => self.may_be_removed(version) && is_gone(number),
        })
    }

    /// A boat may have cleared away any delta but the newest live one, in the moment since it spoke.
    fn may_be_removed(&self, version: Version) -> bool {
        let published = self.published.read().expect(UNPOISONED);
        published.rolled_back.contains(&version) || published.newest != version
    }

    fn holds_model(&mut self, data: &Path, version: Version) -> io::Result<bool> {
        let Some(truth) = self.truth(version) else { return Ok(false) };
        let path = data.join(version_folder(&truth.release)).join(MODEL_FILE);
        let file = fs::metadata(&path)?;
        let key = (file.ino(), file.mtime(), file.mtime_nsec());
        if let Entry::Vacant(unknown) = self.hashes.entry(key) {
            unknown.insert(hash_file(&path)?);
        }
        Ok(self.hashes[&key] == truth.model.hash())
    }
}
