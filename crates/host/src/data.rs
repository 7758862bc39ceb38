//! Opening a data folder. One process at a time, because opening clears away unfinished work.

use std::{
    fs::File,
    path::Path,
    sync::{Arc, Mutex, mpsc::Receiver},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use driftnet_node::LedgerError;
use driftnet_release::{Direct, Summary, TrackName, Trust, Version};
use driftnet_store::{
    Contents, Disk, Done, Identity, Job, Kept, Noted, RECORDS, RealDisk, Remembered, SecondChange, Store,
    StoreError, check_format,
};

use crate::{
    anchor,
    config::Config,
    deadline_disk::DeadlineDisk,
    identity, kept_slots,
    lock::Lock,
    owner,
    replica::{Replica, Replicas, last_second::Last, whereabouts::Whereabouts},
    timed, unix_s,
    unsaved::Unsaved,
};

const ADVICE: &str = "`data` must name a folder made by `driftnet enrol` or `driftnet new-shore`";
pub const SECOND_IS_UNREAD: &str = "the second place cannot be read, and may hold a rollback of this version; `driftnet boat` \
                                    starts the detector once it has listened for one";
/// How long a start waits for the second place. What a slower one holds is taken in once the station runs.
pub const SECOND_PLACE: Duration = Duration::from_millis(500);
/// The limit on all the writes and syncs of opening a station's folder, which leaves a boat half of the time that it
/// has to start.
const OPENING_WRITES_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a shore that has lost its data folder waits for its second place.
pub(crate) const LAST_COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a start waits for a kept config to be copied back into a data folder that has lost it.
pub const RESTORE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Data {
    /// Keep the lock for as long as the store is in use.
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

    /// A station's data folder, with what its second place can add within `timeout`.
    pub fn open_both(config: &Config, timeout: Duration) -> Result<Self> {
        let Replicas { data, second } = Replicas::of(config);
        let (last, second_disk) = (Last::noted_in(&data), Arc::new(second.disk()));
        let (folder, is_aboard) = (config.second.clone(), !identity::roster_path(&config.identity).exists());
        let read = move || {
            let is_another = last.may_differ_from(&second);
            let remembered = remembered_in(&folder).ok().filter(|_| !(is_aboard && leads_nowhere(&folder)));
            Remembered { is_another, ..remembered.unwrap_or_else(Remembered::unread) }
        };
        let reading = timed::begin(read).ok();
        let whereabouts = if is_aboard { None } else { whereabouts(config) };
        whereabouts.iter().try_for_each(Whereabouts::check)?;
        let is_lost = has_lost_its_charter(&config.data);
        let is_shore = is_lost && identity::roster_path(&config.identity).exists();
        let timeout = if is_shore { timeout.max(LAST_COPY_TIMEOUT) } else { timeout };
        let in_time = reading.as_ref().and_then(|reading| reading.recv_timeout(timeout).ok());
        let late = reading.filter(|_| in_time.is_none()).map(Mutex::new);
        let mut remembered = in_time.unwrap_or_else(Remembered::unread);
        remembered.entries.extend(anchor::chain(config).into_iter().map(Kept::Record));
        remembered.entries.extend(Unsaved::of(config).read());
        let may_be_unmounted = is_shore && !whereabouts.is_some_and(|it| it.are_known_to_be_mounted());
        if is_lost
            && let Some(trust) =
                lost_charter(config, &remembered, may_be_unmounted || is_shore && remembered.is_unread)
        {
            found_again(&config.data, &trust, is_shore.then_some(&remembered))?;
        }
        let disk = Arc::new(DeadlineDisk::new(data.disk(), OPENING_WRITES_TIMEOUT));
        let data = Self::open_with(
            anchor::this_boat(config),
            &config.data,
            disk.clone(),
            Some(second_disk),
            remembered,
        )?;
        disk.clear_deadline();
        Ok(Self { late, ..data })
    }

    /// Opens both places for shore's daemon. If both have been copied back, that is a restore.
    pub fn open_ashore(config: &Config) -> Result<Self> {
        let was_lost = has_lost_its_charter(&config.data);
        let mut data = Self::open_both(config, SECOND_PLACE)?;
        let Some(mut whereabouts) = whereabouts(config) else { return Ok(data) };
        if whereabouts.are_copies() && !was_lost {
            tracing::warn!("both of shore's places are copies, which may be old, so it counts as restored");
            data.mark_restored()?;
            drop(data);
            data = Self::open_both(config, SECOND_PLACE)?;
        }
        if let Err(error) = timed::briefly(move || whereabouts.note()) {
            tracing::warn!(error = format!("{error:#}"), "shore cannot note where its disks are");
        }
        Ok(data)
    }

    /// Tells a shore that another came before it. Returns the versions whose rollouts that pauses.
    pub fn mark_restored(&self) -> Result<Vec<(TrackName, Version)>> {
        let name = getrandom::u32()?;
        let (notes, paused) = driftnet_shore::notes_of_restore(&self.contents.notes, unix_s(), name);
        let sure = notes.into_iter().map(|note| Noted { record: None, note: Some(note) }).collect();
        let Done::SaveOrders(saved) = self.store.run(Job::SaveOrders { sure, refusable: Vec::new() }) else {
            unreachable!("a job is answered in kind")
        };
        Ok(saved.map(|_| paused)?)
    }

    /// Opens both places for a boat's daemon, which has the radio. If the boat has no charter anywhere, it asks its
    /// neighbours.
    pub fn open_aboard(config: &Config, timeout: Duration) -> Result<Self> {
        let (second, data) = (config.second.clone(), config.data.clone());
        // The launcher has verified the second place's copy, and the boat runs on that whatever becomes of this.
        let _ = timed::within(RESTORE_TIMEOUT, move || kept_slots::restore(&second, &data));
        let opened = Self::open_both(config, timeout);
        if opened.is_err()
            && has_lost_its_charter(&config.data)
            && let Ok(Some(trust)) = anchor::ask_neighbours(config)
        {
            found_again(&config.data, &trust, None)?;
            return Self::open_both(config, timeout);
        }
        opened
    }

    /// A copy of a data folder, with what a second place has `remembered`. That place is not touched.
    pub fn open_copy(folder: &Path, remembered: Remembered) -> Result<Self> {
        Self::open_with(None, folder, Arc::new(RealDisk::new(folder)), None, remembered)
    }

    fn open_with(
        boat: Option<Identity>,
        folder: &Path,
        disk: Arc<dyn Disk>,
        second: Option<Arc<dyn Disk>>,
        remembered: Remembered,
    ) -> Result<Self> {
        File::open(folder).with_context(|| format!("cannot open {}; {ADVICE}", folder.display()))?;
        check_format(&*disk).with_context(|| format!("cannot use {}", folder.display()))?;
        let lock = Lock::take(folder)?;
        owner::take_back(&RECORDS.map(|copy| folder.join(copy)));
        let (store, contents) = Store::open_as(boat, disk, Arc::new(Direct), second, remembered)
            .with_context(|| format!("cannot use {}; {ADVICE}", folder.display()))?;
        Ok(Self { lock, store, contents, late: None })
    }

    /// Gives each place what only the other held. A daemon's node does this by itself.
    pub fn merge_places(self, timeout: Duration) -> Result<()> {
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
        timed::within(timeout, save).context("the second place cannot be used")
    }
}

/// Refuses a track that the data folder does not know.
pub fn of_track(contents: &Contents, track: TrackName) -> Result<&Contents, LedgerError> {
    contents.of(track).ok_or_else(|| LedgerError::no_such_track(track, &contents.trust))
}

/// `None` if a disk is slow, which a folder under a mount point is not.
fn whereabouts(config: &Config) -> Option<Whereabouts> {
    let config = config.clone();
    timed::briefly(move || Ok(Whereabouts::find(&config))).ok()
}

fn has_lost_its_charter(data: &Path) -> bool {
    matches!(Store::charter(&RealDisk::new(data)), Err(StoreError::NotProvisioned)) && data.is_dir()
}

/// Shore comes with what its second place remembers. That may be behind, so shore counts as restored. It notes that
/// first, since nothing shows it once the charter is back.
fn found_again(data: &Path, trust: &Trust, shore: Option<&Remembered>) -> Result<()> {
    const FAILED: &str = "cannot write in the data folder";
    let (_lock, disk) = (Lock::take(data)?, Arc::new(RealDisk::new(data)));
    if let Some(remembered) = shore {
        let name = getrandom::u32()?;
        let write = |notes: &[_]| driftnet_shore::notes_of_restore(notes, unix_s(), name).0;
        Store::note_before_founding(disk.clone(), trust.clone(), remembered.clone(), write)
            .context(FAILED)?;
    }
    Store::found_again(&*disk, trust).context(FAILED)
}

/// The charter for a data folder that has none: the second place's, if the station's licence shows it to be its fleet's,
/// or else the station's own copy, unless it `needs_second`.
fn lost_charter(config: &Config, remembered: &Remembered, needs_second: bool) -> Option<Trust> {
    let Some(charter) = remembered.charter.clone() else {
        return anchor::charter(config).filter(|_| !needs_second);
    };
    anchor::fits(config, &charter, records_in(remembered)).then_some(charter)
}

fn records_in(remembered: &Remembered) -> Vec<Bytes> {
    let records = remembered.entries.iter().filter_map(|entry| match entry {
        Kept::Record(bytes) => Some(bytes.clone()),
        _ => None,
    });
    records.collect()
}

/// Reads what both places hold, with no change to either and no lock.
pub fn glance(config: &Config) -> Result<Contents> {
    let mut remembered = read_second(&config.second, SECOND_PLACE).unwrap_or_default();
    remembered.entries.extend(Unsaved::of(config).read());
    let disk = Arc::new(RealDisk::only_to_read(&config.data));
    Ok(Store::open_as(anchor::this_boat(config), disk, Arc::new(Direct), None, remembered)?.1)
}

/// Changes nothing there, and needs no lock.
pub fn read_second(folder: &Path, timeout: Duration) -> Result<Remembered> {
    let folder = folder.to_owned();
    timed::within(timeout, move || remembered_in(&folder))
}

/// Whether a second place is a link to a disk that has not come up. A boat takes that for unread, and shore for another.
pub fn leads_nowhere(second: &Path) -> bool {
    second.is_symlink() && !second.exists()
}

fn remembered_in(second: &Path) -> Result<Remembered> {
    let mut remembered = Replica::at(second).records()?;
    remembered.entries.extend(kept_slots::records(second).into_iter().map(Kept::Record));
    Ok(remembered)
}

/// The records of a boat's second place alone, for when its data folder cannot be read.
pub fn glance_at_second(config: &Config) -> Result<Contents> {
    let mut remembered = read_second(&config.second, LAST_COPY_TIMEOUT)?;
    remembered.entries.extend(anchor::chain(config).into_iter().map(Kept::Record));
    let mut trust =
        lost_charter(config, &remembered, false).context("the second place is another fleet's")?;
    let records = trust.replay(records_in(&remembered));
    let summaries = remembered.entries.iter().filter_map(|entry| match entry {
        Kept::Summary(bytes) => Summary::verify(bytes, &trust).ok(),
        _ => None,
    });
    Ok(Contents {
        records,
        summaries: summaries.collect(),
        ..Contents::empty(trust.clone(), trust.factory().clone())
    })
}
