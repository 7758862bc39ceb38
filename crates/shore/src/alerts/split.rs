//! Stations that follow another branch of the amendments. They may get no release, and shore may hear nothing from them.

use driftnet_base::Time;
use driftnet_release::SplitReport;

use super::{FleetTroubles, station_key};
use crate::{context::Context, findings::Alert, timers::LATELY};

impl FleetTroubles {
    /// Takes whatever has come as a report, and is none.
    pub fn note_split(&mut self, cx: &Context, bytes: &[u8]) {
        let trust = cx.trust();
        let key_of = |station| station_key(cx, station);
        if let Some(report) = SplitReport::verify(bytes, key_of, trust).ok().filter(|it| it.is_current(trust))
        {
            self.split = Some((cx.now, report));
        }
    }

    pub(super) fn split_alert(&self, cx: &Context, now: Time) -> Option<Alert> {
        let (heard_at, report) = self.split.as_ref()?;
        (now - *heard_at < LATELY && report.is_current(cx.trust())).then_some(Alert::Split)
    }
}
