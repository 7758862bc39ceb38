//! Stations that follow another branch of the amendments. They may get no release, and shore may hear nothing from them.

use driftnet_base::Time;
use driftnet_release::{BoatId, SplitReport};

use crate::{findings::Alert, shore::Shore, timers::LATELY};

impl Shore {
    /// Takes whatever has come as a report, and is none.
    pub(crate) fn note_split(&mut self, bytes: &[u8]) {
        let trust = self.node.ledger().trust();
        let key_of = |station: BoatId| match station.is_shore() {
            true => Some(self.node.station_key().public()),
            false => Some(self.credentials.roster.member(trust, station)?.key),
        };
        if let Some(report) = SplitReport::verify(bytes, key_of, trust).ok().filter(|it| it.is_current(trust))
        {
            self.split = Some((self.now, report));
        }
    }

    pub(super) fn split_alert(&self, now: Time) -> Option<Alert> {
        let (heard_at, report) = self.split.as_ref()?;
        (now - *heard_at < LATELY && report.is_current(self.node.ledger().trust())).then_some(Alert::Split)
    }
}
