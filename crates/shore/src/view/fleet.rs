//! All that shore knows of the fleet, as one value for the operator's tools.

use driftnet_node::{Radio, transfer::USUAL_HOPS, wire::UNREACHABLE};
use driftnet_release::{
    BoatId, Label, MaySwitch, RadioReach, Report, Score, Selection, State, TrackName, Version, Waiting,
};
use serde::{Deserialize, Serialize};

use super::{AirOrderView, Displaced, PauseView, ShoreView};
use crate::{
    delivery::Delivery,
    findings::{Alert, Finding, Unproven},
    log::{Entry, HeldBack, History},
    orders::{Addressees, Rollout, Watch},
    timers::LATELY,
};

/// All that shore knows of one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FleetView {
    pub track: TrackName,
    /// When the view was taken, by the clock that dates the audit log.
    pub unix_s: u64,
    /// False after a start, until records have been compared with a boat and enough have answered the roll call. Only
    /// rollbacks are signed meanwhile.
    pub recovered: bool,
    /// No boat has said that it holds a checkpoint of the last order, so an old copy of shore could lose that unnoticed.
    #[serde(default)]
    pub no_boat_knows_last_order: bool,
    /// Whether shore was made from a backup, and has compared records with no boat since. Shore may then lack some records.
    pub restored: bool,
    /// Why all of this may be old, if it may. Shore then signs no stage and takes no new release.
    #[serde(default)]
    pub may_be_old: Option<Unproven>,
    pub alerts: Vec<Alert>,
    pub rollout: Option<Rollout>,
    /// The newest staged version, which shore watches whether or not a rollout is under way.
    pub trial: Option<TrialView>,
    /// The delivery of the newest live release, unless that is the factory's.
    pub delivery: Option<Delivery>,
    /// If shore has several radios, or yields to other traffic: one radio that is as quick as what is left of all those
    /// that span the fleet. Forecasts go by it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub radios_as_one: Option<Radio>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub air_order: Option<AirOrderView>,
    /// The pauses that boats are to obey, newest version first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pauses: Vec<PauseView>,
    /// Every boat that runs the track, or has lost its label and may still run a rolled-back version of it.
    pub boats: Vec<BoatView>,
    /// The revoked boats that may still run a rolled-back version. Shore takes no report from them.
    #[serde(default)]
    pub revoked_unreverted: Vec<String>,
    /// Every shore, this one first. The list is empty at a shore that stands alone.
    pub shores: Vec<ShoreView>,
    /// The boats that are connected to this shore by the backhaul.
    pub gateways: Vec<String>,
    pub history: History,
    /// The versions whose signed rollbacks shore has, and of which `history` does not tell yet. Newest first.
    #[serde(default)]
    pub unlogged_rollbacks: Vec<Version>,
    /// The live versions whose stages are only for boats with some labels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub labelled: Vec<Version>,
    /// The latest entries that bear on the track, oldest first.
    pub audit: Vec<Entry>,
    /// Whether each version needs a second person's approval.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_two_people: bool,
    /// The rule is off, but a restore may have lost it, and no boat could say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_lost_two_people: bool,
    /// The versions that wait for approval, newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unapproved: Vec<Unapproved>,
    /// Empty, except on the way to a command. See [`Self::with_stand_ins`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub displaced: Vec<Displaced>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub displaced_since_0_4_0: Vec<Displaced>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unapproved {
    pub version: Version,
    pub digest: String,
    /// Who may not approve it. Shore knows of nobody if the release came by radio.
    pub publishers: Vec<String>,
}

impl FleetView {
    /// Whether two boats have this one's name, so that its reports speak for neither.
    pub fn is_cloned(&self, boat: BoatId) -> bool {
        self.alerts.iter().any(|alert| matches!(alert, Alert::Cloned { boat: cloned, .. } if *cloned == boat))
    }

    /// How many hops deep the fleet is, by its reports. A boat can claim any number, so the deepest few are left out.
    pub fn depth(&self) -> u8 {
        let reported = self.boats.iter().filter_map(|boat| Some(boat.report.as_ref()?.hops));
        let mut hops: Vec<_> = reported.filter(|&hops| hops < UNREACHABLE).collect();
        hops.sort_unstable();
        hops.iter().rev().nth(1 + hops.len() / 50).copied().unwrap_or(USUAL_HOPS)
    }

