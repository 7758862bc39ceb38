//! Tells when a link carries far less than the configured rate, so that the operator can be told.

use driftnet_base::{BoatId, MAX_DATAGRAM, Time};

use super::timers::{MAX_SLOW_LINK_SAMPLE, MIN_SLOW_LINK_SAMPLE, SLOW_LINK_WARNING_INTERVAL};
use crate::{Context, SlowLink};

/// Losses, and a provider that serves others too, explain a link that is slower by less than this.
const TIMES_SLOWER: u32 = 8;

#[derive(Default)]
pub(super) struct Shortfall {
    /// When a download overran, and how many symbols have come since from all providers.
    count: Option<(Time, u32)>,
    quiet_until: Time,
    pub untold: Option<SlowLink>,
}

impl Shortfall {
    pub fn count_symbol(&mut self) {
        self.count.iter_mut().for_each(|(_, symbols)| *symbols = symbols.saturating_add(1));
    }

    /// Call when a download has taken longer than the configured rate allows.
    pub fn note_overrun(&mut self, cx: &Context, provider: BoatId) {
        self.count.take_if(|(since, _)| cx.now - *since >= MAX_SLOW_LINK_SAMPLE);
        let (since, symbols) = *self.count.get_or_insert((cx.now, 0));
        let took = cx.now - since;
        if took < MIN_SLOW_LINK_SAMPLE {
            return;
        }
        self.count = None;
        if took > cx.radio.airtime(MAX_DATAGRAM) * symbols * TIMES_SLOWER && cx.now >= self.quiet_until {
            let bits_per_second =
                (f64::from(symbols) * (8 * MAX_DATAGRAM) as f64 / took.as_secs_f64()) as u64;
            self.untold = Some(SlowLink { provider, bits_per_second });
            self.quiet_until = cx.now + SLOW_LINK_WARNING_INTERVAL;
        }
    }
}
