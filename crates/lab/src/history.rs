//! The record of a run: one JSON object a line, in time order.

use std::{
    borrow::Cow,
    io::{self, Write},
    ops::Not,
};

use driftnet_release::Allowance;
use driftnet_release::TrackName;
use driftnet_shore::AuditAction;
use serde::{Deserialize, Serialize};

use crate::{
    hostile::{Charge, Tactic},
    misbehaviour::Misbehaviour,
    moment::Reply,
    scenario::{DiskFault, FACTORY, HoldBack, Point, Rot, Version},
    units::{Shift, Size, Span},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Seconds from time zero, so negative during the warm-up.
    pub t: f64,
    pub boat: String,
    #[serde(default, skip_serializing_if = "TrackName::is_default")]
    pub track: TrackName,
    #[serde(flatten)]
    pub event: Happening,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Happening {
    // What the lab did.
    /// The first line: the model that every boat starts with.
    Install {
        version: Version,
        hash: String,
        /// The names of any shores but the one whose line this is.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        further_shores: Vec<String>,
    },
    /// The boat does not run the line's track.
    OnlyRelays,
    Publish {
        version: Version,
        delta: Size,
        base: Version,
        starts: bool,
        hash: String,
    },
    Rollout {
        version: Version,
        stages: Vec<f64>,
        soak: Span,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        hold_back: Option<HoldBack>,
        #[serde(default, skip_serializing_if = "Not::not")]
        step_back: bool,
    },
    /// The operator has ordered a pause. It is in force from its entry in the audit log.
    #[serde(rename = "pause-rollout")]
    PauseRollout {
        version: Version,
    },
    /// Said by shore, once it is synced; and so is a rollback that shore decided on.
    Stage {
        version: Version,
        percent: f64,
        includes: Vec<String>,
        #[serde(default, skip_serializing_if = "Not::not")]
        step_back: bool,
    },
    Rollback {
        version: Version,
        via: String,
    },
    /// A hold has been ordered for this boat, which has yet to hear of it.
    OrderDeliveries {
        allowance: Allowance,
        time: Span,
    },
    Hold {
        #[serde(rename = "for")]
        time: Span,
    },
    Rotate,
    /// While this is on, the shore is a spare that no boat hears.
    Rehearsal {
        is_on: bool,
    },
    Inspected(Box<crate::checker::Standing>),
    Vouch,
    Revoke,
    Cut,
    Heal,
    /// Stations with the same `side` still reach each other.
    #[serde(rename = "cut-backhaul")]
    CutBackhaul {
        side: usize,
    },
    #[serde(rename = "heal-backhaul")]
    HealBackhaul,
    /// This follows a `Kill`, after which the station never starts again.
    Destroy,
    Move {
        by: Point,
        over: Span,
    },
    Radio {
        loss: f64,
    },
    Rate {
        times: f64,
    },
    #[serde(rename = "radio-off")]
    RadioOff,
    #[serde(rename = "radio-on")]
    RadioOn,
    #[serde(rename = "gate-off")]
    GateOff,
    #[serde(rename = "gate-on")]
    GateOn,
    /// A cut, a heal, a change of loss or a switch on one of several radios.
    #[serde(rename = "one-radio")]
    OneRadio {
        radio: driftnet_node::RadioNumber,
        change: Box<Happening>,
    },
    Weather {
        by: f64,
        over: Span,
    },
    Kill,
    Start,
    Pause,
    Resume,
    #[serde(rename = "power-cut")]
    PowerCut,
    Snapshot,
    Restore {
        #[serde(default, skip_serializing_if = "Not::not")]
        spares_second: bool,
    },
    Wipe {
        #[serde(default, skip_serializing_if = "Not::not")]
        spares_second: bool,
    },
    /// The boat has restarted on a copy of that boat's data folder. Its second place is untouched.
    #[serde(rename = "copy-data")]
    CopyData {
        from: String,
    },
    /// Another hull has started on a copy of all that the boat has, and runs under its name. That hull has no more lines.
    Clone {
        onto: String,
    },
    /// That hull has sailed out of everyone's range.
    #[serde(rename = "lose-clone")]
    LoseClone,
    Rot {
        what: Rot,
        /// Those whose model or delta was hit.
        #[serde(default)]
        versions: Vec<Version>,
    },
    #[serde(rename = "fill-disk")]
    FillDisk,
    #[serde(rename = "free-disk")]
    FreeDisk,
    #[serde(rename = "read-only")]
    ReadOnly {
        #[serde(default, skip_serializing_if = "Not::not")]
        spares_second: bool,
    },
    Writable {
        #[serde(default, skip_serializing_if = "Not::not")]
        spares_second: bool,
    },
    /// One of those four befell the second place alone. The daemon goes on.
    Second {
        what: Mishap,
    },
    Detector {
        misbehaviour: Misbehaviour,
    },
    #[serde(rename = "may-switch")]
    MaySwitch {
        reply: Reply,
    },
    /// A waiver has been ordered for this boat. Shore may yet refuse it.
    Waive {
        version: Version,
    },
    #[serde(rename = "fail-disk")]
    FailDisk {
        what: DiskFault,
        over: Span,
    },
    Skew {
        by: Shift,
    },
    Hostile {
        tactic: Tactic,
        #[serde(default, skip_serializing_if = "Charge::is_default")]
        charge: Charge,
    },
    /// The last line.
    End,

    // What a boat said. It may say the first four again after a restart.
    HeardStage {
        version: Version,
        percent: f64,
    },
    HeardRollback {
        version: Version,
    },
    HeardPause {
        version: Version,
        is_paused: bool,
    },
    HeardHold {
        seconds: u32,
    },
    Deliveries {
        allowance: Allowance,
        seconds: u32,
    },
    HeardLogRequest,
    /// A shore has had this boat's log.
    GotLog {
        whom: String,
        is_exact: bool,
    },
    HeardAmendment {
        number: u32,
    },
    Delivered {
        version: Version,
    },
    /// The boat has synced the fact that the version loaded.
    Activated {
        version: Version,
    },
    /// The boat takes no symbols from that station for a while.
    Banned {
        whom: String,
        seconds: u64,
    },
    LoadFailed {
        version: Version,
    },
    /// The boat is testing the version against the one before, or stays back from it once that `has_helped`.
    SteppedBack {
        version: Version,
        has_helped: bool,
    },
    StepBackEnded {
        version: Version,
    },
    /// The boat has found corruption in the version's model or delta.
    Damaged {
        version: Version,
    },

    /// The boat has made the factory version whole again.
    FactoryMended,
    /// Shore would not take the release that it was handed.
    Refused {
        version: Version,
    },

    /// One of several shores has answered the order of this event, counted from 1.
    Answered {
        order: usize,
        answer: Answer,
    },

    /// An entry of shore's audit log.
    Audit {
        version: Version,
        action: AuditAction,
    },

    // What the lab saw.
    /// The stand-in for the detector opened this model and hashed it.
    Running {
        version: Version,
        hash: String,
    },
    /// In `sim`: the stand-in will be slow to confirm the model that it has just loaded.
    WillConfirmLate,
    /// In `sim`: the stand-in for `may_switch` has said yes to this version.
    SaidYes {
        version: Version,
    },
    /// These are in its range from now on. Said only while it has lost a rollback.
    InRange {
        stations: Vec<String>,
    },
    /// The stand-in was told to run nothing.
    Stopped,
    SentBad {
        version: Version,
    },
    /// In `sim`: it sent a symbol of a version that some station knows to be rolled back. At most one line a second.
    SentRolledBack {
        version: Version,
    },
    NoFallback {
        /// The versions that it should have had, and had not.
        #[serde(default)]
        lacks: Vec<Version>,
    },
    /// The boat said `delivered`, but the whole delta is not synced on its disk.
    FalseDelivery {
        version: Version,
    },
    /// In `sim`: the boat's status named this version, and its detector had another or none.
    FalseStatus {
        version: Version,
    },
    /// In `sim`: the boat has started, and neither of its places takes a write.
    StartedUnwritable,
    /// In `sim`: the boat's detector had this version, and the boat had ruled that out.
    RuledOut {
        version: Version,
    },
    /// In `sim`: from now on, this shore's status says this of a boat that has a clone.
    SaysOfClone {
        whom: String,
        is_alerting: bool,
        /// Whether it clears the boat of a rollback, or calls its hold confirmed.
        believes_it: bool,
    },
    /// At the end, this shore reached a majority, and its log lacked an order that had been confirmed.
    OrderLost {
        order: usize,
    },
    /// At the end, this shore's log had an order that had been refused.
    RefusedOrderObeyed {
        order: usize,
    },
    /// The daemon stopped, or failed to start, without being asked.
    Exited {
        reason: String,
    },

    /// Made by [`Happening::on`]. No history has this, because the director moves the track into the line.
    #[serde(skip)]
    OnTrack {
        track: TrackName,
        event: Box<Self>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Confirmed,
    Refused(String),
    /// The shore died, or lost its majority, while the order was under way. The order may have taken effect.
    Unknown,
}

/// What can befall either of a station's places apart from the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mishap {
    Restore,
    Wipe,
    ReadOnly,
    Writable,
}

impl Happening {
    /// Adds the track, where the version does not tell it.
    pub fn on(self, track: TrackName) -> Self {
        let is_unclear = self.is_about_a_track() && self.version().is_none_or(|version| version == FACTORY);
        if is_unclear && !track.is_default() { Self::OnTrack { track, event: Box::new(self) } } else { self }
    }

    pub fn version(&self) -> Option<Version> {
        match *self {
            Self::Install { version, .. }
            | Self::Publish { version, .. }
            | Self::Rollout { version, .. }
            | Self::Stage { version, .. }
            | Self::Rollback { version, .. }
            | Self::HeardStage { version, .. }
            | Self::SteppedBack { version, .. }
            | Self::Audit { version, .. }
            | Self::Running { version, .. }
            | Self::PauseRollout { version }
            | Self::Waive { version }
            | Self::SaidYes { version }
            | Self::HeardRollback { version }
            | Self::HeardPause { version, .. }
            | Self::Delivered { version }
            | Self::Activated { version }
            | Self::LoadFailed { version }
            | Self::StepBackEnded { version }
            | Self::Damaged { version }
            | Self::Refused { version }
            | Self::SentBad { version }
            | Self::SentRolledBack { version }
            | Self::FalseDelivery { version }
            | Self::RuledOut { version }
            | Self::FalseStatus { version } => Some(version),
            _ => None,
        }
    }

    /// Anything else befalls a whole station, and so counts on every track.
    pub fn is_about_a_track(&self) -> bool {
        use Happening::*;
        self.version().is_some()
            || matches!(
                self,
                OnlyRelays
                    | FactoryMended
                    | WillConfirmLate
                    | Stopped
                    | NoFallback { .. }
                    | Rot { what: self::Rot::Running, .. }
            )
    }

    pub fn strikes_second(&self) -> Option<Mishap> {
        match *self {
            Self::Restore { spares_second: false } => Some(Mishap::Restore),
            Self::Wipe { spares_second: false } => Some(Mishap::Wipe),
            Self::ReadOnly { spares_second: false } => Some(Mishap::ReadOnly),
            Self::Writable { spares_second: false } => Some(Mishap::Writable),
            Self::Second { what } => Some(what),
            _ => None,
        }
    }

    /// Whether it ends the station's daemon, if only to start another.
    pub fn stops(&self) -> bool {
        matches!(
            self,
            Self::Kill
                | Self::PowerCut
                | Self::Restore { .. }
                | Self::Wipe { .. }
                | Self::CopyData { .. }
                | Self::Exited { .. }
        )
    }
}

/// The history as it would read if the fleet had only this track.
pub fn of_track(history: &[Line], track: TrackName) -> Cow<'_, [Line]> {
    let counts = |line: &Line| line.track == track || !line.event.is_about_a_track();
    if history.iter().all(counts) {
        history.into()
    } else {
        history.iter().filter(|line| counts(line)).cloned().collect()
    }
}

