//! The one queue of the orders that shore has taken and is not done with. Nothing here outlasts a restart.
//!
//! | An order that is | At a lone shore waits for | At one of several waits for |
//! |---|---|---|
//! | A rollback or a revocation | Nothing | Nothing |
//! | A pause | Nothing | Its turn at the shared log |
//! | A stage | Earlier stages, every entry that is being saved, any proof and a fresh echo | Earlier stages, and its turn at the shared log |
//! | Anything else | Every entry that is being saved | Its turn at the shared log |
//!
//! So each order is decided against the log that it will follow, unless it can only make the fleet safer. Any order may then
//! wait for the signer. That holds up no other order, except that stages keep their sequence.

use driftnet_base::Time;
use driftnet_node::{BundlePart, Ticket};
use driftnet_release::{TrackName, Version};

use crate::{
    log::{AuditAction, Entry},
    orders::{Named, Order, OrderKind, Turn},
};

#[derive(Default)]
pub(crate) struct Queue(Vec<Pending>);

pub(crate) struct Pending {
    pub ticket: Ticket,
    pub track: TrackName,
    /// `None` for signed records. The node holds those under the ticket, unless they are in `stages`.
    pub order: Option<Order>,
    /// Stages that were handed to a lone shore, which its node gets only in their turn.
    pub stages: Option<BundlePart>,
    /// If the order came as an approval: the digest that it names. That is in full once the order has been checked.
    pub approves: Option<String>,
    /// When the order came, or the signer last answered it.
    pub since: Time,
    came_at: Time,
    came_unix_s: u64,
    /// Whether shore has begun to decide on the order.
    pub is_begun: bool,
    /// For a promotion: the percent of the stage that was next at that time.
    pub promotes_to: Option<f64>,
    pub awaits_signer: bool,
    /// The order is urgent, and is tried again at each review: a rollback that the signer has failed, or a revocation of a
    /// name that may be in the shared log.
    pub is_put_off: bool,
    /// A token gave the order, and shore awaits the boats' answers.
    pub(super) awaits_boats: bool,
    /// The order would widen this version's rollout, which has been paused since the order came.
    pub paused: Option<Version>,
}

impl Pending {
    pub fn turn(&self) -> Turn {
        match (&self.approves, &self.order) {
            (Some(_), _) => OrderKind::Approve.properties().turn,
            (None, Some(order)) => order.properties().turn,
            (None, None) => OrderKind::Stage.properties().turn,
        }
    }

    pub fn is_pause(&self) -> bool {
        matches!(self.order, Some(Order::Pause(_)))
    }

    pub fn is_stage(&self) -> bool {
        matches!(self.order, Some(Order::Stage(_) | Order::Promote(_) | Order::PromoteAsShown(_)))
    }

    /// A retry and a waiver are signed as stages too.
    pub fn signs_a_stage(&self) -> bool {
        self.is_stage() || matches!(self.order, Some(Order::Retry(..) | Order::Waive(..)))
    }

    fn widens(&self, track: TrackName, version: Version) -> bool {
        (self.is_stage() || matches!(self.order, Some(Order::Begin(..) | Order::Resume(_))))
            && (self.track, self.order.as_ref().and_then(Order::version)) == (track, Some(version))
    }
}

impl Queue {
    pub fn push(&mut self, now: Time, unix_s: u64, ticket: Ticket, track: TrackName, order: Option<Order>) {
        let (approves, order) = match order {
            Some(Order::Approve(digest, order)) => (Some(digest), Some(*order)),
            order => (None, order),
        };
        self.0.push(Pending {
            ticket,
            track,
            order,
            stages: None,
            approves,
            since: now,
            came_at: now,
            came_unix_s: unix_s,
            is_begun: false,
            promotes_to: None,
            awaits_signer: false,
            is_put_off: false,
            awaits_boats: false,
            paused: None,
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The settings that this order names, if it is of a kind that can.
    pub fn named_by(&self, ticket: Ticket) -> Option<Named> {
        match self.0.iter().find(|it| it.ticket == ticket)?.order.as_ref()? {
            Order::Stage(staging) => Some(staging.named()),
            Order::Begin(_, plan) => Some(plan.named()),
            _ => None,
        }
    }

    pub fn approved_by(&self, ticket: Ticket) -> Option<String> {
        self.0.iter().find(|it| it.ticket == ticket)?.approves.clone()
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.0.retain(|it| it.ticket != ticket);
    }

    pub fn get(&mut self, ticket: Ticket) -> &mut Pending {
        self.0.iter_mut().find(|it| it.ticket == ticket).expect("an order is queued until it is done with")
    }

    /// The orders that neither the signer nor the boats hold up, oldest first.
    pub fn ready(&self) -> impl Iterator<Item = &Pending> {
        let stages_wait = self.a_stage_awaits_signer();
        self.0.iter().filter(move |it| {
            !(it.awaits_signer || it.awaits_boats || it.is_put_off || stages_wait && it.is_stage())
        })
    }

    /// Each must then be served.
    pub fn take_put_off(&mut self) -> Vec<Ticket> {
        self.0.iter_mut().filter_map(|it| std::mem::take(&mut it.is_put_off).then_some(it.ticket)).collect()
    }

    /// The orders that the signer held up begin their wait again.
    pub fn handle_signer_answered(&mut self, now: Time) {
        let stages_wait = self.a_stage_awaits_signer();
        for pending in self.0.iter_mut().filter(|it| it.awaits_signer || stages_wait && it.is_stage()) {
            (pending.awaits_signer, pending.since) = (false, now);
        }
    }

    /// Before this entry, shore knew all that was confirmed until `knew_until`. For an order that came later, only the date
    /// tells whether another shore's pause followed it. A wrong clock can thus refuse an order, which can be given again.
    pub fn handle_committed(&mut self, entry: &Entry, knew_until: Option<Time>) {
        let is_overtaken = |it: &&mut Pending| {
            entry.action == AuditAction::Paused
                && it.widens(entry.track, entry.version)
                && (Some(it.came_at) <= knew_until || entry.unix_s > it.came_unix_s)
        };
        self.0.iter_mut().filter(is_overtaken).for_each(|it| it.paused = Some(entry.version));
    }

    fn a_stage_awaits_signer(&self) -> bool {
        self.0.iter().any(|it| it.awaits_signer && it.is_stage())
    }
}
