//! What stations say to each other on the backhaul.

use std::collections::BTreeSet;

use bytes::Bytes;
use driftnet_history::{Dossier, Fingerprints, Run};
use driftnet_node::wire::{Digest, PassedOrder, RecordTag, RollCall, RouteAdvert};
use driftnet_release::{
    BitSet, BoatId, Part, ReleaseId,
    journal::{Receipt, Tag},
};
use serde::{Deserialize, Serialize};

use super::reports::Links;
use crate::{countdowns::Counts, findings::Trouble};

/// A rollback waits for the piece that is being sent.
pub(crate) const PIECE: usize = 16 << 10;
/// A gateway's link may be slow. This takes a second at 32 kbps.
pub(super) const SMALL_PIECE: usize = 4 << 10;

/// Drivers only carry messages, so the contents are private.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

/// One chunk of one release.
pub(super) type ChunkName = (ReleaseId, Part, u16);

/// New kinds go at the end. A station passes over those that it does not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A station sends this every second, so that silence shows a dead connection. A gateway has no standing.
    Hello(Option<Standing>),
    /// The sender's records at the start of the connection.
    Inventory(Vec<RecordTag>),
    Record {
        bytes: Bytes,
        #[serde(skip)]
        is_urgent: bool,
    },
    /// Every record that the inventory lacked has been sent.
    InStep,
    Report(Bytes),
    MissingList(Bytes),
    /// The chunks of a delta that the sender holds now.
    Holds(ReleaseId, BitSet),
    /// Asks for a whole chunk of a delta.
    Want((ReleaseId, u16)),
    /// Some bytes of a chunk of a delta.
    Piece {
        chunk: (ReleaseId, u16),
        offset: u32,
        bytes: Bytes,
    },
    Archive(ArchiveMessage),
    /// The note of a token's revocation, which has taken effect at the sender.
    Revoked(Bytes),
    /// A shore on 0.3.0 sends this, and its contents are passed over.
    Clock,
    /// The sender's part in the searches for models, as on the air. A station that sends this also answers `WantFrom`.
    Search(Vec<RouteAdvert>),
    /// Asks for any chunk, from this offset on.
    WantFrom(ChunkName, u32),
    /// Some bytes of a model's block or index.
    ModelPiece {
        chunk: ChunkName,
        offset: u32,
        bytes: Bytes,
    },
    /// Asks a shore to show that it is not revoked, by signing this number.
    Challenge(u64),
    Testimony(Bytes),
    /// Stands for the sender's records, as in a hello on the air. It is sent whenever they change.
    Digest(Digest),
    /// A signed summary of one track's rollbacks.
    Summary(Bytes),
    /// The newest signed checkpoint that the sender holds. It is sent whenever that changes.
    Checkpoint(Bytes),
    /// What the sender has of shore's roll call, as on the air.
    RollCall(RollCall),
    /// How much the sending shore has counted of each hold and holdback.
    Countdowns(Counts),
    /// Follows a shore's hello to another shore, with the part of its standing that the hello has no room for.
    LacksMajority(bool),
    History(HistoryMessage),
    /// The latest order about the air that the sender holds. It is sent whenever that changes.
    AirOrder(PassedOrder),
    /// The latest signed pause or resume that the sender holds for one release. It is sent whenever that changes.
    Pause(Bytes),
    /// The newest signed postscript that the sender holds. It is sent whenever that changes, and before the checkpoint.
    Postscript(Bytes),
    /// Where the sender can send a report. It is sent whenever that changes.
    Links(Links),
    /// A report that came to the sender by the backhaul, with the shores that have been sent it.
    PassedReport {
        report: Bytes,
        told: BTreeSet<BoatId>,
    },
}

impl Body {
    pub(super) fn want(chunk: ChunkName, offset: u32) -> Self {
        match (chunk, offset) {
            ((release, Part::Delta, number), 0) => Self::Want((release, number)),
            _ => Self::WantFrom(chunk, offset),
        }
    }

    pub(super) fn piece(chunk: ChunkName, offset: u32, bytes: Bytes) -> Self {
        match chunk {
            (release, Part::Delta, number) => Self::Piece { chunk: (release, number), offset, bytes },
            _ => Self::ModelPiece { chunk, offset, bytes },
        }
    }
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

/// What shores tell each other of a boat's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HistoryMessage {
    /// What the sender's data folder has made of a piece of the boat's journal.
    Filed(BoatId, Tag, Receipt),
    /// The fingerprint of the sender's chronicle. A shore whose own differs answers with `Runs`.
    Holds(BoatId, u64),
    Runs(BoatId, Vec<Run>),
    /// The sender has so much of the boat, and wants the rest. Some `Part`s and an `End` answer it.
    Wants(BoatId, Fingerprints),
    Part(BoatId, Dossier),
    End(BoatId),
}

/// A driver sends the messages of one priority in order, and only while none of an earlier priority is waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Rollbacks, holds, and the keys that verify them.
    Urgent,
    Routine,
    Bulk,
}

impl Message {
    pub fn priority(&self) -> Priority {
        match self.0 {
            Body::Inventory(_)
            | Body::Record { is_urgent: true, .. }
            | Body::MissingList(_)
            | Body::AirOrder(_)
            | Body::Pause(_) => Priority::Urgent,
            Body::Piece { .. }
            | Body::ModelPiece { .. }
            | Body::History(HistoryMessage::Runs(..) | HistoryMessage::Part(..) | HistoryMessage::End(_))
            | Body::Archive(ArchiveMessage::Piece(_) | ArchiveMessage::End(_)) => Priority::Bulk,
            _ => Priority::Routine,
        }
    }
}

/// What a shore tells the others of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub name: String,
    pub leads: bool,
    /// If the shore is in charge: the boot that its missing-report lists carry.
    pub boot: Option<u32>,
    /// Whether the shore leaves the judging to one that it is not connected to.
    pub stands_by: bool,
    /// How far the shore has read the shared log. A shore that has read less reads again at once.
    pub log_length: u64,
    pub trouble: Option<Trouble>,
    /// This is so at once, whereas `trouble` says it only when it has lasted long enough for an alert.
    #[serde(skip)]
    pub lacks_majority: bool,
}
