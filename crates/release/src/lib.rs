//! Keys, signed records, manifests, chunks and deltas: pure data, with no I/O.
//!
//! Trust is a type here. Bytes from the air or the disk become a [`Verified`] value only by passing a
//! signature or hash check in this crate, and the store and the sender accept nothing else.

mod air_order;
mod amendment;
mod bounded;
mod branch;
mod checkpoint;
mod chunk;
mod code;
mod crossing;
mod declaration;
mod delta;
mod description;
mod diagnosis;
mod envelopes;
mod hash;
mod hook;
mod index;
mod instruction;
pub mod journal;
mod keys;
mod log_piece;
mod manifest;
mod math;
mod missing_list;
mod moment;
mod parallel;
mod planes;
mod question;
mod reach;
mod record;
mod report;
mod roster;
mod rotation;
mod short_code;
pub mod signature_cache;
mod signed;
mod slice;
mod source;
mod split_report;
mod stage;
mod summary;
mod testimony;
mod track;
mod trust;
mod verify;
mod voucher;
mod warrant;

pub use air_order::{AirOrder, Allowance, Obedience};
pub use amendment::{Amendment, Change, Keys};
pub use branch::Branch;
pub use checkpoint::{Checkpoint, Echo, EntryMark};
pub use chunk::{BadChunk, Chunk, Symbol};
pub use code::{Code, SYMBOL_SIZE, xor_into};
pub use crossing::{Crossing, Omission};
pub use declaration::{Declaration, Declared, Founding, MAX_LABELS, MAX_TRACKS, SelectionError, Subject};
pub use delta::{
    Derived, Element, Grid, Hint, LowRank, Outline, Packed, Patch, Precision, View, coded_len, delta_len,
    pack, widen, write_recipes,
};
pub use description::{Description, escape_bidi};
pub use diagnosis::{Diagnosis, DiskTrouble, HookFailure, Line};
pub use driftnet_base::{BitSet, BoatId, XorSet};
pub use driftnet_verdict as verdict;
pub use envelopes::Envelopes;
pub use hash::Hash;
pub use hook::Hook;
pub use index::Index;
pub use instruction::{Hold, Instruction, Task};
pub use keys::{FrameKey, Generation, KeyError, Public, Role, Secret, SigningKey, role};
pub use log_piece::{LogPiece, MAX_LOG_SIZE, printable};
pub use manifest::{BLOCK_SIZE, Cut, Delta, Layout, Manifest, Model, Part, Release, ReleaseId, Version};
pub use math::{Direct, Math};
pub use missing_list::{ListAuthor, MissingList, PAGE_SIZE, Page, Stamp};
pub use moment::MaySwitch;
pub use parallel::{join, map_in_parallel};
pub use planes::Width;
pub use question::Question;
pub use reach::{Earshot, RadioReach};
pub use record::{Content, MAX_RECORD_SIZE, Record, RecordId, Rollback};
pub use report::{Health, MAX_REPORT_SIZE, Report, Score, State, SteppedBack, Waiting};
pub use roster::{Member, Roster};
pub use rotation::Rotation;
pub use signed::{Signature, Verified, VerifyError};
pub use slice::Slice;
pub use source::{MemoryModel, ModelError, ModelFile, ModelSource, block_range, places};
pub use split_report::SplitReport;
pub use stage::{Audience, RetryOrder, Stage};
pub use summary::Summary;
pub use testimony::Testimony;
pub use track::{BadName, Label, Selection, TrackName};
pub use trust::{Charter, Epoch, FleetId, Trust};
pub use voucher::{Fingerprint, Licence, Talk};
pub use warrant::ListKey;
