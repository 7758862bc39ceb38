//! The latest [`PauseOrder`] that a station has heard for each release.
//!
//! - A station takes each edition once, and no earlier one after it. It keeps a resume too, so no replay revives a pause.
//! - An order is kept for as long as its release is live. Nothing else ends it but a later order, or a new rollout key.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{Epoch, PauseOrder, Release, ReleaseId, Trust, Verified};

use super::Heard;
use crate::{
    ledger::{Ledger, Ledgers},
    timers,
};

/// An order can overtake its release's manifest. So many are kept for releases that the station does not know.
const MOST_UNKNOWN: usize = 16;

pub(crate) struct Pauses {
    taken: BTreeMap<ReleaseId, Taken>,
    /// The pauses that a rotation has voided, each with the end of the time in which shore may sign it again.
    voided: BTreeMap<ReleaseId, (PauseOrder, Time)>,
    /// The keys under which the orders were last verified.
    epoch: Epoch,
    has_changed: bool,
}

struct Taken {
    order: Verified<PauseOrder>,
    signed: Bytes,
}

impl Pauses {
    pub fn new(trust: &Trust) -> Self {
        Self { taken: BTreeMap::new(), voided: BTreeMap::new(), epoch: trust.epoch(), has_changed: false }
    }

    pub fn get(&self, release: ReleaseId) -> Option<(PauseOrder, &Bytes)> {
        self.taken.get(&release).map(|it| (*it.order, &it.signed))
    }

    pub fn iter(&self) -> impl Iterator<Item = (PauseOrder, &Bytes)> {
        self.taken.values().map(|it| (*it.order, &it.signed))
    }

    /// The orders that a boat obeys. Without the voided ones, every staged boat would switch in the moment between a
    /// planned rotation and shore's new signature.
    pub fn obeyed(&self) -> impl Iterator<Item = PauseOrder> {
        self.iter().map(|(order, _)| order).chain(self.voided.values().map(|&(order, _)| order))
    }

    /// Returns the order that the bytes claim to be, and how it compares with the one that was held.
    pub fn hear(&mut self, now: Time, ledgers: &Ledgers, signed: &Bytes) -> Option<(PauseOrder, Heard)> {
        self.review(now, ledgers);
        let claimed = PauseOrder::claimed(signed).ok()?;
        let own = self.get(claimed.release).map(|(own, _)| own);
        match own {
            Some(own) if own.rank() == claimed.rank() => return Some((claimed, Heard::TheSame)),
            Some(own) if own.rank() > claimed.rank() => return Some((claimed, Heard::Earlier)),
            _ if release_of(&claimed, ledgers).is_some_and(|(_, it)| ledgers.is_rolled_back(it)) => {
                return None;
            }
            _ => {}
        }
        let order = PauseOrder::verify(signed, ledgers.trust()).ok()?;
        let had_changed = std::mem::replace(&mut self.has_changed, true);
        self.voided.remove(&order.release);
        self.taken.insert(order.release, Taken { order, signed: signed.clone() });
        self.review(now, ledgers);
        if self.get(claimed.release).is_none() {
            self.has_changed = had_changed;
            return None;
        }
        let is_an_edition = own.is_some_and(|own| own.number == claimed.number && own.is_a_pause());
        Some((claimed, if is_an_edition { Heard::NewEdition } else { Heard::NewOrder }))
    }

    /// Drops what a rotation has voided, and the orders for releases that no boat can switch to.
    pub fn review(&mut self, now: Time, ledgers: &Ledgers) {
        let (before, trust) = (self.taken.len(), ledgers.trust());
        if std::mem::replace(&mut self.epoch, trust.epoch()) != trust.epoch() {
            let (void, sound) = std::mem::take(&mut self.taken)
                .into_iter()
                .partition(|(_, it)| PauseOrder::verify(&it.signed, trust).is_err());
            self.taken = sound;
            let until = now + timers::VOIDED_PAUSE_LINGERS;
            self.voided.extend(BTreeMap::into_iter(void).map(|(release, it)| (release, (*it.order, until))));
        }
        self.voided.retain(|_, (_, until)| now < *until);

        let mut unknown = Vec::new();
        self.taken.retain(|&id, it| match release_of(&it.order, ledgers) {
            Some((ledger, release)) => !ledger.is_rolled_back(release),
            None => {
                unknown.push((it.order.number, id));
                true
            }
        });
        unknown.sort_unstable();
        unknown.iter().rev().skip(MOST_UNKNOWN).for_each(|(_, id)| _ = self.taken.remove(id));
        self.has_changed |= self.taken.len() != before;
    }

    pub fn has_unsaved(&self) -> bool {
        self.has_changed
    }

    /// What the boat is to save, if that has changed.
    pub fn take_unsaved(&mut self) -> Option<Vec<Bytes>> {
        std::mem::take(&mut self.has_changed)
            .then(|| self.taken.values().map(|it| it.signed.clone()).collect())
    }
}

/// The order's release, if the station knows it, with the ledger of its track.
pub(crate) fn release_of<'a>(order: &PauseOrder, ledgers: &'a Ledgers) -> Option<(&'a Ledger, &'a Release)> {
    let ledger = ledgers.of(order.track).ok()?;
    Some((ledger, ledger.releases().into_iter().find(|it| it.id() == order.release)?))
}
