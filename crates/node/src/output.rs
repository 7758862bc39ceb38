//! What a node asks of the world.

use std::{collections::VecDeque, path::PathBuf};

use bytes::Bytes;
use driftnet_base::RadioNumber;
pub use driftnet_release::Hook;
use driftnet_release::{Allowance, BoatId, Record, Stage, TrackName, Verified, Version};
use driftnet_store::{ChunkRef, Job, JobError};
use serde::{Deserialize, Serialize};

use crate::wire::Unsealed;

/// What the node has asked for and told of, in order. Frames are not here: they wait in the egress.
///
/// `E` is for code that wraps a node and has events of its own.
pub struct Outputs<E = Event> {
    queue: VecDeque<Queued<E>>,
    /// The track whose code is running, which its events and commands are about. At other times it is the default one.
    pub track: TrackName,
}

enum Queued<E> {
    Output(Output<E>),
    Notice(Notice),
}

impl<E> Default for Outputs<E> {
    fn default() -> Self {
        Self { queue: VecDeque::new(), track: TrackName::DEFAULT }
    }
}

impl<E: From<Event>> Outputs<E> {
    pub fn push(&mut self, output: Output<E>) {
        self.queue.push_back(Queued::Output(output));
    }

    /// Attributes every output of `act` to this track.
    pub(crate) fn on_track<T>(&mut self, track: TrackName, act: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.track, track);
        let result = act(self);
        self.track = before;
        result
    }

    pub fn notice(&mut self, notice: Notice) {
        self.queue.push_back(Queued::Notice(notice));
    }

    /// The next output. Any notices ahead of it are dropped.
    pub fn pop(&mut self) -> Option<Output<E>> {
        let Queued::Output(output) = self.queue.pop_front()? else { return self.pop() };
        Some(output)
    }

    /// Whether a command for the track's detector has yet to be taken.
    pub(crate) fn has_command(&self, track: TrackName) -> bool {
        self.queue
            .iter()
            .any(|it| matches!(it, Queued::Output(Output::Detector(call)) if call.track == track))
    }

    /// The next notice, unless an output is ahead of it.
    pub fn pop_notice(&mut self) -> Option<Notice> {
        match self.queue.pop_front()? {
            Queued::Notice(notice) => return Some(notice),
            output => self.queue.push_front(output),
        }
        None
    }

    pub fn job(&mut self, job: Job) {
        self.push(Output::Job(job));
    }

    pub fn event(&mut self, event: E) {
        self.event_of(self.track, event);
    }

    pub fn event_of(&mut self, track: TrackName, event: E) {
        self.push(Output::Event(track, event));
    }

    pub fn disk_error(&mut self, error: &impl ToString) {
        self.event(Event::DiskError { error: error.to_string() }.into());
    }

    /// An error is a refusal.
    pub fn answer(&mut self, ticket: Ticket, result: Result<(), String>) {
        self.push(Output::Submitted { ticket, result: result.map_err(Unconfirmed::Refused) });
    }
}

/// How an order ends, if it is not done and synced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unconfirmed {
    /// The order has no effect, and never will.
    #[error("{0}")]
    Refused(String),
    #[error("it is in force, but not synced in every place, so it may be lost; see to the disk: {0}")]
    Unsynced(String),
    /// The order was sent to the log that shores share, and no answer came.
    #[error("the order was sent to the shared log, and may or may not be in it: {0}")]
    Unknown(String),
    /// A token has ordered a rollback, and shore cannot yet tell whether the token stands.
    #[error(
        "the rollback is not signed yet, because {0}. Shore signs it when a boat answers, if the token stands and shore has \
         not restarted; `driftnet rollback` on shore's own computer signs it at once"
    )]
    Kept(String),
    #[error(
        "the release is published, but no other shore has all of it yet; keep your copy until `driftnet status` shows \
         that another holds it"
    )]
    Uncopied,
}

