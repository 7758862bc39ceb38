//! Tells when a link carries far less than the configured rate, so that the operator can be told.

use driftnet_base::{BoatId, MAX_DATAGRAM, Time};

use super::timers::{
    LASTING_SLOW_LINK, MAX_SLOW_LINK_SAMPLE, MIN_SLOW_LINK_SAMPLE, SLOW_LINK_WARNING_INTERVAL,
};
use crate::{Context, SlowLink};

/// Losses, and a provider that serves others too, explain a link that is slower by less than this.
const TIMES_SLOWER: u32 = 8;

#[derive(Default)]
pub(super) struct Shortfall {
    /// When a download overran, and how many symbols have come since from all providers.
    count: Option<(Time, u32)>,
    quiet_until: Time,
    pub untold: Option<SlowLink>,
    /// When an unbroken run of slow samples began and ended. A fade, or a provider that fails, makes only a short one.
    run: Option<(Time, Time)>,
    /// The bits a second at the end of a long run.
    pub lasting: Option<u64>,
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
        let run = self.run.take().filter(|&(_, ended)| since - ended < MAX_SLOW_LINK_SAMPLE);
        if took <= cx.radio.airtime(MAX_DATAGRAM) * symbols * TIMES_SLOWER {
            return;
        }
        let bits_per_second = (f64::from(symbols) * (8 * MAX_DATAGRAM) as f64 / took.as_secs_f64()) as u64;
        if cx.now >= self.quiet_until {
            self.untold = Some(SlowLink { provider, bits_per_second });
            self.quiet_until = cx.now + SLOW_LINK_WARNING_INTERVAL;
        }
        if took > cx.limited().airtime(MAX_DATAGRAM) * symbols * TIMES_SLOWER {
            let began = run.map_or(cx.now, |(began, _)| began);
            self.run = Some((began, cx.now));
            self.lasting = (cx.now - began >= LASTING_SLOW_LINK).then_some(bits_per_second);
        }
    }
}
