//! What the log holds: signed records, this boat's marks and checkpoints, and shore's notes. All must be saved on a full disk.

mod bars;
#[cfg(test)]
mod stored_summaries;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use driftnet_release::{
    Content, Hash, Record, Release, ReleaseId, Rollback, Summary, TrackName, Trust, Verified, Version,
};
use serde::{Deserialize, Serialize};

use self::bars::Bars;
use crate::{
    Checkpoint, Disk, JobError, Kept, Mark, Noted,
    durable::{Drafts, or_later},
    log::Log,
};

/// Among the offers, this stands for any version: see [`Contents::is_unsettled`](crate::Contents::is_unsettled).
const ANY_VERSION: ReleaseId = ReleaseId(Hash([0; 32]));

/// New kinds go at the end. An entry that this program does not know is kept, and otherwise ignored.
///
/// A `Record` may be followed by its `Note`, in the same entry of the log. A program that expects none still finds the record.
#[derive(Serialize, Deserialize)]
enum Entry {
    Record(Bytes),
    /// The highest serial number wins, since repairing can change the order of entries.
    Mark {
        serial: u64,
        release: ReleaseId,
        mark: Option<Mark>,
    },
    Note(Bytes),
    /// This number is taken by a form that [`parts`] has already converted.
    Retired,
    /// The highest serial number wins.
    Offered(Offered),
    /// The highest serial number wins, and then the greatest checkpoint.
    Checkpoint {
        serial: u64,
        release: ReleaseId,
        checkpoint: Checkpoint,
    },
    /// Only version 0.1.0 wrote these, which count as a `Proof` does.
    Summary(Bytes),
    /// A summary that was a boat's only proof of some rollback. It is kept for good.
    Proof(Bytes),
    /// Like `Offered`, for a track other than the default one.
    TrackOffered(TrackName, Offered),
    /// The highest serial number wins.
    Adopted(Adoption),
}

/// A boat has taken over another's folder, and corrected its marks. A full disk takes this, though it takes no service record.
#[derive(Clone, Serialize, Deserialize)]
struct Adoption {
    serial: u64,
    /// The hash of the files that name the other boat. The entry counts only until one of them changes.
    of_files: Hash,
    service_record: Bytes,
}

/// The versions that the detector may have, besides those that are marked `Loaded`. A mark could not tell: it is the same
/// whether `check` or `activate` failed, or was cut short.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Offered {
    serial: u64,
    releases: BTreeSet<ReleaseId>,
}

pub(crate) struct Records {
    log: Log,
    marks: BTreeMap<ReleaseId, (u64, Option<Mark>)>,
    pub offers: Offers,
    bars: Bars,
    adoption: Option<Adoption>,
    tracks: BTreeMap<TrackName, TrackState>,
}

/// What the log knows of one track's detector.
#[derive(Default)]
struct TrackState {
    offered: Offered,
    /// Whether the detector has loaded a version since the log was opened.
    has_seen_a_load: bool,
    /// The latest rollback of each version that the log held when it was opened, unless a release has escaped it.
    rolled_back: BTreeMap<Version, Rollback>,
}

impl TrackState {
    /// Whether the record may forbid a release of this `track` that the log took for live.
    fn is_unsettled_by(&self, track: TrackName, record: &Record) -> bool {
        record.content.track().is_none_or(|its| its == track)
            && record.may_forbid_more(|version| self.rolled_back.contains_key(&version))
    }

    fn take_if_newer(&mut self, offered: Offered) {
        if offered.serial > self.offered.serial {
            self.offered = offered;
        }
    }

    fn entry(&self, track: TrackName) -> Entry {
        let offered = self.offered.clone();
        if track.is_default() { Entry::Offered(offered) } else { Entry::TrackOffered(track, offered) }
    }
}

/// The releases that have loaded, or whose offer is synced. A swap asks here, since the log is locked for as long as a save takes.
#[derive(Clone, Default)]
pub(crate) struct Offers(Arc<Mutex<BTreeSet<ReleaseId>>>);

