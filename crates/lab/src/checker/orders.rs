//! Promise 8, at a lone shore and on the default track: every confirmed order holds until it ends or is replaced, unless
//! shore has said that it may be lost. This is judged at each `inspect`, and no order may run out before one.
//!
//! | An order that | Holds if | Is said to be lost by |
//! |---|---|---|
//! | Pauses or gates a rollout | Shore stages no further by itself, and the rollout is paused or gated | For a gate, a pause and the loss of both copies |
//! | Revokes a token | Shore does not take the token | Nothing |
//! | Requires two people | Shore does | Its notice about that rule |
//! | Stages a version | The version has that stage | The alert about a voided stage, or the loss of both copies |
//! | Waives `may_switch` | The boats' waivers stand | The same |
//! | Is about the air | Every boat obeys it | The alert about that, or the loss of both copies |
//! | Holds boats, or makes a token | Shore shows it | The entry of a restore |
//!
//! Both copies are lost if a rotation voids the boats' before a restored shore has had it from them. Shore must then have
//! entered the restore.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::Allowance;
use driftnet_shore::{Alert, AuditAction, Author, FleetView, OrderKind, Token};
use serde::{Deserialize, Serialize};

use super::Violation;
use crate::{
    history::{Happening, Line, is_shore},
    scenario::Version,
};

/// What a shore says of the orders in force.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The rollout under way, whether it is paused, and whether it is gated.
    pub rollout: Option<(Version, bool, bool)>,
    pub staged_percent: f64,
    pub waived: BTreeSet<u16>,
    pub held: BTreeSet<u16>,
    pub tokens_taken: BTreeSet<String>,
    pub needs_two_people: bool,
    pub may_have_lost_two_people: bool,
    pub was_restored: bool,
    pub alerts: Vec<Alert>,
}

impl Standing {
    pub(crate) fn of<'a>(view: &FleetView, tokens: impl Iterator<Item = &'a Token>) -> Self {
        let boats = || view.boats.iter();
        Self {
            rollout: view.rollout.as_ref().map(|it| (it.version.0, it.paused, it.plan.gate)),
            staged_percent: view.trial.as_ref().map_or(0.0, |it| it.percent),
            waived: boats().filter(|it| it.is_waived).map(|it| it.id.0).collect(),
            held: boats()
                .filter(|it| it.hold_order.is_some_and(|it| it.length_s > 0))
                .map(|it| it.id.0)
                .collect(),
            tokens_taken: tokens.filter(|it| !it.is_suspended).map(|it| it.name.clone()).collect(),
            needs_two_people: view.needs_two_people,
            may_have_lost_two_people: view.may_have_lost_two_people,
            was_restored: view.audit.iter().any(|it| it.action == AuditAction::Restored),
            alerts: view.alerts.clone(),
        }
    }
}

/// What the confirmed orders add up to.
#[derive(Default)]
struct Ordered {
    /// As in [`Standing`].
    rollout: Option<(Version, bool, bool)>,
    staged_percent: f64,
    waived: BTreeSet<u16>,
    held: BTreeSet<u16>,
    /// Whether each is to be taken.
    tokens: BTreeMap<String, bool>,
    needs_two_people: bool,
    air: Option<Allowance>,
    /// Shore has staged further by itself, past a pause or a gate.
    has_overrun: bool,
}

pub(super) fn check(history: &[Line]) -> Vec<Violation> {
    let (mut ordered, mut obeyed, mut violations) = (Ordered::default(), BTreeMap::new(), Vec::new());
    let (mut is_rehearsal, mut is_shore_behind, mut was_rotated, mut are_both_lost) =
        (false, false, false, false);
    for Line { t, boat, track, event } in history.iter().filter(|line| line.track.is_default()) {
        match event {
            Happening::Rehearsal { is_on } => is_rehearsal = *is_on,
            Happening::Rotate => (was_rotated, are_both_lost) = (true, are_both_lost || is_shore_behind),
            Happening::Restore { .. } if is_shore(history, boat) => {
                (is_shore_behind, are_both_lost) = (true, are_both_lost || was_rotated)
            }
            Happening::Deliveries { allowance, .. } => _ = obeyed.insert(boat.as_str(), *allowance),
            Happening::Audit { version, action } if !is_rehearsal => {
                is_shore_behind &= *action != AuditAction::CaughtUp;
                ordered.follow(*version, action);
            }
            Happening::Inspected(standing) => {
                let is_obeyed = |air| air == Allowance::Usual || obeyed.len() > 1;
                let is_air_obeyed =
                    ordered.air.is_none_or(|air| is_obeyed(air) && obeyed.values().all(|&it| it == air));
                let lost = ordered.lost(standing, is_air_obeyed, are_both_lost && standing.was_restored);
                violations.extend(lost.into_iter().map(|order| Violation {
                    promise: 8,
                    boat: boat.clone(),
                    track: *track,
                    t: *t,
                    what: format!("silently lost {order}"),
                }));
            }
            _ => {}
        }
    }
    violations
}

