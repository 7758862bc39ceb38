//! Radios that carry far less than their configs say. Only a delivery shows that, so the alert ends some time after one.

use driftnet_base::Time;
use driftnet_release::{BoatId, SlowRadioReport};

use super::{FleetTroubles, station_key};
use crate::{context::Context, findings::Alert, timers::LATELY};

/// The alert names one station for as long as that goes on reporting, or the audit log would have an entry for each.
pub(super) struct SlowRadios {
    alert: Alert,
    named: (BoatId, Time),
    last_heard: Time,
}

impl FleetTroubles {
    /// Takes whatever has come as a report, and is none.
    pub fn note_slow_radio(&mut self, cx: &Context, bytes: &[u8]) {
        let Ok(report) = SlowRadioReport::verify(bytes, |it| station_key(cx, it), cx.trust().fleet()) else {
            return;
        };
        let SlowRadioReport { station, radio, percent } = *report;
        match self.slow_radios.as_mut().filter(|it| cx.now - it.named.1 < LATELY) {
            Some(slow) if slow.named.0 == station => (slow.named.1, slow.last_heard) = (cx.now, cx.now),
            Some(slow) => slow.last_heard = cx.now,
            None => {
                let member = cx.credentials.roster.member(cx.trust(), station);
                let name = member.map_or("shore".into(), |it| it.name.to_string());
                let alert = Alert::SlowRadio { name, radio, percent };
                self.slow_radios = Some(SlowRadios { alert, named: (station, cx.now), last_heard: cx.now });
            }
        }
    }

    pub(super) fn slow_radio_alert(&self, now: Time) -> Option<Alert> {
        self.slow_radios.as_ref().filter(|it| now - it.last_heard < LATELY).map(|it| it.alert.clone())
    }
}
