//! Opening a data folder. One process at a time, because opening clears away unfinished work.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{Arc, Mutex, mpsc::Receiver},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use driftnet_release::{Direct, Licence, Trust};
use driftnet_store::{
    Contents, Disk, Done, Job, Kept, RECORDS, RealDisk, Remembered, SecondChange, Store, StoreError,
};

use crate::{
    config::Config, identity, impatient::Impatient, last_second::Last, lock::Lock, notify, owner, timed,
};

const ADVICE: &str = "`data` must name a folder made by `driftnet enrol` or `driftnet new-shore`";
/// For all the writes and syncs of opening a station's folder. It leaves a boat half of the time that it has to start.
const WRITES: Duration = Duration::from_secs(10);
/// For the second place of a shore that has lost its data folder.
const ALL_THAT_IS_LEFT: Duration = Duration::from_secs(5);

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
        let is_lost = has_lost_its_charter(&config.data);
        let is_shore = is_lost && identity::roster_path(&config.identity).exists();
        let patience = if is_shore { patience.max(ALL_THAT_IS_LEFT) } else { patience };
        let in_time = reading.as_ref().and_then(|reading| reading.recv_timeout(patience).ok());
        let late = reading.filter(|_| in_time.is_none()).map(Mutex::new);
        let remembered = in_time.unwrap_or_else(Remembered::unread);
        if is_lost && let Some(trust) = lost_charter(config, &remembered, is_shore) {
            let _lock = Lock::take(&config.data)?;
            found_again(&config.data, &trust, is_shore.then_some(&remembered))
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

fn has_lost_its_charter(data: &Path) -> bool {
    matches!(Store::charter(&RealDisk::new(data)), Err(StoreError::NotProvisioned)) && data.is_dir()
}

/// Shore comes with what its second place remembers. That may be behind, so shore counts as restored. It notes that
/// first, since nothing shows it once the charter is back.
fn found_again(data: &Path, trust: &Trust, shore: Option<&Remembered>) -> Result<()> {
    let disk = Arc::new(RealDisk::new(data));
    if let Some(remembered) = shore {
        let name = getrandom::u32()?;
        let write = |notes: &[_]| driftnet_shore::notes_of_restore(notes, notify::unix_s(), name).0;
        Store::note_before_founding(disk.clone(), trust.clone(), remembered.clone(), write)?;
    }
    Ok(Store::found_again(&*disk, trust)?)
}

/// The charter for a data folder that has none: the second place's, if the station's licence shows it to be its fleet's,
/// and a boat's own copy if that place has none either. Shore takes none then: both may be disks that are not yet mounted,
/// and would hide every order that it had confirmed.
fn lost_charter(config: &Config, remembered: &Remembered, is_shore: bool) -> Option<Trust> {
    let Some(charter) = remembered.charter.clone() else {
        let own = identity::read_charter(&config.identity).or_else(|| identity::read_charter(&config.folder));
        return own.filter(|_| !is_shore);
    };
    let mut amended = charter.clone();
    let records = remembered.entries.iter().filter_map(|entry| match entry {
        Kept::Record(bytes) => Some(bytes.clone()),
        Kept::Note(_) | Kept::Summary(_) => None,
    });
    amended.replay(records.collect());
    let licence = identity::read_licence(&config.identity).ok()?;
    Licence::verify(&licence, &amended).or_else(|_| Licence::verify(&licence, &charter)).ok()?;
    Some(charter)
}

/// An older program put no charter in `identity/`, where the daemon may not write. So it keeps one beside the config.
/// That disk may hang, so this has a thread of its own.
pub fn keep_charter(config: &Config, trust: Trust) -> io::Result<()> {
    let (own, beside) = (config.identity.clone(), config.folder.clone());
    let keep = move || {
        if identity::read_charter(&own).or_else(|| identity::read_charter(&beside)).is_none()
            && let Err(error) = identity::write_charter(&beside, &trust)
        {
            tracing::warn!(
                error = format!("{error:#}"),
                "copy `charter` from the second place to `identity/`"
            );
        }
    };
    thread::Builder::new().name("charter".into()).spawn(keep).map(drop)
}

/// Changes nothing there, and needs no lock.
pub fn read_second(folder: &Path, patience: Duration) -> Result<Remembered> {
    let disk = RealDisk::new(folder);
    timed::within(patience, move || Ok(Remembered::read(&disk)?))
}
