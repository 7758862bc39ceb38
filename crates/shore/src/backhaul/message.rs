//! What stations say to each other on the backhaul.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_node::wire::RecordTag;
use driftnet_release::{BitSet, ReleaseId};
use serde::{Deserialize, Serialize};

use crate::findings::Trouble;

/// A piece takes half a second at 256 kbps, which is then the longest that it can hold up a rollback.
pub(crate) const PIECE: usize = 16 << 10;

/// Drivers only carry messages, so the contents are private.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

/// One chunk of one release's delta.
pub(super) type ChunkName = (ReleaseId, u16);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A station sends this every second, so that silence shows a dead connection. A gateway has no standing.
    Hello(Option<Standing>),
    /// The sender's records at the start of the connection.
    Inventory(Vec<RecordTag>),
    Record(Bytes),
    /// Every record that the inventory lacked has been sent.
    InStep,
    Report(Bytes),
    MissingList(Bytes),
    /// The chunks of a delta that the sender holds now.
    Holds(ReleaseId, BitSet),
    Want(ChunkName),
    Piece {
        chunk: ChunkName,
        offset: u32,
        bytes: Bytes,
    },
    Archive(ArchiveMessage),
    /// The note of a token's revocation, which has taken effect at the sender.
    Revoked(Bytes),
    Clock(ClockReading),
}

/// The clock by which a shore dates its stages, holds and lists.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    /// The boot of the run that started this clock, and how long ago that was.
    pub origin: u32,
    pub age_s: u32,
    pub seconds: u32,
    /// What the sender's wall clock reads.
    pub wall_seconds: u32,
}

/// How shores copy the audit log's archived volumes to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ArchiveMessage {
    /// The sender has the files with these names, and wants one other.
    WantOtherThan(BTreeSet<String>),
    /// The next bytes of that file.
    Piece(Bytes),
    /// The pieces since the last `End` make up the file of this name.
    End(String),
}

impl Message {
    /// Whether other messages should overtake this one, so that a rollback never waits behind a release.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self.0,
            Body::Piece { .. } | Body::Archive(ArchiveMessage::Piece(_) | ArchiveMessage::End(_))
        )
    }
}

/// What a shore tells the others of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub name: String,
    pub leads: bool,
    /// If the shore is in charge: the boot that its missing-report lists carry.
    pub boot: Option<u32>,
    /// Whether the shore leaves the reports to one that it hears only by radio. The shores that follow it do so too.
    pub stands_by: bool,
    /// How far the shore has read the shared log. A shore that has read less reads again at once.
    pub log_length: u64,
    pub trouble: Option<Trouble>,
}
