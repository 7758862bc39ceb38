//! Which boats have cleared themselves of each forbidden version. A boat's last report cannot tell, since a later rollback
//! makes any report look out of date.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{BitSet, BoatId, Version};

#[derive(Default)]
pub(crate) struct Confirmations {
    /// With the time since when each version has been forbidden. Another time means another release under that number.
    by_version: BTreeMap<Version, (Time, BitSet)>,
    /// When the reports were last gone through.
    pub read_at: Time,
}

impl Confirmations {
    pub fn has(&self, version: Version, boat: BoatId) -> bool {
        self.by_version.get(&version).is_some_and(|(_, boats)| boats.contains(boat.0))
    }

    pub fn set(&mut self, now: Time, version: Version, boat: BoatId, has_left: bool) {
        let (_, boats) = self.by_version.entry(version).or_insert((now, BitSet::default()));
        if has_left { _ = boats.insert(boat.0) } else { boats.remove(boat.0) }
    }

    /// Takes every forbidden version, with its time.
    pub(super) fn follow(&mut self, forbidden: impl Iterator<Item = (Version, Time)>) {
        let kept = |(version, since): (Version, Time)| {
            let known = self.by_version.remove(&version).filter(|(known, _)| *known == since);
            (version, known.unwrap_or((since, BitSet::default())))
        };
        self.by_version = forbidden.map(kept).collect();
    }

    pub(super) fn forget(&mut self, boat: BoatId) {
        self.by_version.values_mut().for_each(|(_, boats)| boats.remove(boat.0));
    }
}