impl Offers {
    pub fn contains(&self, release: ReleaseId) -> bool {
        self.lock().contains(&release)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<ReleaseId>> {
        self.0.lock().expect("no job panics")
    }
}

/// What the log held when it was opened, besides marks.
pub(crate) struct Found {
    pub records: Vec<Verified<Record>>,
    /// Releases that a rotation did not keep, and that are not yet forgotten.
    pub withdrawn: Vec<Release>,
    pub notes: Vec<Bytes>,
    pub checkpoints: BTreeMap<ReleaseId, Checkpoint>,
    /// Those of `records` that only the second place held.
    pub from_second: Vec<Verified<Record>>,
    pub summaries: Vec<Verified<Summary>>,
}

impl Records {
    /// Brings `trust` up to date with the amendments in the log, and among what the second place `remembered`.
    pub fn open(disk: Arc<dyn Disk>, trust: &mut Trust, remembered: Vec<Kept>) -> io::Result<(Self, Found)> {
        let (log, entries) = Log::open(disk)?;
        let (mut signed, mut marks, mut notes) = (Vec::new(), BTreeMap::new(), Vec::new());
        let (mut checkpoints, mut summaries) = (Vec::new(), BTreeSet::new());
        let (mut tracks, mut adoptions) = (BTreeMap::<_, TrackState>::new(), Vec::new());
        for entry in entries.iter().flat_map(parts).filter_map(|part| postcard::from_bytes(&part).ok()) {
            match entry {
                Entry::Record(bytes) => signed.push(bytes),
                Entry::Note(note) => notes.push(note),
                Entry::Summary(summary) | Entry::Proof(summary) => _ = summaries.insert(summary),
                Entry::Checkpoint { serial, release, checkpoint } => {
                    checkpoints.push((serial, release, checkpoint))
                }
                Entry::Offered(it) => tracks.entry(TrackName::DEFAULT).or_default().take_if_newer(it),
                Entry::TrackOffered(track, it) => tracks.entry(track).or_default().take_if_newer(it),
                Entry::Adopted(it) => adoptions.push(it),
                Entry::Retired | Entry::Mark { serial: bars::SERIAL, .. } => {}
                Entry::Mark { serial, release, mark } => {
                    if marks.get(&release).is_none_or(|(newest, _)| *newest < serial) {
                        marks.insert(release, (serial, mark));
                    }
                }
            }
        }
        notes.sort();
        notes.dedup();
        summaries.extend(remembered.iter().filter_map(|entry| match entry {
            Kept::Summary(summary) => Some(summary.clone()),
            _ => None,
        }));
        let (only_there, lost_notes) = lacking(remembered, &signed, &notes);
        signed.extend(only_there.iter().cloned());
        let mut unlisted: BTreeSet<_> = signed.iter().cloned().collect();
        let mut records = trust.replay(signed);
        records.retain(|record| unlisted.remove(&record.bytes));
        let withdrawn = unlisted.iter().filter_map(|bytes| trust.withdrawn(bytes)).collect();
        let in_the_log = records.iter().filter(|record| !only_there.contains(&record.bytes));
        trust.tracks().into_iter().for_each(|track| _ = tracks.entry(track).or_default());
        for rollback in rollbacks_by_epoch(in_the_log) {
            tracks.entry(rollback.track).or_default().rolled_back.insert(rollback.version, rollback.clone());
        }
        let from_second =
            records.iter().filter(|record| only_there.contains(&record.bytes)).cloned().collect();
        checkpoints.sort_by_key(|&(serial, _, it)| (serial, it.soaked_s, it.baseline, it.samples));
        let checkpoints = checkpoints.into_iter().map(|(_, release, it)| (release, it)).collect();
        let summaries: Vec<_> =
            summaries.iter().filter_map(|bytes| Summary::verify(bytes, trust).ok()).collect();
        let offers = Offers::default();
        let adoption = adoptions.into_iter().max_by_key(|it| it.serial);
        let mut log = Self { log, marks, offers, tracks, bars: Bars::default(), adoption };
        log.list_offers();
        log.note_releases(&records);
        summaries.iter().for_each(|summary| log.bars.note_proof(summary.signed()));
        let lacking = Vec::from_iter(lost_notes.iter().cloned().map(Entry::Note).chain(log.bars.take_due()));
        if !lacking.is_empty() {
            or_later(log.append(lacking.into_iter()));
        }
        notes.extend(lost_notes);
        Ok((log, Found { records, withdrawn, notes, checkpoints, from_second, summaries }))
    }

