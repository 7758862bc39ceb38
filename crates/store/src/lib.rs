//! The crash-safe disk: records, chunks, versions and `current`.

mod contents;
mod job;

pub use contents::{Contents, Mark, version_folder};
pub use job::{ChunkRef, Done, Job, JobError, Lacks, Lane};
