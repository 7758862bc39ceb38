//! When a lone shore must hear from boats before it acts. One of several has their shared log for that.
//!
//! - After a start, a few boats must say that they hold no later checkpoint. This binds only a shore that had a checkpoint at
//!   its start, and shore signs its first when a boat has answered.
//! - Each stage needs one more echo, since a shore that is resumed from an image of its memory has had no start.
//!
//! A boat whose program knows no checkpoints cannot answer. Its report counts instead, once any other has had time to.
//!
//! A new rollout key voids every checkpoint. If it comes before the boats' answers, those prove nothing, and shore enters a restore.
//! So one that the operator hands in waits a moment for them.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_node::MOST_ECHOES;
use driftnet_release::{BoatId, Content, Public, role};
use driftnet_store::Contents;

use super::{Recovery, restore::ends_in_a_restore};
use crate::{
    context::Context,
    findings::Unproven,
    log::{AuditAction, Author, Entry},
    timers::{ECHO_LIFETIME, ECHO_TIMEOUT},
};

#[derive(Default)]
pub(super) struct Witnesses {
    /// Whether the boats' answers must come before a stage, a release or a token's order.
    are_needed: bool,
    /// The boats that have answered since the start, until there are enough.
    answered: BTreeSet<BoatId>,
    /// When the first boat answered or reported.
    first_heard_at: Option<Time>,
    /// Since when enough boats have answered or reported.
    reporting_since: Option<Time>,
    are_enough: bool,
    is_calling: bool,
    has_neighbours: bool,
    /// When shore called the roll for the next stage.
    called_for_a_stage: Option<Time>,
    /// Whether the boats may hold a checkpoint, as far as shore knew at its start, and the key that must have signed it.
    expected_under: Option<Public<role::Rollout>>,
    /// Shore has been out of range of every boat, other than in its first seconds.
    has_been_alone: bool,
}

impl Witnesses {
    pub fn new(contents: &Contents, entries: &[Entry], stands_alone: bool) -> Self {
        let had_a_checkpoint = contents.shores_checkpoint.iter().any(Option::is_some);
        let are_needed = stands_alone && had_a_checkpoint && !ends_in_a_restore(entries);
        let is_expected = had_a_checkpoint || entries.iter().any(|it| it.action == AuditAction::Restored);
        let expected_under = (stands_alone && is_expected).then(|| contents.trust.keys().rollout);
        Self { are_needed, expected_under, ..Self::default() }
    }

    /// Whether shore has only just started, and the first answer is due at any moment.
    pub fn are_on_their_way(&self) -> bool {
        !self.has_been_alone && self.answered.is_empty()
    }

    fn is_alone(&self, cx: &Context) -> bool {
        !self.has_neighbours && cx.now - cx.started >= ECHO_TIMEOUT
    }

    /// Whether enough boats have reported, and any that can answer has had time to.
    fn have_had_time(&self, now: Time) -> bool {
        self.reporting_since.is_some_and(|since| now - since >= ECHO_TIMEOUT)
    }

    /// The operator has vouched for shore. Or it has entered a restore, which suspends the tokens and needs a stronger proof.
    pub fn waive(&mut self) {
        self.are_needed = false;
    }

    /// The next stage needs another echo.
    pub fn note_stage(&mut self) {
        self.called_for_a_stage = None;
    }
}

impl Recovery {
    pub fn review_witnesses(
        &mut self,
        cx: &mut Context,
        has_neighbours: bool,
        has_reported: impl Fn(BoatId) -> bool,
    ) {
        self.witnesses.has_been_alone |= !has_neighbours && self.witnesses.is_alone(cx);
        self.witnesses.has_neighbours = has_neighbours;
        if !cx.stands_alone() || self.witnesses.are_enough {
            return;
        }
        let (boats, needed) = (fleet(cx), witnesses_needed(cx));
        let witnesses = &mut self.witnesses;
        if !std::mem::replace(&mut witnesses.is_calling, true) {
            cx.node.call_the_roll(needed as u8);
        }
        witnesses.answered.extend(cx.node.echoes());
        let mut heard = witnesses.answered.clone();
        heard.extend(boats.into_iter().filter(|&it| has_reported(it)).take(needed));
        let (now, witnesses) = (cx.now, &mut self.witnesses);
        witnesses.first_heard_at = witnesses.first_heard_at.or((!heard.is_empty()).then_some(now));
        witnesses.reporting_since = witnesses.reporting_since.or((heard.len() >= needed).then_some(now));
        let has_waited = witnesses.have_had_time(now);
        // Until a first boat has answered, the call goes on for the sake of one that is upgraded later.
        witnesses.are_needed &= !has_waited;
        witnesses.are_enough =
            witnesses.answered.len() >= needed || has_waited && !witnesses.answered.is_empty();
        if witnesses.are_enough && witnesses.called_for_a_stage.is_none() {
            cx.node.end_roll_call();
        }
    }

