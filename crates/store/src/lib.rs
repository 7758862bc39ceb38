//! The crash-safe disk: records, chunks, versions and `current`.
//!
//! The protocol asks for [`Job`]s and a [`Store`] runs them on a [`Disk`]. A power cut at any moment leaves
//! a version that verifies, and loses nothing that a job confirmed. crates/store/README.md has the layout.

mod archive;
mod build;
mod cache;
mod checkpoint_file;
mod chunks;
mod contents;
mod disk;
mod durable;
mod files;
mod forget;
mod format;
mod job;
mod log;
mod memos;
mod packs;
mod parity;
mod paths;
mod preloaded;
mod provision;
mod reading;
mod records;
mod repair;
mod scrub;
mod second;
mod service_record;
mod shape;
mod sources;
mod spare_models;
mod spares;
mod stock;
mod store;
mod unproven;
mod versions;
mod watched;

pub use archive::{Volume, VolumeFile};
pub use checkpoint_file::{CHECKPOINT, KeptCheckpoint, Place};
pub use contents::{Checkpoint, Contents, Mark};
pub use disk::{Disk, Entry, Kind, RealDisk};
pub use durable::HOLDS_ARE_TIMED;
pub use files::ModelFiles;
pub use forget::Past;
pub use format::{FORMAT, check_format};
pub use job::{ChunkRef, Done, Fate, Job, JobError, Lacks, Lane, Noted, Repairs, Scrub};
pub use memos::{Memo, MemoWriter, Saving, keep_memos_of, sign_memos_as};
pub use packs::{StoredDelta, chunks_in};
pub use paths::{
    AUDIT, CHUNKS, CURRENT, DETECTORS, RECORDS, SERVICE_RECORD, VERSIONS, chunk_file, current_link, of_track,
    parity_file, version_folder, version_in,
};
pub use reading::Reading;
pub use second::{Kept, Remembered, SECOND_CHARTER, SECOND_RECORDS, SecondChange};
pub use service_record::{Identity, Service, ServiceRecord, Settled};
pub use spare_models::SpareModel;
pub use spares::{SECOND_DELTAS, SpareDelta, Spared};
pub use store::{Store, StoreError};
