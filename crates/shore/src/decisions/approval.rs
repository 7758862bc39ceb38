//! The rule of two people.
//!
//! An approval is the order that begins a rollout, or signs one stage, given by a second person who names the model. So no
//! plan is kept besides the one under way, and anyone else may only make that narrower or slower.

use driftnet_release::{Release, Version};

use crate::{
    context::{TrackFacts, digest},
    desk::Pending,
    orders::{Caller, Order, Refusal, Role, Shown, Staging, published},
    rollout,
    view::Unapproved,
};

/// Nobody can make a model to fit this many digits.
pub const SHORTEST_DIGEST: usize = 32;
const MOST_SHOWN: usize = 3;

pub(crate) fn check(
    track: TrackFacts,
    pending: &mut Pending,
    caller: Option<&Caller>,
) -> Result<(), Refusal> {
    let Some(order) = &pending.order else { return Ok(()) };
    if let Some(named) = &mut pending.approves {
        let (Order::Stage(Staging { version, .. }) | Order::Begin(version, _)) = *order else {
            return Err(Refusal::NotApprovable);
        };
        *named = digest_named(published(track.ledger, version)?, named)?;
        return check_is_second(track, version, caller);
    }
    if !track.cx.state.approvals.are_required {
        return Ok(());
    }
    let refuse = |what: String, version| Err(Refusal::NeedsApproval { what, track: track.name, version });
    match *order {
        Order::Stage(Staging { version, .. }) => {
            published(track.ledger, version)?;
            refuse(format!("a stage of version {version}"), version)
        }
        Order::Begin(version, ref order) => {
            published(track.ledger, version)?;
            let approved =
                rollout::under_way(track).filter(|it| it.version == version && track.may_go_on(version));
            let Some(approved) = approved else { return refuse(format!("version {version}"), version) };
            match rollout::settings_after(track, version, &order.named(), &order.picks)?
                .is_within(&approved.plan)
            {
                true => Ok(()),
                false => refuse(
                    "a plan that is wider, quicker or less strict than the one under way".into(),
                    version,
                ),
            }
        }
        Order::Promote(version) | Order::PromoteAsShown(Shown { version, .. }) => {
            match track.may_go_on(version) {
                true => check_is_second(track, version, caller),
                false => refuse(format!("version {version}"), version),
            }
        }
        _ => Ok(()),
    }
}

/// The newest versions that go no further until they are approved, newest first.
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
    track.ledger.live().filter(waits).take(MOST_SHOWN).map(shown).collect()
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
    let role = caller.and_then(|it| Some(state.tokens.valid.get(it.token.as_ref()?)?.role));
    if publishers.is_empty() && role == Some(Role::Release) {
        Err(Refusal::UnknownPublisher(version))
    } else {
        Ok(())
    }
}