impl Unconfirmed {
    /// The answer to an order that is in force, given how its save has ended in each place.
    pub fn unless_in_both(data: Result<(), String>, second: Result<(), String>) -> Result<(), Self> {
        Err(Self::Unsynced(match (data, second) {
            (Ok(()), Ok(())) => return Ok(()),
            (Ok(()), Err(why)) => format!("it is saved only in the data folder ({why})"),
            (Err(why), Ok(())) => format!("it is saved only in the second place ({why})"),
            (Err(why), Err(_)) => format!("it is synced nowhere, so a restart may undo it ({why})"),
        }))
    }
}

/// Matches an [`Output::Submitted`] to the request that it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// What a node tells the code that wraps it, through [`Node::poll_notice`](crate::Node::poll_notice).
pub enum Notice {
    /// A boat's signed report has reached shore. It is not verified yet.
    Report(Bytes),
    /// A report has come by the backhaul, which passes it on itself.
    ForwardedReport(Bytes),
    /// The answer to [`Node::read_chunk`](crate::Node::read_chunk), with the bytes if they were sound.
    ChunkRead(ChunkRef, Option<Bytes>),
    /// The answer to [`Node::save_chunk`](crate::Node::save_chunk).
    ChunkSaved { chunk: ChunkRef, is_saved: bool },
    /// A submission is [held](crate::Node::hold_submissions).
    Held(Ticket),
    /// These new records are about to be saved: the operator's, with a ticket, or else a neighbour's. Shore can still
    /// [annotate](crate::Node::annotate) them.
    Saving(Vec<Verified<Record>>, Option<Ticket>),
    /// The first save of a stage has ended, or it was on the disk at the start. [`Event::HeardStage`] follows.
    StageSaved(Box<Stage>),
    /// The order in this note of shore's has taken effect.
    InForce(Bytes),
    /// The end of a job that only shore asks for.
    Archived(Result<(), JobError>),
    /// A `Job::SaveCountdowns` has ended. If it failed, the next makes up for that.
    CountdownsSaved,
    /// The answer to a `Job::ListVolumes`.
    VolumesListed(Result<Vec<String>, JobError>),
    /// The answer to a `Job::ReadVolume`.
    VolumeRead(Option<driftnet_store::VolumeFile>),
    /// A save in the second place has ended, or the read that was too slow for the start.
    SecondAnswered {
        /// Notes that the second place held, and that may not have been known at the start.
        found: Vec<Bytes>,
        /// All that the second place holds is now known.
        was_read: bool,
        /// At the start, no station had used the second place.
        was_blank: bool,
    },
    /// The node has acted on all that it knows. This comes at least once a second.
    Reviewed {
        has_neighbours: bool,
        /// Whether some neighbour may hold records that this node lacks.
        in_doubt: bool,
    },
}

/// `E` is for code that wraps a node and has events of its own.
#[derive(Debug)]
pub enum Output<E = Event> {
    /// Seal the frame and send it on that radio, to one neighbour or to all in range.
    Send { radio: RadioNumber, to: Option<BoatId>, datagram: Unsealed },
    /// Run the job on its lane, then call [`Node::handle_done`](crate::Node::handle_done).
    Job(Job),
    /// Run the command, then call [`Node::handle_detector`](crate::Node::handle_detector). One at a time on each track.
    Detector(DetectorCall),
    /// Stop the track's running command before handling any further output, and give no answer for it.
    AbortDetector(TrackName),
    /// Run the `health` command, beside any other, then call [`Node::handle_sample`](crate::Node::handle_sample).
    /// If it cannot be run, call [`Node::handle_no_sample`](crate::Node::handle_no_sample).
    /// One at a time on each track.
    Sample(DetectorCall),
    /// `Ok` means synced. Shore's own records have tickets too, which nobody waits for.
    Submitted { ticket: Ticket, result: Result<(), Unconfirmed> },
    /// An event that is about no track comes with the default one.
    Event(TrackName, E),
}

