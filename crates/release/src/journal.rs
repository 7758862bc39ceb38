//! A boat's journal of what it gave its detectors, and the signed pieces in which that travels to shore as reports do.
//!
//! No counter on a disk could be trusted never to go back. So an entry is named by its run of the daemon, which is drawn at
//! random, and by its place in that run. A wiped or restored folder can then lose entries, but never reuse a name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Hash, MAX_REPORT_SIZE, Roster, Secret, TrackName, Trust, Verified, VerifyError, Version, role,
    signed::{self, Statement, kind},
};

/// Over a thousand years. A later uptime is refused, so that no sum of times can overflow.
const LONGEST_UPTIME_MS: u64 = 1 << 45;

/// Names one run of a boat's daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Names one start of a boat's computer. Two uptimes can be compared only if they have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BootId(#[serde(with = "postcard::fixint::le")] pub u32);

/// What a boat has done to a detector, or learned of it. Each holds until the track's next entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    /// A command that loads this version has begun.
    Loading {
        version: Version,
        is_revert: bool,
    },
    /// The detector has confirmed the version. The digest is the hash of its model's index.
    Loaded {
        version: Version,
        digest: Hash,
    },
    /// `current` leads to the version, but no command controls the detector.
    Linked {
        version: Version,
        digest: Hash,
    },
    Stopping,
    Stopped,
    /// The boat is no longer sure of what the detector confirmed.
    Doubted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub uptime_ms: u64,
    /// The boat's wall clock, which may be unset or wrong.
    pub unix_s: u32,
    pub track: TrackName,
    pub deed: Deed,
}

/// Some consecutive entries of one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub run: RunId,
    /// A run that had ended when this one began.
    pub follows: Option<RunId>,
    pub boot: BootId,
    /// How many entries the run had before these.
    pub first: u32,
    pub entries: Vec<Entry>,
    /// The run lasted until this uptime, and had no later entry before it.
    pub until_ms: u64,
}

/// Shows that a piece was written no sooner than `ago_ms` after shore signed a missing-report list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastList {
    #[serde(with = "postcard::fixint::le")]
    pub shore_boot: u32,
    pub clock: u32,
    pub ago_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub boat: BoatId,
    /// The boat has nothing older. Otherwise shore should already have the entry just before the first page.
    pub is_oldest: bool,
    pub wants_receipt: bool,
    /// When the piece was written.
    pub boot: BootId,
    pub uptime_ms: u64,
    pub last_list: Option<LastList>,
    pub pages: Vec<Page>,
}

/// Stands for one signed piece in shore's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag(u16);

/// Shore's answer to a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The piece is synced, and so is all that came before it in the journal.
    Kept,
    /// Shore lacks the entry before the piece, and has not kept this.
    Lacking,
}

impl Tag {
    pub fn of(signed: &[u8]) -> Self {
        Self(Hash::of(signed).short() as u16 & !1)
    }

    /// The number that stands beside the boat among a list's [answers](crate::MissingList::answered).
    pub fn answer(self, receipt: Receipt) -> u16 {
        self.0 | u16::from(receipt == Receipt::Lacking)
    }
}

impl Statement for Piece {
    const KIND: u8 = kind::JOURNAL_PIECE;
    type Signer = role::Boat;
}

impl Piece {
    /// Whether a relay will carry it.
    pub fn fits(&self) -> bool {
        signed::size(self) <= MAX_REPORT_SIZE
    }

    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    /// Checks a piece against the key of the boat that it claims to come from.
    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let claimed: Self = signed::peek(bytes)?;
        if bytes.len() > MAX_REPORT_SIZE || !claimed.is_sound() {
            return Err(VerifyError::Malformed);
        }
        let member =
            roster.member(trust, claimed.boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &member.key, trust.fleet())?.0))
    }

    fn is_sound(&self) -> bool {
        let is_sound = |page: &Page| {
            let times = page.entries.iter().map(|it| it.uptime_ms).chain([page.until_ms, LONGEST_UPTIME_MS]);
            times.is_sorted() && page.first < u32::MAX / 2
        };
        self.uptime_ms <= LONGEST_UPTIME_MS
            && self.pages.iter().all(is_sound)
            && self.pages.first().is_some_and(|page| self.is_oldest || page.first > 0)
    }
}
