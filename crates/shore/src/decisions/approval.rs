//! The rule of two people.
//!
//! An approval is the order that begins a rollout, or signs one stage, given by a second person who names the model. So no
//! plan is kept besides the one under way, and anyone else may only make that narrower or slower.

use driftnet_release::{Release, Version};

use crate::{
    context::{TrackFacts, digest},
    desk::Pending,
    log::State,
    orders::{Approval, Caller, Order, OrderKind, Refusal, Role, Staging, published},
    rollout,
    view::Unapproved,
};

/// Nobody can make a model to fit this many digits.
pub const SHORTEST_DIGEST: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Giver<'a> {
    pub caller: Option<&'a Caller>,
    /// The second place may hold someone else's pause, and a beginning or a resume would outrank that.
    pub may_miss_a_pause: bool,
}

pub(crate) fn check(track: TrackFacts, pending: &mut Pending, giver: Giver) -> Result<(), Refusal> {
    let Some(order) = &pending.order else { return Ok(()) };
    if let Some(named) = &mut pending.approves {
        let (Order::Stage(Staging { version, .. }) | Order::Begin(version, _)) = *order else {
            return Err(Refusal::NotApprovable);
        };
        *named = digest_named(published(track.ledger, version)?, named)?;
        return check_is_second(track, version, giver.caller);
    }
    let approval = order.properties().approval;
    if !track.cx.state.approvals.are_required || approval == Approval::Free {
        return Ok(());
    }
    let version = order.version().ok_or(Refusal::NotApprovable)?;
    published(track.ledger, version)?;
    let refuse = |what: String| Err(Refusal::NeedsApproval { what, track: track.name, version });
    let as_second = || check_is_second(track, version, giver.caller);
    match approval {
        Approval::Free => Ok(()),
        Approval::Needed => refuse(format!("a stage of version {version}")),
        Approval::SecondPerson if track.may_go_on(version) => as_second(),
        Approval::SecondPerson => refuse(format!("version {version}")),
        Approval::UnlessOwnPause if ends_only_own_pauses(track, version, giver) => Ok(()),
        Approval::UnlessOwnPause => as_second().map_err(|_| Refusal::OthersPause(version)),
        Approval::UnlessWithinPlan => {
            let approved =
                rollout::under_way(track).filter(|it| it.version == version && track.may_go_on(version));
            let (Some(approved), Order::Begin(_, order)) = (approved, order) else {
                return refuse(format!("version {version}"));
            };
            if !rollout::settings_after(track, version, &order.named(), &order.picks)?
                .is_within(&approved.plan)
            {
                return refuse("a plan that is wider, quicker or less strict than the one under way".into());
            }
            if giver.may_miss_a_pause {
                as_second().map_err(|_| Refusal::OthersPause(version))
            } else {
                Ok(())
            }
        }
    }
}

/// A stage that was signed elsewhere must be no way around the rule of two people, nor around a role.
pub(crate) fn check_may_import_stages(state: &State, caller: Option<&Caller>) -> Result<(), Refusal> {
    let needed = OrderKind::Stage.properties().role;
    if state.approvals.are_required {
        return Err(Refusal::ImportedStage);
    }
    match role_of(state, caller) {
        Some(role) if !role.includes(needed) => Err(Refusal::RoleCannotStage(needed)),
        _ => Ok(()),
    }
}

fn ends_only_own_pauses(track: TrackFacts, version: Version, giver: Giver) -> bool {
    let tokens = &track.cx.state.tokens;
    let person = tokens.person(giver.caller.map(|it| it.name.as_str()));
    let pausers = track.state.steering.pausers(version);
    !giver.may_miss_a_pause
        && pausers.is_some_and(|all| all.iter().all(|it| tokens.person(Some(it)) == person))
}

/// `None` for a caller with no token.
fn role_of(state: &State, caller: Option<&Caller>) -> Option<Role> {
    Some(state.tokens.valid.get(caller?.token.as_ref()?)?.role)
}

/// The versions that go no further until they are approved, newest first.
pub(crate) fn awaited(track: TrackFacts) -> Vec<Unapproved> {
    let approvals = &track.cx.state.approvals;
    if !approvals.are_required {
        return Vec::new();
    }
    let on_trial = track.ledger.on_trial().map_or(Version::FACTORY, |(it, _)| it.version);
    let waits = |release: &&Release| match track.state.rollout().filter(|it| it.version == release.version) {
        Some(rollout) => {
            !track.may_go_on(release.version)
                && rollout.percent_after(track.ledger.staged_percent(release)).is_some()
        }
        None => release.version > on_trial,
    };
    let shown = |release: &Release| Unapproved {
        version: release.version,
        digest: digest(release),
        publishers: approvals.publishers(track.name, release.version).cloned().collect(),
    };
    track.ledger.live().filter(waits).map(shown).collect()
}

fn digest_named(release: &Release, named: &str) -> Result<String, Refusal> {
    if named.len() < SHORTEST_DIGEST || !named.bytes().all(|it| it.is_ascii_hexdigit()) {
        return Err(Refusal::BadDigest(SHORTEST_DIGEST));
    }
    Some(digest(release))
        .filter(|it| it.starts_with(&named.to_lowercase()))
        .ok_or(Refusal::OtherDigest(release.version))
}

fn check_is_second(track: TrackFacts, version: Version, caller: Option<&Caller>) -> Result<(), Refusal> {
    let state = &track.cx.state;
    let publishers = Vec::from_iter(state.approvals.publishers(track.name, version));
    let person = state.tokens.person(caller.map(|it| it.name.as_str()));
    if publishers.contains(&&person) {
        return Err(Refusal::OwnVersion { version, person });
    }
    // A publisher could otherwise hand its release to a boat, and approve it when it comes back.
    if publishers.is_empty() && role_of(state, caller) == Some(Role::Release) {
        Err(Refusal::UnknownPublisher(version))
    } else {
        Ok(())
    }
}
