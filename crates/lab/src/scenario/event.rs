//! What happens in a scenario, and when.

use driftnet_release::{Allowance, TrackName};
use serde::{Deserialize, Serialize};

use super::{Boats, Point, RadioNumber, Selector, Version};
use crate::{
    hostile::{Charge, Tactic},
    misbehaviour::Misbehaviour,
    moment::Reply,
    units::{Share, Shift, Size, Span},
};

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    pub trigger: Trigger,
    pub action: Action,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Trigger {
    /// Counted from time zero.
    At(Span),
    When(When),
    /// Counted from the moment the previous event in the file fired, or from time zero if there is none.
    After(Span),
    /// As soon as this version's rollout has ended.
    Ended(Version),
}

/// As soon as any of `boats` holds this share of the version's delta.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct When {
    pub version: Version,
    pub boats: Boats,
    pub hold: Share,
    /// Instead, as soon as they hold that share of the chunks between them.
    #[serde(default)]
    pub together: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Action {
    Publish(Publish),
    Rollout {
        version: Version,
        stages: Option<Vec<f64>>,
        soak: Option<Span>,
        hold_back: Option<HoldBack>,
        #[serde(default)]
        gate: bool,
        #[serde(default)]
        step_back: bool,
        via: Option<Boats>,
        #[serde(default)]
        may_be_refused: bool,
    },
    PauseRollout {
        version: Version,
        via: Option<Boats>,
        #[serde(default)]
        may_be_refused: bool,
    },
    ResumeRollout {
        version: Version,
        via: Option<Boats>,
        #[serde(default)]
        may_be_refused: bool,
    },
    Stage {
        version: Version,
        percent: f64,
        #[serde(default)]
        step_back: bool,
        via: Option<Boats>,
        #[serde(default)]
        may_be_refused: bool,
    },
    Rollback {
        version: Version,
        via: Option<Boats>,
    },
    Hold {
        boats: Boats,
        #[serde(rename = "for")]
        time: Span,
        via: Option<Boats>,
    },
    Logs {
        boats: Boats,
        via: Option<Boats>,
    },
    Deliveries {
        allowance: Allowance,
        #[serde(rename = "for")]
        time: Option<Span>,
        via: Option<Boats>,
    },
    /// From the last `export` since the last rotation, or else from the records of the station that imports it.
    Rotate {
        via: Option<Boats>,
    },
    Export {},
    Token {
        name: String,
        #[serde(default)]
        revoke: bool,
    },
    ConfirmTokens {},
    /// Puts shore's snapshot back as `driftnet restore` would. What follows a `rehearsal` binds nobody, up to `swap-disks`.
    RestoreBackup {
        #[serde(default)]
        rehearsal: bool,
    },
    /// Shore starts on its snapshot, and what it had becomes the snapshot.
    SwapDisks {},
    /// Every order that shore has confirmed must hold now.
    Inspect {},
    /// The operator's word that a restored or replaced shore lacks nothing.
    Vouch {},
    Revoke {
        boats: Boats,
    },
    Cut {
        boats: Boats,
        radio: Option<RadioNumber>,
    },
    Heal {
        boats: Option<Boats>,
        radio: Option<RadioNumber>,
    },
    CutBackhaul {
        boats: Boats,
    },
    HealBackhaul {
        boats: Option<Boats>,
    },
    Destroy {
        boats: Boats,
    },
    Move {
        boats: Boats,
        by: Point,
        over: Span,
    },
    Radio {
        loss: Share,
        boats: Option<Boats>,
        radio: Option<RadioNumber>,
    },
    /// Their radios send this many times as fast as the scenario's `rate`. The stations are not told.
    Rate {
        times: f64,
        boats: Option<Boats>,
        radio: Option<RadioNumber>,
    },
    RadioOff {
        boats: Boats,
        radio: Option<RadioNumber>,
    },
    RadioOn {
        boats: Boats,
        radio: Option<RadioNumber>,
    },
    GateOff {
        boats: Boats,
    },
    GateOn {
        boats: Boats,
    },
    Weather {
        boats: Option<Boats>,
        by: f64,
        over: Option<Span>,
    },
    Kill {
        boats: Boats,
    },
    Start {
        boats: Boats,
    },
    Pause {
        boats: Boats,
    },
    Resume {
        boats: Boats,
    },
    Hostile {
        boats: Boats,
        tactic: Tactic,
        charge: Option<Charge>,
    },
    PowerCut {
        boats: Boats,
    },
    Snapshot {
        boats: Boats,
    },
    Restore {
        boats: Boats,
        place: Option<Site>,
    },
    Wipe {
        boats: Boats,
        place: Option<Site>,
    },
    CopyData {
        boats: Boats,
        from: String,
    },
    Clone {
        boats: Boats,
        onto: String,
    },
    LoseClone {
        boats: Boats,
    },
    Rot {
        boats: Boats,
        what: Rot,
    },
    FillDisk {
        boats: Boats,
    },
    FreeDisk {
        boats: Boats,
    },
    ReadOnly {
        boats: Boats,
        place: Option<Site>,
    },
    Writable {
        boats: Boats,
        place: Option<Site>,
    },
    FailDisk {
        boats: Boats,
        what: DiskFault,
        over: Span,
    },
    Skew {
        boats: Boats,
        by: Shift,
    },
    Detector {
        boats: Boats,
        misbehaviour: Misbehaviour,
    },
    /// If a scenario has this event, every boat has a `may_switch` command on every track.
    MaySwitch {
        boats: Boats,
        reply: Reply,
    },
    /// If a scenario has this event, a second person gives each of its stages and rollouts.
    TwoPeople {},
    /// The version's publisher tries each way to stage it alone.
    Overreach {
        version: Version,
    },
    Waive {
        version: Version,
        boats: Boats,
        via: Option<Boats>,
    },
}

