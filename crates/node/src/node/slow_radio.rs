//! Tells the operator of a radio that is far slower than its config says.

use driftnet_release::SlowRadioReport;

use super::Node;
use crate::{
    output::{Event, Notice},
    wire::{Envelope, Priority},
};

const PRIORITY: Priority = Priority::Soon;

impl Node {
    pub(super) fn report_slow_radios(&mut self) {
        let Self { cx, interfaces, router, out, key, ledgers, .. } = self;
        let is_ashore = cx.id.is_shore();
        for place in 0..interfaces.len() {
            if !interfaces[place].rate.has_finding()
                || !is_ashore && !router.relay.has_way(cx, interfaces.homeward(), PRIORITY)
            {
                continue;
            }
            let interface = &mut interfaces[place];
            let Some(measured_bps) = interface.rate.take_finding(cx.now) else { continue };
            let configured_bps = interface.radio.bits_per_second;
            out.event(Event::SlowerThanRate { boat: cx.id, measured_bps, configured_bps });
            let percent = (100.0 * measured_bps as f64 / configured_bps as f64).round() as u8;
            let report = SlowRadioReport { station: cx.id, radio: interface.number, percent }
                .sign(key, ledgers.trust().fleet());
            match is_ashore {
                true => out.notice(Notice::Report(report)),
                false => {
                    router.relay.post(cx, interfaces.homeward(), Envelope { priority: PRIORITY, report })
                }
            }
        }
    }
}