    /// The boats that a version is meant for, by the labels of its stages or of its rollout.
    pub fn audience(&self, version: Version) -> impl Iterator<Item = &BoatView> {
        let labels = self.labels_of(version);
        self.boats
            .iter()
            .filter(|boat| !boat.is_off_track)
            .filter(move |boat| labels.is_none_or(|it| it.picks(|label| boat.labels.contains(label))))
    }

    /// The trial, if it is of this version.
    pub fn trial_of(&self, version: Version) -> Option<&TrialView> {
        self.trial.as_ref().filter(|trial| trial.version == version)
    }

    /// The enrolled boats that the version on trial holds back, if that is this version and there are any.
    pub fn held_back(&self, version: Version) -> Option<HeldBack> {
        let trial = self.trial_of(version)?;
        let held = || self.boats.iter().filter(|boat| trial.held_back.binary_search(&boat.id).is_ok());
        let boats = held().take(100).map(|boat| boat.name.clone()).collect();
        let until_unix_s = self.unix_s.saturating_add(trial.held_for_s?.into());
        Some(HeldBack { count: held().count(), boats, until_unix_s }).filter(|it| it.count > 0)
    }

    pub fn pause_of(&self, version: Version) -> Option<&PauseView> {
        self.pauses.iter().find(|pause| pause.version == version)
    }

    /// The rollout under way, if it is of this version.
    pub fn rollout_of(&self, version: Version) -> Option<&Rollout> {
        self.rollout.as_ref().filter(|rollout| rollout.version == version)
    }

    /// Whether the version goes no further until a second person approves it.
    pub fn awaits_approval(&self, version: Version) -> bool {
        self.unapproved.iter().any(|it| it.version == version)
    }

