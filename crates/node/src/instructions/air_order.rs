//! The operator's latest [`AirOrder`], which binds every radio and every track of a station.
//!
//! - A station takes each edition once, and no earlier one after it. A boat saves the order, so no replay renews it.
//! - The time left is counted on the station's own clock. A later edition of the same order can only shorten it.
//! - An edition may be old when it is first heard, so the teller says how long it has left itself. A teller may lie, so the
//!   longest that any neighbour names counts, up to what the edition gives.
//! - A boat cannot tell how long it was off, so it goes on from the time that it saved. All the air ends at a restart.
//! - All the air is also a lease, which runs from when shore signed the edition. A neighbour's word can only shorten that.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{AirOrder, Allowance, Epoch, Obedience, Trust, Verified};
use serde::{Deserialize, Serialize};

use super::hold::{next_save, whole_seconds};
use crate::wire::PassedOrder;

const LEASE: Duration = seconds(AirOrder::LEASE_S as u64);
/// Two stations agree on an order's end if they differ by no more than this. Each hop adds its delay, and a rounding.
const SLACK: Duration = seconds(15);

/// The order that a station holds, and what is left of it there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AirOrderStatus {
    pub number: u32,
    pub allowance: Allowance,
    /// Zero once it is over, and while a lease has lapsed.
    pub left_s: u32,
}

pub(crate) struct LatestAirOrder {
    taken: Option<Taken>,
    /// The keys under which it was last verified.
    epoch: Epoch,
}

struct Taken {
    order: Verified<AirOrder>,
    signed: Bytes,
    ends_at: Time,
    /// When it would end by the signed editions alone.
    latest_end: Time,
    lease_ends_at: Time,
    save_at: Time,
}

/// How an edition that was heard compares with the one that was held.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Heard {
    NewOrder,
    NewEdition,
    TheSame,
    Earlier,
    False,
}

impl LatestAirOrder {
    pub fn new(trust: &Trust) -> Self {
        Self { taken: None, epoch: trust.epoch() }
    }

    pub fn edition(&self) -> Option<AirOrder> {
        self.taken.as_ref().map(|it| *it.order)
    }

    pub fn status(&self, now: Time) -> Option<AirOrderStatus> {
        let taken = self.taken.as_ref()?;
        let AirOrder { number, allowance, .. } = *taken.order;
        let left = if now < taken.binds_until() { taken.ends_at - now } else { Duration::ZERO };
        Some(AirOrderStatus { number, allowance, left_s: whole_seconds(left) })
    }

    pub fn allowance(&self, now: Time) -> Allowance {
        self.taken
            .as_ref()
            .filter(|it| now < it.binds_until())
            .map_or(Allowance::Usual, |it| it.order.allowance)
    }

    /// Reports name an order for as long after its end as the one that it replaced could have lasted.
    pub fn obedience(&self, now: Time) -> Obedience {
        match &self.taken {
            Some(it) if now < it.binds_until() => Obedience::Obeys(it.order.number),
            Some(it) if now >= it.ends_at && now - it.ends_at < seconds(AirOrder::LONGEST_S.into()) => {
                Obedience::Ended(it.order.number)
            }
            _ => Obedience::Unordered,
        }
    }

    pub fn to_pass_on(&self, now: Time) -> Option<PassedOrder> {
        let Taken { signed, lease_ends_at, ends_at, .. } = self.taken.as_ref()?;
        let (lease_s, left_s) =
            ((*lease_ends_at - now).as_secs() as u16, Some(whole_seconds(*ends_at - now)));
        Some(PassedOrder { signed: signed.clone(), lease_s, left_s })
    }

    /// Drops an order that a rotation has voided. Shore then signs its own again.
    pub fn follow(&mut self, trust: &Trust) {
        if std::mem::replace(&mut self.epoch, trust.epoch()) != trust.epoch() {
            self.taken.take_if(|it| AirOrder::verify(&it.signed, trust).is_err());
        }
    }

    pub fn hear(&mut self, now: Time, trust: &Trust, passed: &PassedOrder) -> Heard {
        let PassedOrder { signed, lease_s, left_s } = passed;
        let told_end = left_s.map(|it| now + seconds(it.into()));
        self.follow(trust);
        let Ok(claimed) = AirOrder::claimed(signed) else { return Heard::False };
        match &mut self.taken {
            Some(own) if *own.order == claimed => return own.compare_ends(now, told_end),
            Some(own) if own.order.rank() > claimed.rank() => return Heard::Earlier,
            _ => {}
        }
        let Ok(order) = AirOrder::verify(signed, trust) else { return Heard::False };
        let earlier = self.taken.take().filter(|it| order.is_an_edition_of(&it.order));
        let signed_end = now + seconds(order.left_s.into());
        let latest_end = earlier.as_ref().map_or(signed_end, |it| it.latest_end.min(signed_end));
        let longest_told = told_end.map(|told| earlier.as_ref().map_or(told, |it| it.ends_at.max(told)));
        self.taken = Some(Taken {
            signed: signed.clone(),
            ends_at: longest_told.map_or(latest_end, |it| it.min(latest_end)),
            latest_end,
            lease_ends_at: now + seconds((*lease_s).into()).min(LEASE),
            save_at: earlier.as_ref().filter(|_| order.left_s > 0).map_or(now, |it| it.save_at),
            order,
        });
        if earlier.is_some() { Heard::NewEdition } else { Heard::NewOrder }
    }

    /// Takes up what an earlier run saved.
    pub fn recall(&mut self, now: Time, trust: &Trust, saved: &[u8]) {
        let Ok((signed, left_s)) = postcard::from_bytes::<(Bytes, u32)>(saved) else { return };
        let order = AirOrder::claimed(&signed);
        self.hear(now, trust, &PassedOrder { signed, lease_s: 0, left_s: None });
        if let Some(taken) = &mut self.taken
            && order.is_ok_and(|it| it.is_an_edition_of(&taken.order))
        {
            taken.latest_end = taken.latest_end.min(now + seconds(left_s.into()));
            taken.ends_at = taken.ends_at.min(taken.latest_end);
        }
    }

    /// What the boat is to save, if the order is new or has run down by enough.
    pub fn take_unsaved(&mut self, now: Time) -> Option<Bytes> {
        let taken = self.taken.as_mut().filter(|it| now >= it.save_at)?;
        let left = if taken.order.allowance == Allowance::All { Duration::ZERO } else { taken.ends_at - now };
        taken.save_at = next_save(now, left);
        Some(
            postcard::to_stdvec(&(&taken.signed, whole_seconds(left))).expect("a Vec always has room").into(),
        )
    }
}

impl Taken {
    /// For a neighbour that has the same edition. One that would end it too soon is told.
    fn compare_ends(&mut self, now: Time, told_end: Option<Time>) -> Heard {
        match told_end.map(|it| it.min(self.latest_end)) {
            Some(told) if told > self.ends_at.max(now) + SLACK => {
                (self.ends_at, self.save_at) = (told, now);
                Heard::NewEdition
            }
            Some(told) if told + SLACK < self.ends_at => Heard::Earlier,
            _ => Heard::TheSame,
        }
    }

    fn binds_until(&self) -> Time {
        if self.order.allowance == Allowance::All {
            self.ends_at.min(self.lease_ends_at)
        } else {
            self.ends_at
        }
    }
}