impl Output {
    pub fn map_event<E>(self, wrap: impl FnOnce(Event) -> E) -> Output<E> {
        match self {
            Self::Send { radio, to, datagram } => Output::Send { radio, to, datagram },
            Self::Job(job) => Output::Job(job),
            Self::Detector(call) => Output::Detector(call),
            Self::AbortDetector(track) => Output::AbortDetector(track),
            Self::Sample(call) => Output::Sample(call),
            Self::Submitted { ticket, result } => Output::Submitted { ticket, result },
            Self::Event(track, event) => Output::Event(track, wrap(event)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DetectorCall {
    pub track: TrackName,
    pub hook: Hook,
    pub version: Version,
    /// Relative to the data folder.
    pub folder: PathBuf,
}

/// How one of the detector's commands ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Passed,
    /// The command ran, and said no or overran its limit.
    Failed,
    /// The command is not set, could not be started, or was cut off from outside. That says nothing of the version.
    /// For `may_switch`, this is any end but a yes or a no.
    DidNotRun,
}

impl Answer {
    /// The answer of a command that ran.
    pub fn of(passed: bool) -> Self {
        if passed { Self::Passed } else { Self::Failed }
    }

    /// The answer of a command that is not set.
    pub fn unset(hook: Hook) -> Self {
        if hook.passes_unset() { Self::Passed } else { Self::DidNotRun }
    }
}

/// Something that is worth a line in the log. A record is "heard" once it is verified and its save has ended, or
/// shore has given up waiting for that.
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
    /// The operator has ordered some boats to try this version again.
    HeardRetry {
        version: Version,
        included: bool,
    },
    /// An admin has let some boats switch to this version without asking `may_switch`.
    HeardWaiver {
        version: Version,
        included: bool,
    },
    HeardRollback {
        version: Version,
    },
    /// Shore has ordered a hold, of which this much is left. Zero ends one.
    HeardHold {
        seconds: u32,
    },
    /// The operator has paused the version's rollout, or resumed it.
    HeardPause {
        version: Version,
        is_paused: bool,
    },
    /// An order about the air binds the station from now on, for so many seconds. `Usual` says that none does any more.
    Deliveries {
        allowance: Allowance,
        seconds: u32,
    },
    /// The driver is to call [`Node::send_log`](crate::Node::send_log).
    HeardLogRequest,
    /// The root has changed the fleet's keys or boats.
    HeardAmendment {
        /// Counted from 1.
        number: u32,
    },
    /// The root has added a track to the fleet, or changed a label or a track's key.
    HeardDeclaration {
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
    /// The version has passed its `check`, and `may_switch` has said "not now". The boat goes on asking.
    AwaitingMoment {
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
    /// The detector was down when this version failed, and is back, so the version gets another try.
    Retrying {
        version: Version,
    },
    /// The boat's own scores fell on this version, and its stage lets it try the one before. It tries the two in turn
    /// until that `has_helped`, and then stays back.
    SteppedBack {
        version: Version,
        has_helped: bool,
    },
    /// The boat is no longer testing this version, or staying back from it.
    StepBackEnded {
        version: Version,
    },
    /// No place takes a write, so the boat may have forgotten a rollback of this version, which was on trial. It runs an
    /// older one until it has met a station, unless it can load none, so that this one `is_kept`.
    Unproven {
        version: Version,
        is_kept: bool,
    },
    /// Bytes of this version are corrupt on disk.
    Damaged {
        version: Version,
    },
    /// Something unsigned was found in this version's folder, and removed, or a file's mode was set back.
    Tampered {
        version: Version,
    },
    /// This version is rolled back or corrupt, and no sound one was confirmed in time. The detector's `stop` has succeeded.
    NothingToRun {
        version: Version,
    },
    /// This version is rolled back or corrupt, and `stop` has failed, so the detector may still run it. The boat keeps
    /// trying both to stop and to replace it.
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
    /// The link from this station, or the station's own radio, carries far less than `radio.rate` says. The transfer goes on,
    /// as fast as that allows.
    SlowerThanRate {
        boat: BoatId,
        measured_bps: u64,
        configured_bps: u64,
    },
    DiskError {
        error: String,
    },
    /// The second place cannot be used, so only the data folder remembers rollbacks. The station keeps trying.
    SecondPlaceFailed {
        error: String,
    },
}
