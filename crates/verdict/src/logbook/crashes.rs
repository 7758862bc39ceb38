//! Which version a crash counts against: the one that the boat was building, checking, loading or running.
//!
//! The baseline of a release that has staged the boat counts no crash until the boat tries that release. Every other baseline
//! counts them all, since the boat is a control there, or runs that version.

use driftnet_base::Time;

use super::Logbook;
use crate::constants::SLOTS;

impl Logbook {
    /// Takes the version that the boat is checking or loading, if it is.
    pub fn note_trying(&mut self, now: Time, version: Option<u64>) {
        if std::mem::replace(&mut self.trying, version) == version {
            return;
        }
        let (own, had_faults) =
            (self.role.staging_of(version).map_or(&[][..], |it| &it.stages), self.has_faults(now));
        // Faults from just before a try are not the new version's, and those of a long wait may have ended since.
        for baseline in
            self.saved.baselines.iter_mut().filter(|it| own.contains(&it.stage) && it.crashes == 0)
        {
            self.has_changed |= std::mem::replace(&mut baseline.had_faults, had_faults) != had_faults;
        }
    }

    /// So many starts have ended while the boat was trying this version. If the logbook has counted fewer, the last was one
    /// of them. Call it before [`note_crash`](Self::note_crash).
    pub fn note_tries(&mut self, version: u64, tries: u8) {
        let stage = self.role.staging_of(Some(version)).map(|it| it.stage());
        if self.saved.baselines.iter().any(|it| Some(it.stage) == stage && it.crashes < tries) {
            self.trying = self.trying.or(Some(version));
        }
    }

    /// The last start did not end in an orderly way. Call it once, after [`new`](Self::new) and
    /// [`follow`](Self::follow).
    pub fn note_crash(&mut self, now: Time) {
        self.saved.crashes_ago_s.insert(0, 0);
        self.saved.crashes_ago_s.truncate(SLOTS);
        let tried = self.trying.take();
        let ahead = Vec::from_iter(
            self.role.stagings.iter().filter(|it| self.saved.version.is_some_and(|own| it.version > own)),
        );
        for baseline in &mut self.saved.baselines {
            let stage = baseline.stage;
            // A second baseline takes over the count at the switch. Until then it tells shore that none came from the wait.
            let is_spared = ahead
                .iter()
                .any(|it| it.put_off() == stage || it.stages.contains(&stage) && Some(it.version) != tried);
            // A voided stage may be the boat's own, of a release that it has yet to try.
            let is_spared = is_spared || baseline.is_voided && baseline.version >= self.saved.version;
            baseline.crashes = baseline.crashes.saturating_add((!is_spared).into());
        }
        self.has_changed = true;
        self.voice.note_news(self.bad_news(now));
    }
}
