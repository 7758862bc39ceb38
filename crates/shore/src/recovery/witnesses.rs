//! When a lone shore must hear from boats before it acts. One of several has their shared log for that.
//!
//! - After a start, a few boats must say that they hold no later checkpoint. This binds only a shore that had a checkpoint at
//!   its start, and shore signs its first when a boat has answered.
//! - Each stage needs one more echo, since a shore that is resumed from an image of its memory has had no start.
//!
//! A boat whose program knows no checkpoints cannot answer. Its report counts instead, once any other has had time to.

use std::collections::BTreeSet;

use driftnet_base::Time;
use driftnet_node::MOST_ECHOES;
use driftnet_release::BoatId;
use driftnet_store::Contents;

use super::{Recovery, restore::ends_in_a_restore};
use crate::{
    context::Context,
    findings::Unproven,
    log::{Author, Entry},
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
}

impl Witnesses {
    pub fn new(contents: &Contents, entries: &[Entry], stands_alone: bool) -> Self {
        let had_a_checkpoint = contents.shores_checkpoint.iter().any(Option::is_some);
        let are_needed = stands_alone && had_a_checkpoint && !ends_in_a_restore(entries);
        Self { are_needed, ..Self::default() }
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
        let has_waited = witnesses.reporting_since.is_some_and(|since| now - since >= ECHO_TIMEOUT);
        // Until a first boat has answered, the call goes on for the sake of one that is upgraded later.
        witnesses.are_needed &= !has_waited;
        witnesses.are_enough =
            witnesses.answered.len() >= needed || has_waited && !witnesses.answered.is_empty();
        if witnesses.are_enough && witnesses.called_for_a_stage.is_none() {
            cx.node.end_roll_call();
        }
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
