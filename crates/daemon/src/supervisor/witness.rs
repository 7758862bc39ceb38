//! How a revert's load ended, for when the daemon does not live to hear that.
//!
//! The supervisor of such a load sees it to its end, and notes a success in memory. The deputy and the next daemon then
//! have no need to stop the detector.

use std::{path::PathBuf, time::Duration};

use driftnet_host::{boot_notes::BootNotes, replica::boot_clock::since_boot};
use driftnet_release::ReleaseId;
use serde::{Deserialize, Serialize};

/// What a supervisor is told of a load that is to replace a forbidden model.
#[derive(Clone, Serialize, Deserialize)]
pub struct Witness {
    pub notes: BootNotes,
    /// On the boot clock. With no daemon the command is killed then, so that the deputy's `stop` does not run beside it.
    pub until: Duration,
    pub folder: PathBuf,
    pub rolled_back: Vec<ReleaseId>,
}

#[derive(Serialize, Deserialize)]
pub struct Loaded {
    /// On the boot clock.
    pub at: Duration,
    /// The version that the detector has confirmed, relative to the data folder.
    pub folder: PathBuf,
    /// The rolled-back versions that it may have had before.
    pub rid_of: Vec<ReleaseId>,
}

impl Witness {
    /// Without the note, the worst is a needless `stop`.
    pub(super) fn note_success(&self) {
        let loaded =
            Loaded { at: since_boot(), folder: self.folder.clone(), rid_of: self.rolled_back.clone() };
        let _ = self.notes.replace(&loaded);
    }
}

/// For the supervisor's command line.
pub(super) fn to_word(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the store's own paths are UTF-8")
}

pub(super) fn from_word<T: for<'a> Deserialize<'a>>(word: &str) -> serde_json::Result<T> {
    serde_json::from_str(word)
}