pub fn is_shore(history: &[Line], name: &str) -> bool {
    match history.first() {
        Some(Line { boat, event: Happening::Install { further_shores, .. }, .. }) => {
            further_shores.iter().chain([boat]).any(|shore| shore == name)
        }
        _ => name == "shore",
    }
}

pub fn write(history: &[Line], mut out: impl Write) -> io::Result<()> {
    for line in history {
        serde_json::to_writer(&mut out, line)?;
        writeln!(out)?;
    }
    out.flush()
}

pub fn read(text: &str) -> serde_json::Result<Vec<Line>> {
    serde_json::Deserializer::from_str(text).into_iter().collect()
}

/// The state of a station's daemon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    #[default]
    Awake,
    Paused,
    Down,
    /// Captured, for good. It can still be stopped and started.
    Hostile {
        tactic: Tactic,
        charge: Charge,
        acting: bool,
    },
}

impl Life {
    /// A paused boat is up. A hostile one is not, which leaves it out of every count.
    pub fn is_up(self) -> bool {
        matches!(self, Self::Awake | Self::Paused)
    }

    pub fn is_hostile(self) -> bool {
        matches!(self, Self::Hostile { .. })
    }

    pub fn after(self, event: &Happening) -> Self {
        match (self, event) {
            (_, &Happening::Hostile { tactic, charge }) => Self::Hostile { tactic, charge, acting: true },
            (Self::Hostile { tactic, charge, acting }, _) => {
                let starts = matches!(event, Happening::Start | Happening::Resume);
                Self::Hostile {
                    tactic,
                    charge,
                    acting: starts || acting && Self::Awake.after(event) == Self::Awake,
                }
            }
            (_, Happening::Restore { .. } | Happening::Wipe { .. } | Happening::CopyData { .. }) => {
                Self::Awake
            }
            _ if event.stops() => Self::Down,
            (Self::Awake, Happening::Pause) => Self::Paused,
            (Self::Down, Happening::Start) | (Self::Paused, Happening::Resume) => Self::Awake,
            _ => self,
        }
    }
}

/// Follows a station's lines, to tell when it may have lost records.
#[derive(Clone, Copy, Debug, Default)]
pub struct Memory {
    corrupted: bool,
}

impl Memory {
    /// A daemon keeps its records while it lives, so corruption in them counts only at the next start.
    pub fn is_lost_by(&mut self, before: Life, event: &Happening) -> bool {
        self.corrupted |= matches!(event, Happening::Rot { what: Rot::Records, .. });
        let lost = match event {
            Happening::Restore { .. } | Happening::Wipe { .. } | Happening::CopyData { .. } => true,
            Happening::Start => self.corrupted && before == Life::Down,
            _ => false,
        };
        self.corrupted &= !lost;
        lost
    }
}