    /// `from_second` are the records that only the second place held.
    pub fn is_unsettled(&self, track: TrackName, from_second: &[Verified<Record>]) -> bool {
        let state = &self.tracks[&track];
        state.offered.releases.contains(&ANY_VERSION)
            || from_second.iter().any(|record| state.is_unsettled_by(track, record))
    }

    fn track_of(&mut self, release: &Release) -> &mut TrackState {
        self.tracks.entry(release.track()).or_default()
    }

    /// A release under later keys may have the number of one that is rolled back.
    fn note_releases<'a>(&mut self, records: impl IntoIterator<Item = &'a Verified<Record>>) {
        for release in records.into_iter().filter_map(|record| record.content.release()) {
            self.bars.note_release(release);
            let rolled_back = &mut self.track_of(release).rolled_back;
            if rolled_back.get(&release.version).is_some_and(|rollback| !rollback.forbids(release)) {
                rolled_back.remove(&release.version);
            }
        }
    }

    pub fn save(&mut self, sure: &[Noted], refusable: &[Noted]) -> Result<(), JobError> {
        let join = |Noted { record, note }: &Noted| -> Bytes {
            let record = record.iter().map(|record| Entry::Record(record.bytes.clone()));
            record.chain(note.clone().map(Entry::Note)).flat_map(encode).collect()
        };
        self.note_releases(sure.iter().chain(refusable).flat_map(|entry| &entry.record));
        let ahead = self.unsettle(sure).into_iter().chain(self.bars.take_due());
        let sure: Vec<_> = ahead.map(encode).chain(sure.iter().map(join)).collect();
        let refusable: Vec<_> = refusable.iter().map(join).collect();
        self.log.offer(&sure, &refusable).map_err(|(fate, error)| JobError::Unsaved(fate, error))
    }

    /// An unsettling record that comes before the first load is noted as unsettled, ahead of it in the same write.
    /// One with an audit entry is shore's, which has no detector.
    fn unsettle(&mut self, entries: &[Noted]) -> Vec<Entry> {
        let records = || entries.iter().filter(|it| it.note.is_none()).flat_map(|it| &it.record);
        let note = |(&track, state): (&TrackName, &mut TrackState)| {
            let unsettles = !state.has_seen_a_load && records().any(|it| state.is_unsettled_by(track, it));
            state.offered.serial += u64::from(unsettles && state.offered.releases.insert(ANY_VERSION));
            unsettles.then(|| state.entry(track))
        };
        self.tracks.iter_mut().filter_map(note).collect()
    }

    pub fn save_proof(&mut self, summary: Bytes) -> io::Result<()> {
        self.bars.note_proof(&summary);
        let bars = self.bars.take_due();
        self.append(bars.into_iter().chain([Entry::Proof(summary)]))
    }

    pub fn drop_notes(&mut self, notes: &[Bytes], drafts: &Drafts) -> io::Result<()> {
        let spent: BTreeSet<_> = notes.iter().collect();
        retain(&mut self.log, drafts, |entry| match entry {
            Ok(Entry::Note(note)) => !spent.contains(&note),
            _ => true,
        })
    }