    /// The labels that a version is limited to, if it is, and is on trial or rolling out.
    pub fn labels_of(&self, version: Version) -> Option<&Selection> {
        let staged = self.trial_of(version).map(|it| &it.labels);
        let planned = self.rollout_of(version).map(|it| &it.plan.picks.labels);
        staged.or(planned).filter(|labels| !labels.is_everyone())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrialView {
    pub version: Version,
    pub percent: f64,
    pub watch: Watch,
    /// The labels that the version is limited to.
    pub labels: Selection,
    /// `None` in the second after the stage is signed.
    pub finding: Option<Finding>,
    /// The boats that the operator has left out of the stages below 100%. The stage of 100% has taken them in.
    pub excluded: Vec<BoatId>,
    /// The boats that stay on their old version after the stage of 100%, as a comparison.
    pub held_back: Vec<BoatId>,
    /// How much longer they stay. At zero they wait for the version to be found healthy.
    pub held_for_s: Option<u32>,
    /// Whether the version is paused, which it can be after its rollout. Its held-back boats then wait for `resume` too.
    #[serde(default)]
    pub paused: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoatView {
    pub id: BoatId,
    pub name: String,
    pub labels: Vec<Label>,
    /// Whether its labels have taken it off the track, so that it is listed only until it has reverted.
    #[serde(default)]
    pub is_off_track: bool,
    /// Whether a stage of the version on trial includes the boat.
    pub staged: bool,
    /// The boat's latest report since shore started, and how old that is at least.
    pub report: Option<Report>,
    pub heard_s_ago: Option<u64>,
    /// What that report says of its radios, if it has several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub radios: Vec<RadioReach>,
    /// What it says of the boat's `may_switch` command, if there is one.
    #[serde(default, skip_serializing_if = "MaySwitch::is_unset")]
    pub may_switch: MaySwitch,
    /// Whether an admin has waived that command for the version on trial.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_waived: bool,
    /// Whether that report is known to have been written since shore started. Otherwise it may be a replay.
    pub is_current: bool,
    /// The state in its latest report that names a model, and how many seconds old that is at least.
    pub last_ran: Option<(State, u64)>,
    /// The rolled-back or withdrawn versions that it could have got, oldest first. The list has only the view's latest
    /// rollbacks, and the oldest and the newest version that the boat may still run.
    pub rolled_back_stages: Vec<Version>,
    /// Those of them that its own report shows it to have left.
    #[serde(default)]
    pub has_left: Vec<Version>,
    /// The time since its latest report arrived, or with none since shore started.
    pub quiet_s: u64,
    /// Whether it is staged, and its neighbours say that it has fallen silent.
    #[serde(default)]
    pub is_lost: bool,
    /// Whether a watched metric has fallen, or the version on trial would not load.
    pub unhealthy: bool,
    /// The boat's score before the first stage of the version on trial.
    pub baseline: Option<Score>,
    /// [`Waiting::Stopped`] or [`Waiting::StopFailed`], if that was its last word. This outlasts a restart of shore.
    pub no_fallback: Option<Waiting>,
    /// Whether the boat has no fallback, or its detector has confirmed no model for five minutes.
    pub no_model: bool,
    pub hold: Option<HoldView>,
    /// The latest order for it that this shore knows, even if that hold is over.
    #[serde(default)]
    pub hold_order: Option<HoldOrder>,
    /// Whether shore has asked for its log, and not yet had it.
    pub log_awaited: bool,
}

impl BoatView {
    /// Those of `rolled_back_stages` that it may still run. There is one if it may run any forbidden version.
    pub fn unreverted_from(&self) -> impl Iterator<Item = Version> {
        self.rolled_back_stages.iter().copied().filter(|it| self.has_left.binary_search(it).is_err())
    }

    /// Whether the boat is out of contact.
    pub fn is_silent(&self, delivery: Option<&Delivery>) -> bool {
        self.is_lost || delivery.map_or(self.quiet_s >= LATELY.as_secs(), |it| it.is_too_long(self.quiet_s))
    }
}

/// A boat's hold from shore. One that is over is shown only until the boat has confirmed that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldView {
    pub left_s: u32,
    /// Whether the boat's latest report says that it has saved this order, and obeys it.
    pub confirmed: bool,
}

/// One of the operator's orders to hold a boat. It keeps its number here, though shore may give it again under another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldOrder {
    /// The boat has confirmed the order if its report in the same view names this.
    pub number: u32,
    pub length_s: u32,
    /// If shore has given the order again or ended it on time, the number that it now has on the air. `length_s` is then
    /// what was left of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub again_as: Option<u32>,
}

impl HoldOrder {
    /// What the view says in place of the number that a boat has named. Once the order has been given again, its first
    /// number confirms nothing, since a lost order may have had that too.
    pub(crate) fn shown_for(&self, named: u32) -> Option<u32> {
        match self.again_as {
            Some(again) if named == again => Some(self.number),
            Some(_) if named == self.number => None,
            _ => Some(named),
        }
    }
}

impl Addressees {
    pub fn among<'a>(&self, fleet: &'a FleetView) -> impl Iterator<Item = &'a BoatView> {
        fleet.boats.iter().filter(|boat| !boat.is_off_track).filter(|boat| match self.names.is_empty() {
            true => self.labels.picks(|label| boat.labels.contains(label)),
            false => self.names.contains(&boat.name),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delivery::Tracker;

    #[test]
    fn silence_during_a_release_is_not_held_against_a_boat() {
        let boat = |quiet_s| BoatView {
            labels: Default::default(),
            id: driftnet_release::BoatId(1),
            name: "auk".into(),
            staged: false,
            report: None,
            heard_s_ago: Some(quiet_s),
            quiet_s,
            is_lost: false,
            unhealthy: false,
            baseline: None,
            radios: Vec::new(),
            may_switch: MaySwitch::Unset,
            is_waived: false,
            is_current: true,
            last_ran: None,
            rolled_back_stages: Vec::new(),
            has_left: Vec::new(),
            no_fallback: None,
            no_model: false,
            hold: None,
            hold_order: None,
            is_off_track: false,
            log_awaited: false,
        };
        let after = |elapsed_s| Delivery {
            elapsed_s,
            moving_s: 800,
            ..Tracker::new(Version(2), driftnet_base::Time(0), None).delivery
        };
        assert!(boat(1000).is_silent(None));
        assert!(!boat(1000).is_silent(Some(&after(500))));
        assert!(boat(1500).is_silent(Some(&after(500))), "it was silent before the release");
        assert!(boat(1000).is_silent(Some(&after(2000))), "it was last heard after the release");
    }
}