    /// Takes each record that a lone shore has heard or been handed, with its entry.
    pub fn note_record(&mut self, cx: &Context, record: &Content, by: Author, entry: &mut Entry) {
        let Content::Amendment(amendment) = record else { return };
        let Some(rotation) = amendment.change.rotation() else { return };
        let witnesses = &self.witnesses;
        let has_answers = witnesses.are_enough || witnesses.have_had_time(cx.now);
        let has_proof = has_answers && self.overtaken(cx).is_none();
        let needs_proof = by != Author::Operator || self.awaited_witnesses(cx).is_some();
        let is_restoring = cx.state.branches.awaits_catching_up() && !self.has_lifted_a_caution_unheard(cx);
        let is_voided = self.witnesses.expected_under.take_if(|it| *it != rotation.keys.rollout).is_some();
        entry.basis.hides_checkpoints = is_voided && needs_proof && !has_proof && !is_restoring;
        self.owes_a_restore |= entry.basis.hides_checkpoints;
    }

    /// Whether the record would void the boats' checkpoints while their answers may be on their way.
    pub fn would_cut_off_answers(&self, cx: &Context, record: &Content) -> bool {
        let Content::Amendment(amendment) = record else { return false };
        let keys = amendment.change.rotation().zip(self.witnesses.expected_under);
        keys.is_some_and(|(rotation, expected)| rotation.keys.rollout != expected)
            && self.awaited_witnesses(cx).is_some()
            && !self.witnesses.is_alone(cx)
    }

    /// Why shore takes no stage, release or token's order yet.
    pub fn awaited_witnesses(&self, cx: &Context) -> Option<Unproven> {
        let Witnesses { are_needed, are_enough, answered, .. } = &self.witnesses;
        let unanswered = || Unproven::Unanswered { answered: answered.len(), needed: witnesses_needed(cx) };
        let overtaken = self.overtaken(cx).filter(|_| cx.stands_alone());
        overtaken.or_else(|| (*are_needed && !are_enough).then(unanswered))
    }

    /// A rollback that a token has ordered waits only for this.
    pub fn has_a_first_witness(&self, cx: &Context) -> bool {
        let Witnesses { answered, first_heard_at, .. } = &self.witnesses;
        let has_one = !answered.is_empty() || first_heard_at.is_some_and(|at| cx.now - at >= ECHO_TIMEOUT);
        self.awaited_witnesses(cx).is_none() || has_one && self.overtaken(cx).is_none()
    }

    /// Whether the boats have had their chance to hand back a later checkpoint, and some boat would keep a new one.
    pub(super) fn has_heard_the_fleet(&self, cx: &Context) -> bool {
        self.awaited_witnesses(cx).is_none() && !self.witnesses.answered.is_empty()
    }

    /// Has a boat confirm the new checkpoint at once, for a command that waits to hear so.
    pub(super) fn seek_echo_for_checkpoint(&mut self, cx: &mut Context) {
        if self.witnesses.are_enough {
            cx.node.call_the_roll(1);
        }
    }

    /// Whether a stage may be signed now. If not, the boats are being asked, and a review follows their answer.
    pub fn seek_echo_for_stage(&mut self, cx: &mut Context, by: Author) -> bool {
        if self.awaited_witnesses(cx).is_some() {
            return false;
        }
        if !cx.stands_alone() || cx.node.checkpoint().is_none() {
            return true;
        }
        let (now, needed, witnesses) = (cx.now, witnesses_needed(cx), &mut self.witnesses);
        // With no boat in range, a stage of the operator's is for an export. One of shore's own could undo a pause.
        if !witnesses.has_neighbours {
            return by == Author::Operator;
        }
        match witnesses.called_for_a_stage.filter(|&at| now - at < ECHO_LIFETIME) {
            Some(at) => cx.node.echoes().next().is_some() || now - at >= ECHO_TIMEOUT,
            None => {
                witnesses.called_for_a_stage = Some(now);
                cx.node.call_the_roll(if witnesses.are_enough { 1 } else { needed as u8 });
                false
            }
        }
    }
}

fn fleet(cx: &Context) -> Vec<BoatId> {
    let trust = cx.trust();
    cx.credentials.roster.ever_enrolled(trust).map(|it| it.id).filter(|&it| !trust.is_revoked(it)).collect()
}

/// Three boats, or half of a smaller fleet.
fn witnesses_needed(cx: &Context) -> usize {
    fleet(cx).len().div_ceil(2).min(MOST_ECHOES.into())
}