    /// Drops these records, their releases' marks and checkpoints, and every entry that a newer one has replaced.
    pub fn forget(&mut self, records: &[Verified<Record>], drafts: &Drafts) -> io::Result<()> {
        let spent: BTreeSet<_> = records.iter().map(|record| &record.bytes).collect();
        let gone: BTreeSet<_> =
            records.iter().filter_map(|record| Some(record.content.release()?.id())).collect();
        retain(&mut self.log, drafts, |entry| match entry {
            Ok(Entry::Record(bytes)) => !spent.contains(&bytes),
            Ok(Entry::Mark { serial: bars::SERIAL, release, .. }) => !gone.contains(&release),
            Ok(Entry::Mark { serial, release, .. }) => {
                !gone.contains(&release)
                    && self.marks.get(&release).is_some_and(|(newest, _)| *newest == serial)
            }
            Ok(Entry::Checkpoint { release, .. }) => !gone.contains(&release),
            Ok(Entry::Retired) => true,
            Ok(Entry::Adopted(it)) => self.adoption.as_ref().is_none_or(|last| it.serial >= last.serial),
            Ok(Entry::Offered(it)) => it.serial == self.tracks[&TrackName::DEFAULT].offered.serial,
            Ok(Entry::TrackOffered(track, it)) => {
                self.tracks.get(&track).is_none_or(|own| it.serial == own.offered.serial)
            }
            Ok(Entry::Note(_) | Entry::Summary(_) | Entry::Proof(_)) | Err(_) => true,
        })?;
        // Not before, or a copy that still has the old marks could outrank a new one.
        self.marks.retain(|release, _| !gone.contains(release));
        self.bars.forget(|release| gone.contains(release));
        self.list_offers();
        Ok(())
    }

    pub fn scrub(&mut self, drafts: &Drafts) -> io::Result<()> {
        self.log.scrub(drafts)
    }

    pub fn takes_a_write(&self) -> bool {
        self.log.takes_a_write()
    }

    pub fn mark(&self, release: ReleaseId) -> Option<Mark> {
        self.marks.get(&release)?.1
    }

    fn has_loaded(&self, release: ReleaseId) -> bool {
        self.mark(release).is_some_and(Mark::has_loaded)
    }

    /// Whether the detector may have this version.
    pub fn is_offered(&self, release: &Release) -> bool {
        let track = self.tracks.get(&release.track());
        self.has_loaded(release.id()) || track.is_some_and(|it| it.offered.releases.contains(&release.id()))
    }

    pub fn save_mark(&mut self, release: &Release, mark: Mark) -> io::Result<()> {
        let id = release.id();
        if !mark.has_loaded() && self.has_loaded(id) {
            self.offer(release)?;
        }
        self.track_of(release).has_seen_a_load |= mark == Mark::Loaded;
        self.set_mark(id, Some(mark))?;
        // Once the detector has loaded one version, it has no other.
        self.keep_offered(release.track(), |&other| mark != Mark::Loaded || other == id)
    }

    /// For a mark that the boat's service record overrules. It tells of no load in this run, so the detector may still have
    /// all that it might before. The mark counts even if the disk refuses it.
    pub fn correct_mark(&mut self, release: &Release, mark: Mark) -> io::Result<()> {
        if !mark.has_loaded() && self.has_loaded(release.id()) {
            or_later(self.offer(release));
        }
        self.set_mark(release.id(), Some(mark))
    }

    /// The service record of the boat that took the folder over while it had these files.
    pub fn adopter(&self, of_files: Hash) -> Option<&Bytes> {
        self.adoption.as_ref().filter(|it| it.of_files == of_files).map(|it| &it.service_record)
    }

    pub fn save_adoption(&mut self, of_files: Hash, service_record: Bytes) -> io::Result<()> {
        let serial = self.adoption.as_ref().map_or(0, |it| it.serial.saturating_add(1));
        let adoption = Adoption { serial, of_files, service_record };
        self.append([Entry::Adopted(adoption.clone())].into_iter())?;
        self.adoption = Some(adoption);
        Ok(())
    }

    /// Call when the version is removed.
    pub fn take_back(&mut self, release: &Release) -> io::Result<()> {
        let id = release.id();
        let unmarked = if self.has_loaded(id) { self.set_mark(id, None) } else { Ok(()) };
        unmarked.and(self.keep_offered(release.track(), |&other| other != id))
    }

