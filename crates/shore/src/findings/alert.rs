//! The conditions that need the operator.

use driftnet_base::RadioNumber;
use driftnet_release::{BoatId, Version};
use serde::{Deserialize, Serialize};

/// New kinds go at the end, and need words for the last release in `log/stand_ins.rs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Alert {
    /// This version was rolled back or withdrawn, and not by the operator here. Staging a newer one ends this.
    Recalled(Version),
    /// Two releases have this number, which is the newest.
    Twins(Version),
    SecondShore {
        /// Whether this shore leaves the reports and the verdict to the other.
        standing_by: bool,
    },
    /// Two boats have run with one identity, and the operator has not said that one of them has gone.
    Cloned { boat: BoatId, name: String },
    /// A rotation has voided a stage of this version that was signed here, and shore cannot sign it again by itself.
    StageVoided(Version),
    /// A version that boats are to run, or one that shore found corrupt, has long been neither at shore nor running on any boat.
    BytesLost(Version),
    /// Boats still run this version, though a newer one is staged, and shore's doubt about it needs the operator.
    OlderInDoubt(Version),
    /// Shore lacks the rollout key that is in force, so it can neither stage nor recall.
    NoRolloutKey,
    /// The data folder's log takes no writes.
    CannotSave,
    /// Shore has paused this version's rollout, since it could not sign the stage that was due.
    Stuck(Version),
    /// A version is staged or rolling out, and every boat has missed a heartbeat. Shore may be cut off, or they may be dead.
    HearsNoBoat,
    /// Only in the audit log's entries from version 0.1.0: boats obeyed a signed summary whose rollback had not followed.
    UnrecordedRollback(Version),
    /// One of several shores is out of reach, or cannot do its work.
    Shore { name: String, trouble: Trouble },
    /// The rollout key is kept outside shore, and its signer keeps failing, for this reason.
    SignerFails(String),
    /// This version is sick, and shore has failed to sign its rollback. Shore goes on trying.
    CannotRecall(Version),
    /// Shore was restored, and refuses the tokens from before that until the operator confirms them.
    TokensSuspended,
    /// Shore has had a report from a boat that its roster lacks.
    UnknownBoats,
    /// Some station follows amendments that contradict shore's.
    Split,
    /// A boat cannot switch to a staged version, since its `may_switch` command keeps failing.
    MaySwitchFails,
    /// Shore was restored, and may lack the orders behind this version's stages. It has paused and gated the rollout.
    PlanLost(Version),
    /// The last order about the air in shore's log has time left, and the fleet follows another or may do so.
    AirOrderLost,
    /// Shore has refused a rollback after its caller had gone. It ends when the operator next decides on that version.
    RollbackRefused { version: Version, why: String },
    /// This radio of this station has about so much of the rate that its config states, and those of others may be as slow.
    SlowRadio { name: String, radio: RadioNumber, percent: u8 },
}

impl Alert {
    /// Any other alert is about shore or the fleet. Every track shows such an alert, and only the default track logs it.
    pub fn is_about_a_track(&self) -> bool {
        use Alert::*;
        matches!(
            self,
            Recalled(_)
                | Twins(_)
                | StageVoided(_)
                | BytesLost(_)
                | OlderInDoubt(_)
                | Stuck(_)
                | PlanLost(_)
                | HearsNoBoat
                | MaySwitchFails
                | CannotRecall(_)
                | RollbackRefused { .. }
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    Unreachable,
    NoMajority,
    NoRolloutKey,
    CannotSave,
    SignerFails,
}

/// The boats that last said that they had found no fallback.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WithoutFallback {
    pub stopped: Vec<BoatId>,
    pub stop_failed: Vec<BoatId>,
}
