//! The one gate for all that needs shore's state to be current. Having noticed no error proves nothing.
//!
//! | Shore | Its proof | Found in |
//! |---|---|---|
//! | Is one of several | A read of the shared log that began after the request | `cluster::reads` |
//! | Shares a log that may have lost orders | Every shore has given that log what it knows | `cluster::vouching` |
//! | Has lost its own records, and has no whole shared log to go by | The word of most boats | `recovery::restore` |
//! | Is any shore | Its log has the entry that the fleet's newest checkpoint names | `recovery::checkpoints` |
//! | Stands alone, and has started | A few boats' word that they hold no later checkpoint | `recovery::witnesses` |
//!
//! A confirmed order is certain to be only in etcd and at the shore that took it. So once etcd has lost orders, the shores'
//! word is proof only if every one of them has kept its records. One that has not brings a restore into the log.
//!
//! Without proof, shore signs no stage, takes no new release, and marks what it shows. Only the operator can waive any
//! proof but the first, and no timer can. Lists, judging, rollbacks and revocations never ask for any, unless a
//! token orders them at a lone shore.

use driftnet_base::Time;
use driftnet_release::TrackName;

use crate::{
    cluster::Cluster,
    context::Context,
    findings::Unproven,
    orders::Refusal,
    recovery::Recovery,
    timers::{LEASE, SECOND_PLACE_TIMEOUT},
};

/// All that the proof rests on.
#[derive(Clone, Copy)]
pub(crate) struct Proof<'a> {
    pub cx: &'a Context,
    pub cluster: Option<&'a Cluster>,
    pub recovery: &'a Recovery,
}

impl Proof<'_> {
    /// Why shore may lack something that was confirmed before `asked_at`.
    pub fn may_be_old(self, asked_at: Time) -> Option<Unproven> {
        self.cluster.and_then(|it| it.unread_log(asked_at)).or_else(|| self.waivable())
    }

    /// For a view that answers no question. Any read counts whose lease would still hold.
    pub fn may_be_old_unasked(self, now: Time) -> Option<Unproven> {
        self.may_be_old(self.cx.started + (now - self.cx.started).saturating_sub(LEASE))
    }

    /// For a decision. One of several shores writes that by compare-and-swap, which is its own proof of having read the log.
    pub fn check(self) -> Result<(), Refusal> {
        self.unproven_past().map_or(Ok(()), |why| Err(Refusal::Unproven(why)))
    }

    /// The lack of proof that the operator can waive, which includes the boats' answers after a start.
    pub fn waivable(self) -> Option<Unproven> {
        self.unproven_past().or_else(|| self.awaited_witnesses())
    }

    /// Why shore takes no stage, release or token's order yet.
    pub fn awaited_witnesses(self) -> Option<Unproven> {
        self.recovery.awaited_witnesses(self.cx)
    }

    /// Whether shore knows enough of its orders to sign a stage by itself. Fails once shore has waited too long to know.
    pub fn knows_its_orders(self, track: TrackName) -> Result<bool, Refusal> {
        match self.recovery.unsure_of(track) {
            Some(since) if self.cx.now - since >= SECOND_PLACE_TIMEOUT => Err(Refusal::SecondPlaceUnread),
            since => Ok(since.is_none() && self.waivable().is_none() && !self.cx.second_shore.leads()),
        }
    }

    /// Whether this shore has every revocation from before its start.
    pub fn knows_of_revocations(self) -> bool {
        self.cluster.map_or(self.recovery.has_read_its_places(self.cx), Cluster::takes_tokens)
            && !self.recovery.lacks_a_revocation(self.cx)
    }

    fn unproven_past(self) -> Option<Unproven> {
        let Self { cx, cluster, recovery } = self;
        recovery
            .unproven_restore(cx)
            .or_else(|| cluster?.unmerged_shores())
            .or_else(|| recovery.overtaken(cx))
    }
}
