//! A boat's service record: the tracks that it has run, the versions that it has loaded, and shore's hold on all of it.
//!
//! The record names its fleet and its boat, has one serial number, and lies in both places. It decides whose the data folder
//! is. Signed records and models serve any boat, but what the folder says of loads, holds and health is a cache, which counts
//! only in the boat's own. Nothing here does any I/O.
//!
//! - Another boat's record gives duties and no rights. The boat obeys rollbacks on its tracks, and loads nothing by it.
//! - An earlier release keeps no record, but puts its boat's number in its memos. What it has done under this number stands.
//! - A folder that names no boat is adopted, unless the second place has the boat's record.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_release::{BoatId, FleetId, Hash, Public, ReleaseId, TrackName, role};
use serde::{Deserialize, Serialize};

use crate::{Mark, Reading};

/// The boat that opens a data folder.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub boat: BoatId,
    /// `None` if the key is damaged. The number must then do, or the boat would lose its model too.
    pub key: Option<Public<role::Boat>>,
}

/// New fields go at the end, where this release ignores them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceRecord {
    fleet: Hash,
    owner: Identity,
    /// Rises with every change.
    pub serial: u64,
    pub tracks: BTreeMap<TrackName, Service>,
    /// Shore's latest hold on every track, in the node's own format.
    pub hold: Option<Bytes>,
    /// The operator's latest order about the air, in the node's own format.
    pub air_order: Option<Bytes>,
    /// The signed pauses and resumes of rollouts. They follow the other fields, if there are any.
    #[serde(skip)]
    pub pauses: Vec<Bytes>,
}

/// What a boat has done on one track.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub has_run: bool,
    /// The detector, or `current`, may have a model that was loaded under another name. The boat's own first load ends that.
    pub is_inherited: bool,
    /// The built versions that have loaded on this boat.
    pub loaded: BTreeMap<ReleaseId, Mark>,
}

impl ServiceRecord {
    pub fn new(fleet: FleetId, owner: Identity) -> Self {
        let (tracks, hold, air_order, pauses) = Default::default();
        Self { fleet: fleet.0, owner, serial: 0, tracks, hold, air_order, pauses }
    }

    pub fn has_the_owner_of(&self, other: &Self) -> bool {
        let keys_agree = self.owner.key.zip(other.owner.key).is_none_or(|(own, others)| own == others);
        (self.fleet, self.owner.boat) == (other.fleet, other.owner.boat) && keys_agree
    }

    pub fn encode(&self) -> Bytes {
        let body = match self.pauses.is_empty() {
            true => postcard::to_stdvec(self),
            false => postcard::to_stdvec(&(self, &self.pauses)),
        };
        let body = body.expect("a Vec always has room");
        [&body[..], &Hash::of(&body).0].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, _) = bytes.split_last_chunk().filter(|(body, hash)| Hash::of(body).0 == **hash)?;
        let (record, rest) = postcard::take_from_bytes(body).ok()?;
        let pauses = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
        Some(Self { pauses, ..record })
    }

    fn take_duties_of(&mut self, foreign: &Self) {
        for (&track, _) in foreign.tracks.iter().filter(|(_, it)| it.has_run || it.is_inherited) {
            self.tracks.entry(track).or_default().is_inherited = true;
        }
    }
}

/// What a boat finds at a start.
pub(crate) struct Copies {
    pub in_data: Reading<ServiceRecord>,
    pub in_second: Vec<ServiceRecord>,
    /// The boat whose daemon was the last to save a memo in the data folder.
    pub last_writer: Option<BoatId>,
    /// The record of a boat that has taken the folder over since, and has had no room to replace either of those files.
    pub adopter: Option<ServiceRecord>,
}

/// How far a boat may believe its data folder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Folder {
    Own,
    /// The folder is the boat's own, but the second place has a later record.
    Behind,
    /// The folder is another boat's, or a new one.
    Foreign,
}