    /// Call before `current` points at a version that is no fallback.
    ///
    /// One copy is enough, since a start reads both. Otherwise one bad file would keep a boat on its version for good.
    pub fn offer(&mut self, release: &Release) -> io::Result<()> {
        let state = self.track_of(release);
        // The entry is written even if it is not new, since the last write may have failed.
        state.offered.serial += u64::from(state.offered.releases.insert(release.id()));
        let entry = encode(state.entry(release.track()));
        let [first, second] = self.log.append_to_each(&[entry]);
        first.or(second).inspect(|()| _ = self.offers.lock().insert(release.id()))
    }

    fn keep_offered(&mut self, track: TrackName, keep: impl Fn(&ReleaseId) -> bool) -> io::Result<()> {
        let state = self.tracks.entry(track).or_default();
        if state.offered.releases.iter().all(&keep) {
            return Ok(());
        }
        state.offered.releases.retain(keep);
        state.offered.serial += 1;
        let entry = state.entry(track);
        self.list_offers();
        self.append([entry].into_iter())
    }

    fn set_mark(&mut self, release: ReleaseId, mark: Option<Mark>) -> io::Result<()> {
        let serial = match self.marks.get(&release) {
            // Reuse the entry, so that retrying on a failing disk does not pile entries up.
            Some((serial, last)) if *last == mark => *serial,
            Some((serial, _)) => serial + 1,
            None => 0,
        };
        self.marks.insert(release, (serial, mark));
        self.list_offers();
        self.append([Entry::Mark { serial, release, mark }].into_iter())
    }

    fn list_offers(&self) {
        let loaded = self.marks.iter().filter(|(_, (_, mark))| mark.is_some_and(Mark::has_loaded));
        let mut offers = self.offers.lock();
        offers.retain(|release| self.tracks.values().any(|track| track.offered.releases.contains(release)));
        offers.extend(loaded.map(|(&release, _)| release));
    }

    fn append(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        self.log.append(&entries.map(encode).collect::<Vec<_>>())
    }
}

fn rollbacks_by_epoch<'a>(records: impl Iterator<Item = &'a Verified<Record>>) -> Vec<&'a Rollback> {
    let mut rollbacks = Vec::from_iter(records.filter_map(|record| match &record.content {
        Content::Rollback(rollback) => Some(rollback),
        _ => None,
    }));
    rollbacks.sort_by_key(|rollback| rollback.epoch);
    rollbacks
}

/// The records and the notes that the second place has, and the log has not.
fn lacking(remembered: Vec<Kept>, records: &[Bytes], notes: &[Bytes]) -> (BTreeSet<Bytes>, BTreeSet<Bytes>) {
    let (mut other_records, mut other_notes) = (BTreeSet::new(), BTreeSet::new());
    for entry in remembered {
        match entry {
            Kept::Record(bytes) => other_records.insert(bytes),
            Kept::Note(note) => other_notes.insert(note),
            Kept::Summary(_) | Kept::Hold(..) | Kept::HeldOn(..) | Kept::Service(_) => continue,
        };
    }
    records.iter().for_each(|bytes| _ = other_records.remove(bytes));
    notes.iter().for_each(|note| _ = other_notes.remove(note));
    (other_records, other_notes)
}

/// A record and its note, or else the whole, in today's form.
fn parts(entry: &Bytes) -> Vec<Bytes> {
    match postcard::take_from_bytes(entry) {
        Ok((Entry::Record(_), note)) if !note.is_empty() => {
            vec![entry.slice(..entry.len() - note.len()), entry.slice_ref(note)]
        }
        _ => vec![driftnet_migrate::log::upgrade_entry(entry).map_or_else(|| entry.clone(), Bytes::from)],
    }
}

/// A record can outlast its note, and a note its record.
fn retain(log: &mut Log, drafts: &Drafts, keep: impl Fn(postcard::Result<Entry>) -> bool) -> io::Result<()> {
    log.retain(drafts, |entry| {
        let kept: Vec<_> = parts(entry).into_iter().filter(|part| keep(postcard::from_bytes(part))).collect();
        kept.concat().into()
    })
}

fn encode(entry: Entry) -> Bytes {
    postcard::to_stdvec(&entry).expect("a Vec always has room").into()
}
