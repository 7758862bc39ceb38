//! What the launcher, the daemon and the packaged program say to each other. All of it is JSON.
//!
//! A boat's launcher may be years older than its daemon, so nothing here may be renamed or removed. Both sides ignore
//! fields and lines that they do not know.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{Slot, Slots};

/// The environment variable that holds the daemon's [`Briefing`]. If it is set, the daemon's standard input is a socket
/// to the launcher, which carries one [`ToDaemon`] or [`ToLauncher`] on each line.
pub const BRIEFING: &str = "DRIFTNET_LAUNCH";

/// Begins the reason for a trial that passed, and could not be saved.
pub const CANNOT_SAVE: &str = "cannot save the slots";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Briefing {
    /// The launcher's process. What `activate` leaves running lives as long as that does.
    pub pid: u32,
    pub launch: Launch,
    pub slots: Slots,
    /// The file of the config's slot, to be laid over the boat's own.
    pub overlay: Option<PathBuf>,
    /// The newest format of the data folder that the packaged program reads. The daemon must write no later one.
    pub format: Option<u32>,
    /// The run before this one ended on request, or was a trial or a look back. So this start follows no crash.
    pub is_planned: bool,
    /// The last [`ToLauncher::Handover`] of an earlier daemon.
    pub handover: String,
}

/// What one run of the daemon consists of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Launch {
    /// At most one of each kind, the least proven first. With none, the packaged program runs on the boat's own config.
    pub slots: Vec<Slot>,
    pub trial: Option<Trial>,
    pub look_back: Option<LookBack>,
}

/// One short run without some kept slots, by which a boat that has long heard nothing finds out whether they are the cause.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LookBack {
    pub without: Vec<Slot>,
    pub limit_s: u32,
}

/// The daemon that asks for a trial sets its limits, because they depend on the radio.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trial {
    pub slot: Slot,
    /// Seconds from the start until [`ToLauncher::InContact`] must have come.
    pub contact_s: u32,
    /// Seconds from the start until the slot must have been kept.
    pub limit_s: u32,
}

impl Trial {
    /// The `contact_s` of a return to a slot that has passed a trial before, for which the boat needs no shore.
    pub const NO_CONTACT: u32 = u32::MAX;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToLauncher {
    /// The protocol loop's answer to each [`ToDaemon::Ping`].
    Alive,
    /// The daemon is about to end, so that this trial can begin.
    Try(Trial),
    /// The daemon is about to end, so that this look back can begin.
    LookBack(LookBack),
    /// The daemon on trial has a way to shore, so it would hear a rollback.
    InContact,
    /// The slot on trial has proved itself.
    Keep,
    /// Takes the slot out of use, and clears its attempts. A daemon that runs from it is about to end.
    Forget(Slot),
    /// What the trial is still waiting for, which is the reason if its time runs out.
    Lacking(String),
    /// The error with which the daemon is about to end.
    Failing(String),
    /// Text for the next daemon. The launcher holds it in memory, and does not read it.
    Handover(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToDaemon {
    /// Comes once a second.
    Ping,
    /// The slot on trial is kept, and that is synced to the disk.
    Kept,
}

/// What `driftnet slot` prints.
#[derive(Debug, Serialize, Deserialize)]
pub struct Station {
    pub data: PathBuf,
    /// `None` if the second place is another fleet's.
    pub second: Option<PathBuf>,
    /// The boat's number, if that can be read.
    pub boat: Option<u16>,
    /// The number of the user as whom the daemon runs. A daemon that root starts becomes the data folder's owner.
    pub user: u32,
    /// The newest format of the data folder that this program reads.
    pub format: u32,
}

/// What `driftnet slot NAME` prints, if that release is signed, staged for this boat, intact and not rolled back.
#[derive(Debug, Serialize, Deserialize)]
pub struct Verified {
    pub file: PathBuf,
}
