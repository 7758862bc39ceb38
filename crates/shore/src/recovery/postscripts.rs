//! What shore says in a [`Postscript`], and which orders a restored shore takes back from the one that the boats hold.
//!
//! A postscript can only make shore more cautious, since a thief of the rollout key can sign one too.

use std::collections::BTreeSet;

use driftnet_release::{Checkpoint, Hash, Postscript, Revocation};

use super::{Recovery, lost_plans::name_of_plan};
use crate::{
    context::Context,
    log::{AuditAction, Entry},
    orders::TokenHash,
};

pub(super) fn postscript_to(cx: &Context, recovery: &Recovery, checkpoint: &Checkpoint) -> Postscript {
    let revocation = |entry: &Entry| match &entry.action {
        AuditAction::TokenRevoked { name, .. } => Some((entry.mark(), name_of_token(name))),
        _ => None,
    };
    let mut latest_first = cx.log.split().0.iter().rev().filter_map(revocation);
    let lost = Vec::from_iter(lost_revocations(cx).copied());
    let listed = latest_first.by_ref().take(Postscript::MOST_REVOCATIONS - lost.len());
    let mut revocations = Vec::from_iter(listed.map(|(mark, token)| Revocation { entry: mark.name, token }));
    revocations.extend(lost);
    // These have left the log for a file, and an old backup may still have their tokens.
    let is_archived = |it: &&Revocation| {
        !cx.log.has_named(it.entry)
            && cx.state.tokens.valid.values().all(|token| name_of_token(&token.name) != it.token)
    };
    let held = cx.node.postscript().into_iter().flat_map(|it| it.revocations.iter().rev());
    let room = Postscript::MOST_REVOCATIONS - revocations.len();
    revocations.extend(held.filter(is_archived).take(room));
    revocations.reverse();
    let plans = cx.state.rollouts().map(|(track, rollout)| name_of_plan(track, rollout));
    Postscript {
        number: checkpoint.number,
        last_entry: checkpoint.last_entry,
        needs_two_people: rule_of_two_people(cx, recovery),
        plans: plans.take(Postscript::MOST_PLANS).collect(),
        revocations,
        listed_after: latest_first.next().map(|(mark, _)| mark).or(cx.log.first_heading().map(Entry::mark)),
    }
}

fn name_of_token(name: &str) -> u64 {
    Hash::of(name.as_bytes()).short()
}

/// Those that the boats tell of, whose tokens a restore has only suspended. Each new postscript hands them on.
fn lost_revocations(cx: &Context) -> impl Iterator<Item = &Revocation> {
    let is_lost = |it: &&Revocation| {
        let mut tokens = cx.state.tokens.valid.values();
        tokens.any(|token| token.is_suspended && name_of_token(&token.name) == it.token)
            && !cx.log.has_named(it.entry)
    };
    cx.node.postscript().into_iter().flat_map(|it| &it.revocations).filter(is_lost)
}

/// Whether the boats say that this suspended token was revoked.
pub(crate) fn has_lost_revocation_of(cx: &Context, name: &str) -> bool {
    lost_revocations(cx).any(|it| it.token == name_of_token(name))
}

/// Whether the rule is on, unless the log may have lost that and no boat can say.
pub(super) fn rule_of_two_people(cx: &Context, recovery: &Recovery) -> Option<bool> {
    if !cx.state.may_have_lost_the_rule() {
        return Some(cx.state.approvals.are_required);
    }
    // A checkpoint from shore's own disk is as old as its log.
    let newest = cx
        .node
        .checkpoint()
        .filter(|_| cx.node.is_checkpoint_aboard() || recovery.has_heard_the_fleet(cx))?;
    let is_off = match cx.node.postscript().filter(|it| it.belongs_to(newest)) {
        Some(postscript) => postscript.needs_two_people == Some(false),
        None => newest.last_entry.is_none_or(|it| cx.log.has(it)),
    };
    is_off.then_some(false)
}

/// The postscript that the fleet holds, if it is from a time that a restore has lost.
pub(super) fn from_the_lost_time(cx: &Context) -> Option<&Postscript> {
    let postscript = cx.node.postscript().filter(|_| !cx.state.restores.is_empty())?;
    postscript.last_entry.is_some_and(|it| !cx.log.has(it)).then_some(postscript)
}

/// One order that the boats tell of, and that a restore has lost.
pub(crate) fn lost_order(cx: &Context) -> Option<AuditAction> {
    let may_be_lost = cx.state.may_have_lost_the_rule();
    let is_lost = may_be_lost && from_the_lost_time(cx)?.needs_two_people == Some(true);
    is_lost.then_some(AuditAction::TwoPeople { is_required: true })
}

/// The tokens that the boats say were revoked, by entries that the log lacks. `None` if they do not name every revocation
/// that it lacks.
pub(super) fn revoked_at_sea(cx: &Context) -> Option<BTreeSet<TokenHash>> {
    let postscript = cx.node.postscript()?;
    let lacking = Vec::from_iter(postscript.revocations.iter().filter(|it| !cx.log.has_named(it.entry)));
    let last = cx.node.checkpoint()?.last_revocation;
    let names_the_last =
        last.is_none_or(|it| cx.log.has(it) || lacking.iter().any(|named| named.entry == it.name));
    let revoked = cx.state.tokens.valid.iter().filter(|(_, token)| {
        let name = name_of_token(&token.name);
        lacking.iter().any(|it| it.token == name)
    });
    (names_the_last && postscript.listed_after.is_none_or(|it| cx.log.has(it)))
        .then(|| revoked.map(|(hash, _)| hash.clone()).collect())
}
