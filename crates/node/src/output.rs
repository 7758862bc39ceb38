//! What a node asks of the world.

use std::{collections::VecDeque, path::PathBuf};

use bytes::Bytes;
use driftnet_release::{BoatId, Version};
use driftnet_store::Job;
use serde::{Deserialize, Serialize};

use crate::{
    Ticket,
    shore::{Deed, Entry, Verdict},
};

/// The queue of all that a node asks for, but for frames.
#[derive(Default)]
pub(crate) struct Outputs(VecDeque<Output>);

impl Outputs {
    pub fn push(&mut self, output: Output) {
        self.0.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.0.pop_front()
    }

    pub fn job(&mut self, job: Job) {
        self.push(Output::Job(job));
    }

    pub fn event(&mut self, event: Event) {
        self.push(Output::Event(event));
    }

    pub fn disk_error(&mut self, error: &impl ToString) {
        self.event(Event::DiskError { error: error.to_string() });
    }
}

#[derive(Debug)]
pub enum Output {
    /// One datagram, to one neighbour or to all in range.
    Send {
        to: Option<BoatId>,
        datagram: Bytes,
    },
    /// Run it on its lane, then call [`Node::handle_done`](crate::Node::handle_done).
    Job(Job),
    /// Run the command, then call [`Node::handle_detector`](crate::Node::handle_detector). One at a time.
    Detector(DetectorCall),
    /// Stop the running command before handling any further output, and give no answer for it.
    AbortDetector,
    /// Run the `health` command, beside any other, then call [`Node::handle_sample`](crate::Node::handle_sample).
    /// One at a time.
    Sample(DetectorCall),
    /// `Ok` means synced. Shore's own records have tickets too, which nobody waits for.
    Submitted {
        ticket: Ticket,
        result: Result<(), String>,
    },
    Event(Event),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DetectorCall {
    pub hook: Hook,
    pub version: Version,
    /// Relative to the data folder.
    pub folder: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hook {
    /// Is this built model fit to load?
    Check,
    /// `current` points at it. Load it, and confirm that it loaded.
    Activate,
    /// The disk will not move `current`. Load it from its own folder, and confirm that it loaded.
    ActivateFolder,
    /// How well is it doing?
    Health,
    /// Run nothing: this version is rolled back, and you have confirmed no other in time.
    Stop,
}

impl Hook {
    pub fn loads(self) -> bool {
        matches!(self, Self::Activate | Self::ActivateFolder)
    }

    /// The answer if there is no such command. A detector without `activate` follows `current` by itself, but none
    /// leaves `current`, or stops, without being told.
    pub fn passes_unset(self) -> bool {
        matches!(self, Self::Check | Self::Activate)
    }
}

/// Worth a line in the log. A record is "heard" once it is verified and its save has ended, which is before
/// anything is done about it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    HeardRelease {
        version: Version,
    },
    HeardStage {
        version: Version,
        percent: f64,
        included: bool,
    },
    HeardRollback {
        version: Version,
    },
    /// The root has changed the fleet's keys or boats.
    HeardAmendment {
        /// Counted from 1.
        number: u32,
    },
    /// This many of the delta's chunks are verified and on disk.
    Progress {
        version: Version,
        held: u16,
        chunks: u16,
    },
    /// The whole delta is verified and on disk. Said again at every start.
    Delivered {
        version: Version,
    },
    Built {
        version: Version,
    },
    /// The detector loaded it, and a restart will come back to it.
    Activated {
        version: Version,
    },
    LoadFailed {
        version: Version,
        hook: Hook,
    },
    /// Bytes of this version rotted on disk.
    Damaged {
        version: Version,
    },
    /// Something unsigned was found in this version's folder, and removed, or a file's mode was set back.
    Tampered {
        version: Version,
    },
    /// This version is rolled back, and no fallback was confirmed in time. The detector's `stop` has succeeded.
    NothingToRun {
        version: Version,
    },
    /// The same, but `stop` failed too, so the detector may still run this version. The boat keeps trying both.
    StopFailed {
        version: Version,
    },
    /// Symbols from the air decoded to the wrong bytes, and were dropped.
    BadSymbols {
        version: Version,
    },
    /// This boat vouched for symbols that seem to be wrong. A long ban means that it has been captured.
    Banned {
        boat: BoatId,
        seconds: u64,
    },
    /// At shore, with each `HeardStage`: the boats that the stage includes.
    Cohort {
        version: Version,
        percent: f64,
        boats: Vec<BoatId>,
    },
    /// At shore: a new entry in the audit log.
    Audit {
        entry: Box<Entry>,
    },
    /// Shore could not take the step that was due, and needs the operator.
    CannotSign {
        reason: String,
    },
    DiskError {
        error: String,
    },
}

impl Event {
    pub fn needs_operator(&self) -> bool {
        let Self::Audit { entry } = self else {
            return matches!(
                self,
                Self::CannotSign { .. } | Self::NothingToRun { .. } | Self::StopFailed { .. }
            );
        };
        let Deed::Judged { finding, .. } = &entry.deed else { return matches!(entry.deed, Deed::Alerted(_)) };
        finding.alert || finding.verdict == Verdict::Sick
    }
}