/// The record that a boat starts with.
#[derive(Clone, Debug)]
pub struct Settled {
    pub record: ServiceRecord,
    /// Whether a sound copy of the boat's own was found in either place.
    pub was_found: bool,
    /// What the data folder has.
    pub in_data: Option<ServiceRecord>,
}

impl Copies {
    /// `blank` is the record of this boat, if it had done nothing.
    pub fn settle(self, blank: ServiceRecord) -> (Folder, Settled) {
        let is_own = |record: &&ServiceRecord| record.has_the_owner_of(&blank);
        let in_file = match &self.in_data {
            Reading::Found(record) => Some(record),
            Reading::Absent | Reading::Unknown(_) => None,
        };
        let in_data = self.adopter.as_ref().or(in_file);
        let last_writer = self.last_writer.filter(|_| self.adopter.is_none());
        let own_in_data = in_data.filter(is_own);
        let own_in_second = self.in_second.iter().filter(is_own).max_by_key(|it| it.serial);
        let is_own_folder = match (last_writer, in_data) {
            (Some(writer), _) if writer != blank.owner.boat => false,
            (_, Some(record)) if record.owner.boat == blank.owner.boat => own_in_data.is_some(),
            // An earlier release has taken the folder over, or was the only one to use it.
            (Some(_), _) => true,
            (None, Some(_)) => false,
            (None, None) => self.in_data.is_unknown() || own_in_second.is_none(),
        };
        let serial = |record: Option<&ServiceRecord>| record.map(|it| it.serial);
        let (folder, latest) = match (is_own_folder, serial(own_in_second) > serial(own_in_data)) {
            (true, false) => (Folder::Own, own_in_data),
            (true, true) => (Folder::Behind, own_in_second),
            (false, true) => (Folder::Foreign, own_in_second),
            (false, false) => (Folder::Foreign, own_in_data),
        };
        let mut record = latest.unwrap_or(&blank).clone();
        record.owner.key = blank.owner.key.or(record.owner.key);
        if own_in_data.is_none() {
            in_data
                .into_iter()
                .chain(&self.in_second)
                .filter(|it| !is_own(it))
                .for_each(|it| record.take_duties_of(it));
        }
        (folder, Settled { record, was_found: latest.is_some(), in_data: in_file.cloned() })
    }
}

