//! Shore's latest hold on the whole boat. It binds every track that has no later order, even one that the boat hears of
//! only afterwards, when shore may be out of range or may have lost the order.

use driftnet_base::Time;
use driftnet_release::Trust;

use super::{ShoreHold, hold::HoldOrder};

/// The order, and when it ends.
#[derive(Default)]
pub(crate) struct BoatsHold(Option<(HoldOrder, Time)>);

impl BoatsHold {
    /// Takes a track's order, if that is for every track and is the latest such.
    pub fn learn_from(&mut self, trust: &Trust, track: &ShoreHold) {
        let Some((order, ends_at)) = track.order_for_every_track() else { return };
        match &mut self.0 {
            Some((own, own_end)) if *own == order => *own_end = ends_at.min(*own_end),
            Some((own, _)) if !order.replaces(own, trust) => {}
            own => *own = Some((order, ends_at)),
        }
    }

    /// Gives the order to a track that has no later one.
    pub fn bind(&self, now: Time, trust: &Trust, track: &mut ShoreHold) {
        self.0.into_iter().for_each(|(order, ends_at)| track.adopt(now, trust, order, ends_at));
    }
}
