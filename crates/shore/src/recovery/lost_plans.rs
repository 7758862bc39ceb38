//! A signed stage does not say how its rollout was to go on. So if a restore may have lost the plan, shore takes the most
//! cautious one: a rollout that is paused, and that waits for the operator before every stage.

use driftnet_node::Ledger;
use driftnet_release::{Hash, TrackName, Version};

use super::{Recovery, postscripts::from_the_lost_time};
use crate::{
    context::{Conclusion, Context, TrackFacts},
    log::{AuditAction, Entry, State},
    orders::{Plan, Rollout},
};

impl Recovery {
    /// An order that names its stages gives the lost plan again, and so has a gate only if it names that too.
    pub fn drop_guessed_gate(&self, state: &State, entry: &mut Entry) {
        if let (AuditAction::Began(plan), Some(named)) = (&mut entry.action, &mut entry.basis.named)
            && state.doubts.paused_for_its_plan == Some(entry.version)
            && named.course.stages.is_some()
        {
            plan.gate = *named.course.gate.get_or_insert(false);
        }
    }

    /// The version whose plan may be lost, and the next entry that is due for that. The pause comes first, so that no
    /// crash leaves the rollout going. Call only while nothing is being saved.
    pub fn replace_lost_plan(
        &self,
        track: TrackFacts,
        settings: impl FnOnce(Version) -> Plan,
    ) -> Option<Conclusion> {
        let (cx, ledger) = (track.cx, track.ledger);
        let version =
            self.has_met_a_boat.then(|| unplanned(cx, ledger).or_else(|| changed(cx, ledger)))??;
        let mut plan = settings(version);
        let staged = ledger.release(version).map_or(0.0, |it| ledger.staged_percent(it));
        if staged > 0.0 && !plan.stages.contains(&staged) {
            plan.stages.retain(|&it| it > staged);
            plan.stages.insert(0, staged);
        }
        let is_paused = track.state.steering.is_paused(version);
        Some((
            version,
            if is_paused { AuditAction::Began(Plan { gate: true, ..plan }) } else { AuditAction::Paused },
        ))
    }
}

pub(super) fn name_of_plan(track: TrackName, Rollout { version, plan, .. }: &Rollout) -> [u8; 4] {
    let described = serde_json::to_vec(&(track, version, plan)).expect("a plan is plain data");
    (Hash::of(&described).short() as u32).to_le_bytes()
}

pub(super) fn is_any_changed(cx: &Context) -> bool {
    cx.node.ledgers().iter().any(|ledger| changed(cx, ledger).is_some())
}

/// The version on trial, if the log has no rollout of it, and did not sign its newest stage.
fn unplanned(cx: &Context, ledger: &Ledger) -> Option<Version> {
    let state = cx.state.track(ledger.track());
    let (release, stage) = ledger.on_trial().filter(|(it, _)| is_open(cx, ledger, it.version))?;
    let is_own =
        state.own_stages.iter().any(|it| (it.release, it.signed_at) == (stage.release, stage.plan.signed_at));
    // While shore catches up, the operator may hand it the lost stages in an export.
    let may_be_lost = cx.state.branches.awaits_catching_up()
        || state.releases.of(release.version).is_some_and(|it| it.reached > it.staged_here);
    let has_ended_here =
        state.releases.of(release.version).is_some_and(|it| it.ending.is_some() && it.staged_here == 100.0);
    let is_latest = state.rollout().is_none_or(|it| it.version < release.version);
    (may_be_lost && !is_own && !has_ended_here && is_latest).then_some(release.version)
}

/// The version of the log's rollout, if the boats say that it had another plan later.
fn changed(cx: &Context, ledger: &Ledger) -> Option<Version> {
    let rollout = cx.state.track(ledger.track()).rollout().filter(|it| is_open(cx, ledger, it.version))?;
    let plans = &from_the_lost_time(cx)?.plans;
    (!plans.contains(&name_of_plan(ledger.track(), rollout))).then_some(rollout.version)
}

/// Whether the version could still go further, and has been given no plan since the last restore.
fn is_open(cx: &Context, ledger: &Ledger, version: Version) -> bool {
    let is_finished = || {
        ledger.on_trial().is_some_and(|(it, stage)| {
            it.version > version
                || it.version == version && stage.percent == 100.0 && stage.plan.lots.held.is_empty()
        })
    };
    !cx.state.restores.is_empty()
        && cx.state.track(ledger.track()).doubts.planned != Some(version)
        && !cx.second_shore.is_running()
        && ledger.live_release(version).is_ok()
        && !is_finished()
}