impl Ordered {
    fn follow(&mut self, version: Version, action: &AuditAction) {
        use OrderKind::*;
        if matches!(action, AuditAction::Ended(_)) {
            self.rollout.take_if(|it| it.0 == version);
        }
        let Some(kind) = action.order_kind() else { return };
        match (kind, action) {
            (Begin, AuditAction::Began(plan)) => {
                let (_, paused, _) = self.rollout.filter(|it| it.0 == version).unwrap_or_default();
                self.rollout = Some((version, paused, plan.gate));
            }
            (Pause | Resume, _) => self.rollout.iter_mut().for_each(|it| it.1 = kind == Pause),
            (Stage, &AuditAction::Staged { percent, by }) => {
                let is_further =
                    by == Author::Shore && self.staged_percent > 0.0 && percent > self.staged_percent;
                self.has_overrun |=
                    is_further && self.rollout.is_some_and(|(_, paused, gate)| paused || gate);
                self.staged_percent = self.staged_percent.max(percent);
            }
            (RollBack, _) => (self.rollout, self.staged_percent, self.waived) = Default::default(),
            (Waive, AuditAction::Waived { boats, .. }) => self.waived.extend(boats.iter()),
            (Hold, AuditAction::Held { hold, boats, .. }) => match hold.length_s {
                0 => self.held.retain(|&boat| !boats.contains(boat)),
                _ => self.held.extend(boats.iter()),
            },
            (Air | AllAir, AuditAction::OrderedAir(order)) if !order.is_heard => {
                self.air = Some(order.allowance)
            }
            (MakeToken, AuditAction::TokenMade { name, .. }) => _ = self.tokens.insert(name.clone(), true),
            (RevokeToken, AuditAction::TokenRevoked { name, .. }) => {
                _ = self.tokens.insert(name.clone(), false)
            }
            (TwoPeople, &AuditAction::TwoPeople { is_required }) => self.needs_two_people = is_required,
            (Air | AllAir, _) => {}
            // Records have checkers of their own, and the rest leave nothing that must last.
            (Publish | Amend | Retry | Logs | ConfirmTokens | Vouch | ResolveClone, _) => {}
            (Begin | Stage | Approve | Promote | Waive | Hold | MakeToken | RevokeToken | TwoPeople, _) => {
                unreachable!("no other entry is of this kind")
            }
        }
    }

    fn lost(&self, standing: &Standing, is_air_obeyed: bool, are_both_lost: bool) -> Vec<&'static str> {
        let is_voided = are_both_lost || standing.alerts.iter().any(|it| matches!(it, Alert::StageVoided(_)));
        let (_, paused, gate) = self.rollout.unwrap_or_default();
        // With no rollout and no stage, nothing can go further.
        let (_, is_paused, is_gated) =
            standing.rollout.unwrap_or((0, standing.staged_percent == 0.0, standing.staged_percent == 0.0));
        let is_finished = standing.staged_percent == 100.0;
        let has_token = |name: &String| standing.tokens_taken.contains(name);
        let broken = [
            ("a pause", paused && !is_paused && !is_finished),
            ("a gate", gate && !(is_gated || is_finished || are_both_lost && is_paused)),
            ("a pause or a gate, and staged further", self.has_overrun),
            ("a revocation", self.tokens.iter().any(|(name, is_valid)| !is_valid && has_token(name))),
            (
                "a token",
                !standing.was_restored
                    && self.tokens.iter().any(|(name, is_valid)| *is_valid && !has_token(name)),
            ),
            (
                "the rule of two people",
                self.needs_two_people && !standing.needs_two_people && !standing.may_have_lost_two_people,
            ),
            ("a stage", standing.staged_percent < self.staged_percent && !is_voided),
            ("a waiver", !self.waived.is_subset(&standing.waived) && !is_voided),
            ("a hold", !self.held.is_subset(&standing.held) && !standing.was_restored),
            (
                "an order about the air",
                !is_air_obeyed && !are_both_lost && !standing.alerts.contains(&Alert::AirOrderLost),
            ),
        ];
        broken.into_iter().filter_map(|(order, is_broken)| is_broken.then_some(order)).collect()
    }
}
