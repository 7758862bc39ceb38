//! Shore's latest hold on the whole boat. It binds every track that has no later order, even one that the boat hears of
//! only afterwards, when shore may be out of range or may have lost the order.

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::Trust;

use super::{
    ShoreHold,
    hold::{HoldOrder, decode, encode, next_save, whole_seconds},
};

#[derive(Default)]
pub(crate) struct BoatsHold {
    /// The order, and when it ends.
    order: Option<(HoldOrder, Time)>,
    save_at: Time,
}

impl BoatsHold {
    /// Takes a track's order, if that is for every track.
    pub fn learn_from(&mut self, now: Time, trust: &Trust, track: &ShoreHold) {
        track.order_for_every_track().into_iter().for_each(|order| self.take_if_later(now, trust, order));
    }

    /// Takes up what an earlier run put in the service record.
    pub fn recall(&mut self, now: Time, trust: &Trust, saved: &Bytes) {
        let Some((order, left_s, _)) = decode(saved) else { return };
        self.take_if_later(now, trust, (order, now + seconds(left_s.into())));
    }

    /// Gives the order to a track that has no later one.
    pub fn bind(&self, now: Time, trust: &Trust, track: &mut ShoreHold) {
        self.order.into_iter().for_each(|(order, ends_at)| track.adopt(now, trust, order, ends_at));
    }

    /// What the service record is to have, if the order is new or has run down by enough.
    pub fn take_unsaved(&mut self, now: Time) -> Option<Bytes> {
        let (order, ends_at) = self.order.filter(|_| now >= self.save_at)?;
        self.save_at = next_save(now, ends_at - now);
        Some(encode(order, whole_seconds(ends_at - now), None))
    }

    fn take_if_later(&mut self, now: Time, trust: &Trust, (order, ends_at): (HoldOrder, Time)) {
        match &mut self.order {
            Some((own, own_end)) if *own == order => *own_end = ends_at.min(*own_end),
            Some((own, _)) if !order.replaces(own, trust) => {}
            own => (*own, self.save_at) = (Some((order, ends_at)), now),
        }
    }
}
