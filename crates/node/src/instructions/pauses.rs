//! The latest [`PauseOrder`] that a station has heard for each release.
//!
//! - A station takes each edition once, and no earlier one after it. It keeps a resume too, so no replay revives a pause.
//! - An order is kept for as long as its release is live. Nothing else ends it but a later order.
//! - A new rollout key voids it, so no station takes it any more. One that holds a voided pause obeys it until an order under
//!   the new key [replaces it](PauseOrder::replaces_voided), since the shore that gave the pause may be lost.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_base::Time;
use driftnet_release::{BoatId, Epoch, PauseOrder, Release, ReleaseId, Trust, Verified};

use super::Heard;
use crate::ledger::{Ledger, Ledgers};

/// An order can overtake its release's manifest. So many are kept for releases that the station does not know.
const MOST_UNKNOWN: usize = 16;

pub(crate) struct Pauses {
    taken: BTreeMap<ReleaseId, Taken>,
    /// No release is in both.
    voided: BTreeMap<ReleaseId, Voided>,
    /// Shore keeps none, so that its node takes whatever it signs.
    keeps_voided: bool,
    /// The keys under which the orders were last verified.
    epoch: Epoch,
    has_changed: bool,
}

struct Taken {
    order: Verified<PauseOrder>,
    signed: Bytes,
}

pub(crate) struct Voided {
    pub order: PauseOrder,
    pub signed: Bytes,
    pub since: Time,
}

impl Pauses {
    pub fn new(id: BoatId, trust: &Trust) -> Self {
        let keeps_voided = !id.is_shore();
        Self {
            taken: BTreeMap::new(),
            voided: BTreeMap::new(),
            keeps_voided,
            epoch: trust.epoch(),
            has_changed: false,
        }
    }

    pub fn get(&self, release: ReleaseId) -> Option<(PauseOrder, &Bytes)> {
        self.taken.get(&release).map(|it| (*it.order, &it.signed))
    }

    pub fn iter(&self) -> impl Iterator<Item = (PauseOrder, &Bytes)> {
        self.taken.values().map(|it| (*it.order, &it.signed))
    }

    pub fn voided(&self, release: ReleaseId) -> Option<&Voided> {
        self.voided.get(&release)
    }

    pub fn all_voided(&self) -> impl Iterator<Item = &Voided> {
        self.voided.values()
    }

    /// The orders that a boat obeys.
    pub fn obeyed(&self) -> impl Iterator<Item = PauseOrder> {
        self.iter().map(|(order, _)| order).chain(self.voided.values().map(|it| it.order))
    }

    /// Takes an order from the boat's own record, which may have been voided since the boat took it.
    pub fn recall_if_voided(&mut self, now: Time, ledgers: &Ledgers, signed: &Bytes) {
        if let Ok(order) = PauseOrder::claimed(signed)
            && !self.taken.contains_key(&order.release)
            && PauseOrder::verify(signed, ledgers.trust()).is_err()
        {
            self.voided.insert(order.release, Voided { order, signed: signed.clone(), since: now });
            self.review(now, ledgers);
        }
    }

    /// Returns the order that the bytes claim to be, and how it compares with the one that was held. A voided one is earlier
    /// than any that stands.
    pub fn hear(&mut self, now: Time, ledgers: &Ledgers, signed: &Bytes) -> Option<(PauseOrder, Heard)> {
        self.review(now, ledgers);
        let claimed = PauseOrder::claimed(signed).ok()?;
        let held = self.get(claimed.release);
        let own = held.map(|(own, _)| own);
        let own_bytes = held.map(|(_, it)| it).or(self.voided(claimed.release).map(|it| &it.signed));
        match own {
            _ if own_bytes == Some(signed) => return Some((claimed, Heard::TheSame)),
            Some(own) if own.rank() > claimed.rank() => return Some((claimed, Heard::Earlier)),
            _ if self.voided(claimed.release).is_some_and(|it| !claimed.replaces_voided(&it.order)) => {
                return None;
            }
            _ if release_of(&claimed, ledgers).is_some_and(|(_, it)| ledgers.is_rolled_back(it)) => {
                return None;
            }
            _ => {}
        }
        let Ok(order) = PauseOrder::verify(signed, ledgers.trust()) else {
            return own.map(|_| (claimed, Heard::Earlier));
        };
        // Each shore signs under a warrant of its own.
        if own.is_some_and(|own| own.rank() == claimed.rank()) {
            return Some((claimed, Heard::TheSame));
        }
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

    /// Sets aside what a rotation has voided, and drops the orders for releases that no boat can switch to.
    pub fn review(&mut self, now: Time, ledgers: &Ledgers) {
        let (before, trust) = (self.taken.len() + self.voided.len(), ledgers.trust());
        if std::mem::replace(&mut self.epoch, trust.epoch()) != trust.epoch() {
            // A boat with an old data folder can have saved an order before the rotation that makes it good.
            let voided = std::mem::take(&mut self.voided).into_values().map(|it| (it.order, it.signed));
            let taken = std::mem::take(&mut self.taken).into_values().map(|it| (*it.order, it.signed));
            for (order, signed) in voided.chain(taken) {
                match PauseOrder::verify(&signed, trust) {
                    Ok(order) => _ = self.taken.insert(order.release, Taken { order, signed }),
                    Err(_) => _ = self.voided.insert(order.release, Voided { order, signed, since: now }),
                }
            }
        }
        let is_live = |order: &PauseOrder| {
            release_of(order, ledgers).is_some_and(|(ledger, it)| !ledger.is_rolled_back(it))
        };
        self.voided.retain(|_, it| self.keeps_voided && it.order.is_a_pause() && is_live(&it.order));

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
        self.has_changed |= self.taken.len() + self.voided.len() != before;
    }

    pub fn has_unsaved(&self) -> bool {
        self.has_changed
    }

    /// What the boat is to save, if that has changed.
    pub fn take_unsaved(&mut self) -> Option<Vec<Bytes>> {
        let signed =
            self.taken.values().map(|it| &it.signed).chain(self.voided.values().map(|it| &it.signed));
        std::mem::take(&mut self.has_changed).then(|| signed.cloned().collect())
    }
}

/// The order's release, if the station knows it, with the ledger of its track.
pub(crate) fn release_of<'a>(order: &PauseOrder, ledgers: &'a Ledgers) -> Option<(&'a Ledger, &'a Release)> {
    let ledger = ledgers.of(order.track).ok()?;
    Some((ledger, ledger.releases().into_iter().find(|it| it.id() == order.release)?))
}
