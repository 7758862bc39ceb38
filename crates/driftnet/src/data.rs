//! Opening a data folder. One process at a time, because opening clears away unfinished work.

use std::{
    fs::File,
    path::Path,
    sync::{Arc, Mutex, mpsc::Receiver},
    time::Duration,
};

use anyhow::{Context, Result};
use driftnet_release::{BoatId, Direct, Licence, Trust};
use driftnet_store::{
    Contents, Disk, Done, Job, Kept, RECORDS, RealDisk, Remembered, SecondChange, Store, StoreError,
};

use crate::{config::Config, identity, impatient::Impatient, last_second::Last, lock::Lock, owner, timed};

const ADVICE: &str = "`data` must name a folder made by `driftnet enrol` or `driftnet new-shore`";
/// For all the writes and syncs of opening a station's folder. It leaves a boat half of the time that it has to start.
const WRITES: Duration = Duration::from_secs(10);

pub struct Data {
    /// Keep it for as long as the store is in use.
    pub lock: Lock,
    pub store: Store,
    pub contents: Contents,
    /// Brings what the second place holds, if that was too slow to be in `contents`.
    pub late: Option<Mutex<Receiver<Remembered>>>,
}

impl Data {
    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_copy(folder, Remembered::default())
    }

    /// A station's data folder, with what its second place can add within `patience`.
    pub fn open_both(config: &Config, patience: Duration) -> Result<Self> {
        let (second, last) = (config.second.clone(), Last::noted_in(&config.data));
        let read = move || {
            let is_another = last.may_differ_from(&second);
            let read = Remembered::read(&RealDisk::new(&second)).unwrap_or_else(|_| Remembered::unread());
            Remembered { is_another, ..read }
        };
        let reading = timed::begin(read).ok();
        let in_time = reading.as_ref().and_then(|reading| reading.recv_timeout(patience).ok());
        let late = reading.filter(|_| in_time.is_none()).map(Mutex::new);
        let remembered = in_time.unwrap_or_else(Remembered::unread);
        if let Some(trust) = lost_charter(config, &remembered) {
            let _lock = Lock::take(&config.data)?;
            Store::found_again(&RealDisk::new(&config.data), &trust)
                .context("cannot write in the data folder")?;
        }
        let disk = Arc::new(Impatient::new(RealDisk::new(&config.data), WRITES));
        let second = RealDisk::new(&config.second);
        let data = Self::open_with(&config.data, disk.clone(), Some(Arc::new(second)), remembered)?;
        disk.relax();
        Ok(Self { late, ..data })
    }

    /// A copy of a data folder, with what a second place has `remembered`. That place is not touched.
    pub fn open_copy(folder: &Path, remembered: Remembered) -> Result<Self> {
        Self::open_with(folder, Arc::new(RealDisk::new(folder)), None, remembered)
    }

    fn open_with(
        folder: &Path,
        disk: Arc<dyn Disk>,
        second: Option<Arc<dyn Disk>>,
        remembered: Remembered,
    ) -> Result<Self> {
        File::open(folder).with_context(|| format!("cannot open {}; {ADVICE}", folder.display()))?;
        let lock = Lock::take(folder)?;
        owner::take_back(&RECORDS.map(|copy| folder.join(copy)));
        let (store, contents) = Store::open_with(disk, Arc::new(Direct), second, remembered)
            .with_context(|| format!("cannot use {}; {ADVICE}", folder.display()))?;
        Ok(Self { lock, store, contents, late: None })
    }

    /// Gives each place what only the other held. A daemon's node does this by itself.
    pub fn merge_places(self, patience: Duration) -> Result<()> {
        let Self { store, contents, .. } = self;
        let records = contents.records.iter().filter_map(|record| Kept::of(record));
        let add = records.chain(contents.notes.into_iter().map(Kept::Note)).collect();
        if let Some(records) = contents.from_second.filter(|records| !records.is_empty()) {
            // If the data folder refuses them, the second place still has them.
            store.run(Job::SaveRecords(records));
        }
        let save = move || match store.run(Job::SaveSecond(SecondChange { add, remove: Vec::new() })) {
            Done::SaveSecond(_, result) => Ok(result?),
            _ => unreachable!("a job is answered in kind"),
        };
        timed::within(patience, save).context("the second place cannot be used")
    }
}

/// The charter for a boat's data folder that has none: the second place's, if the boat's licence shows it to be its fleet's,
/// and the identity's if that place has none either. Shore could fetch no past release from its boats, so it needs a backup.
fn lost_charter(config: &Config, remembered: &Remembered) -> Option<Trust> {
    let is_lost = matches!(Store::charter(&RealDisk::new(&config.data)), Err(StoreError::NotProvisioned));
    if !is_lost || !config.data.is_dir() {
        return None;
    }
    let Some(charter) = remembered.charter.clone() else { return identity::read_charter(&config.identity) };
    let mut amended = charter.clone();
    let records = remembered.entries.iter().filter_map(|entry| match entry {
        Kept::Record(bytes) => Some(bytes.clone()),
        Kept::Note(_) | Kept::Summary(_) => None,
    });
    amended.replay(records.collect());
    let licence = identity::read_licence(&config.identity).ok()?;
    let licence =
        Licence::verify(&licence, &amended).or_else(|_| Licence::verify(&licence, &charter)).ok()?;
    (licence.station != BoatId::SHORE).then_some(charter)
}

/// Changes nothing there, and needs no lock.
pub fn read_second(folder: &Path, patience: Duration) -> Result<Remembered> {
    let disk = RealDisk::new(folder);
    timed::within(patience, move || Ok(Remembered::read(&disk)?))
}