impl Folder {
    /// The mark that a version is to have in place of the one that is `logged`, if that must change. A version that the boat
    /// has not loaded is left merely built, so the boat moves to it as to any other: by its own stage, labels, holds and `check`.
    pub fn corrected(self, logged: Option<Mark>, recorded: Option<Mark>) -> Option<Mark> {
        let due = match self {
            Self::Own => None,
            Self::Behind => recorded.filter(|_| !logged.is_some_and(Mark::has_loaded)),
            Self::Foreign => recorded.or(logged.and(Some(Mark::Tried(0)))),
        };
        due.filter(|_| due != logged)
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::Secret;

    use super::{Folder::*, Reading::*, *};

    fn record(boat: u16, key: u8, serial: u64) -> ServiceRecord {
        let owner = Identity { boat: BoatId(boat), key: Some(Secret::from_seed([key; 32]).public()) };
        let tracks = [(TrackName::DEFAULT, Service { has_run: true, ..Service::default() })].into();
        ServiceRecord { serial, tracks, ..ServiceRecord::new(FleetId(Hash([1; 32])), owner) }
    }

    fn own(serial: u64) -> ServiceRecord {
        record(1, 1, serial)
    }

    fn settle(
        in_data: Reading<ServiceRecord>,
        in_second: Option<ServiceRecord>,
        writer: Option<u16>,
    ) -> (Folder, Settled) {
        let copies = Copies {
            in_data,
            in_second: in_second.into_iter().collect(),
            last_writer: writer.map(BoatId),
            adopter: None,
        };
        copies.settle(ServiceRecord { tracks: BTreeMap::new(), ..own(0) })
    }

    #[test]
    fn a_folder_is_the_boats_own_only_if_it_says_so_or_nothing_says_otherwise() {
        let (sisters, namesakes) = (record(2, 2, 90), record(1, 2, 90));
        let other_fleets = ServiceRecord { fleet: Hash([2; 32]), ..own(90) };
        let cases = [
            ("a restart", Found(own(5)), Some(own(5)), Some(1), Own, 5),
            ("an old second place", Found(own(5)), Some(own(3)), Some(1), Own, 5),
            ("a sister's second place", Found(own(5)), Some(sisters.clone()), Some(1), Own, 5),
            ("an old data folder", Found(own(3)), Some(own(5)), Some(1), Behind, 5),
            ("a corrupt copy", Reading::unanswered(), Some(own(5)), None, Behind, 5),
            ("the upgrade from 0.3.0", Absent, None, Some(1), Own, 0),
            ("the upgrade from 0.2.0", Absent, None, None, Own, 0),
            ("0.3.0 has refilled the folder", Absent, Some(own(5)), Some(1), Behind, 5),
            ("0.3.0 has taken a sister's over", Found(sisters.clone()), Some(own(5)), Some(1), Behind, 5),
            ("a sister's", Found(sisters.clone()), Some(own(5)), Some(2), Foreign, 5),
            ("a sister's, before her first load", Found(sisters.clone()), None, None, Foreign, 0),
            ("a sister's on 0.3.0", Absent, None, Some(2), Foreign, 0),
            ("a sister's on 0.2.0", Absent, Some(own(5)), None, Foreign, 5),
            ("lent to a sister on 0.3.0", Found(own(5)), Some(own(5)), Some(2), Foreign, 5),
            ("another key's", Found(namesakes), Some(own(5)), Some(1), Foreign, 5),
            ("another fleet's", Found(other_fleets), None, Some(1), Foreign, 0),
            ("enrolled again", Found(sisters.clone()), Some(sisters), Some(2), Foreign, 0),
        ];
        for (story, in_data, in_second, writer, folder, serial) in cases {
            let (found, settled) = settle(in_data, in_second, writer);
            assert_eq!((found, settled.record.serial), (folder, serial), "{story}");
        }
    }

    #[test]
    fn a_folder_is_its_adopters_whichever_boat_its_files_name() {
        for (in_files, adopter, folder) in [(2, 1, Own), (1, 2, Foreign)] {
            let (in_file, last_writer) = (record(in_files, in_files as u8, 5), Some(BoatId(in_files)));
            let adopter = Some(record(adopter, adopter as u8, 5));
            let copies = Copies { in_data: Found(in_file.clone()), in_second: vec![], last_writer, adopter };
            let (found, settled) = copies.settle(own(0));
            assert_eq!((found, settled.in_data), (folder, Some(in_file)));
        }
    }

    #[test]
    fn a_foreign_record_in_either_place_gives_duties_and_no_rights() {
        let duty = Service { is_inherited: true, ..Service::default() };
        for (in_data, in_second) in [(Found(record(2, 2, 9)), None), (Absent, Some(record(2, 2, 9)))] {
            assert_eq!(settle(in_data, in_second, None).1.record.tracks[&TrackName::DEFAULT], duty);
        }
    }

    #[test]
    fn a_boat_whose_key_is_damaged_keeps_its_record() {
        let blank = ServiceRecord::new(FleetId(Hash([1; 32])), Identity { boat: BoatId(1), key: None });
        let (folder, settled) =
            Copies { in_data: Found(own(5)), in_second: vec![], last_writer: None, adopter: None }
                .settle(blank);
        assert_eq!((folder, settled.record), (Own, own(5)));
    }

    #[test]
    fn any_flipped_bit_is_seen() {
        let sound = own(5).encode();
        assert_eq!(ServiceRecord::decode(&sound), Some(own(5)));
        for bit in 0..8 * sound.len() {
            let mut spoilt = sound.to_vec();
            spoilt[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(ServiceRecord::decode(&spoilt), None);
        }
    }
}