/// The share of the fleet that a rollout leaves out of its last stage, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HoldBack {
    pub percent: f64,
    #[serde(rename = "for")]
    pub time: Span,
}

/// One of the two places in which a station keeps records. An event that names none strikes both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Site {
    Data,
    Second,
}

/// Errors that pass, and leave every byte as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskFault {
    /// Every operation fails with EMFILE.
    Descriptors,
    /// Every operation fails with EIO.
    Device,
    /// Reading a model or a chunk fails with EIO, and all else works.
    Reads,
}

/// Which part of a disk a `rot` event corrupts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rot {
    Chunks,
    Running,
    Records,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    #[serde(default)]
    pub track: TrackName,
    pub version: Version,
    pub delta: Size,
    pub base: Option<Version>,
    pub starts: Option<bool>,
    pub refused_by: Option<Boats>,
    pub health: Option<Share>,
    pub sick: Option<Boats>,
    pub sick_after: Option<Span>,
    pub via: Option<Boats>,
    #[serde(default)]
    pub may_be_refused: bool,
}

impl Event {
    /// Whether it cannot choose its boats before a stage has named the canaries.
    pub fn names_canaries(&self) -> bool {
        let via = if let Action::Rollback { via, .. } = &self.action { via.as_ref() } else { None };
        self.action.boats().or(via).is_some_and(|boats| boats.0.contains(&Selector::Canaries))
    }
}

impl Action {
    /// If this is an order that needs a majority: its `via`, and its `may_be_refused`.
    pub fn order(&self) -> Option<(Option<&Boats>, bool)> {
        match self {
            Self::Publish(Publish { via, may_be_refused, .. })
            | Self::Rollout { via, may_be_refused, .. }
            | Self::PauseRollout { via, may_be_refused, .. }
            | Self::ResumeRollout { via, may_be_refused, .. }
            | Self::Stage { via, may_be_refused, .. } => Some((via.as_ref(), *may_be_refused)),
            Self::Hold { via, .. } | Self::Logs { via, .. } => Some((via.as_ref(), false)),
            Self::Waive { via, .. } | Self::Deliveries { via, .. } => Some((via.as_ref(), false)),
            _ => None,
        }
    }

    /// The one radio that the action is for, if it names one.
    pub fn radio(&self) -> Option<RadioNumber> {
        match *self {
            Self::Cut { radio, .. }
            | Self::Heal { radio, .. }
            | Self::Radio { radio, .. }
            | Self::Rate { radio, .. }
            | Self::RadioOff { radio, .. }
            | Self::RadioOn { radio, .. } => radio,
            _ => None,
        }
    }

    /// The action's own `boats` key, if it has one.
    pub fn boats(&self) -> Option<&Boats> {
        match self {
            Self::Publish(_)
            | Self::Rollout { .. }
            | Self::PauseRollout { .. }
            | Self::ResumeRollout { .. }
            | Self::Stage { .. }
            | Self::Rollback { .. }
            | Self::Deliveries { .. }
            | Self::Rotate { .. }
            | Self::Export {}
            | Self::Token { .. }
            | Self::ConfirmTokens {}
            | Self::RestoreBackup { .. }
            | Self::SwapDisks {}
            | Self::Inspect {}
            | Self::TwoPeople {}
            | Self::Overreach { .. }
            | Self::Vouch {} => None,
            Self::Heal { boats, .. }
            | Self::HealBackhaul { boats }
            | Self::Radio { boats, .. }
            | Self::Rate { boats, .. }
            | Self::Weather { boats, .. } => boats.as_ref(),
            Self::Cut { boats, .. }
            | Self::RadioOff { boats, .. }
            | Self::RadioOn { boats, .. }
            | Self::GateOff { boats }
            | Self::GateOn { boats }
            | Self::CutBackhaul { boats }
            | Self::Destroy { boats }
            | Self::Revoke { boats }
            | Self::Hold { boats, .. }
            | Self::Logs { boats, .. }
            | Self::Move { boats, .. }
            | Self::Hostile { boats, .. }
            | Self::Kill { boats }
            | Self::Start { boats }
            | Self::PowerCut { boats }
            | Self::Snapshot { boats }
            | Self::Restore { boats, .. }
            | Self::Wipe { boats, .. }
            | Self::CopyData { boats, .. }
            | Self::Clone { boats, .. }
            | Self::LoseClone { boats }
            | Self::Rot { boats, .. }
            | Self::FillDisk { boats }
            | Self::FreeDisk { boats }
            | Self::ReadOnly { boats, .. }
            | Self::Writable { boats, .. }
            | Self::Detector { boats, .. }
            | Self::MaySwitch { boats, .. }
            | Self::Waive { boats, .. }
            | Self::FailDisk { boats, .. }
            | Self::Skew { boats, .. }
            | Self::Pause { boats }
            | Self::Resume { boats } => Some(boats),
        }
    }
}
