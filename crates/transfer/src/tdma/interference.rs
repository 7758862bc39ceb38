//! Who drowns whom, learnt from positions. A sender that is too far off to be heard can still spoil a faint one, and a
//! near sender can survive one that is in range. No radio's rule is assumed. Each round shows, for every neighbour,
//! how far its sender and the next nearest sender were, and whether it received. The shares are kept in a table.

use std::collections::BTreeMap;

use driftnet_base::{BoatId, Position};

use super::{Claim, peer::Peer};

/// Cells of the table for each doubling of a distance.
const CELLS: f64 = 4.0;
/// A cell begins as if it had this many rounds in which nothing out of range did harm.
const PRIOR: f64 = 6.0;
/// What a cell keeps of its past with each new sample.
const KEPT: f64 = 0.98;
/// A listener has received if it got this share of the usual.
const ENOUGH: f64 = 0.85;
/// Beyond this ratio of the two distances, the ratio makes no further difference.
const HARMLESS: f64 = 2.4;

#[derive(Default)]
pub(super) struct Interference {
    /// By the cells of the two distances: how often a listener received, and how often it tried.
    table: BTreeMap<(i16, i16), (f64, f64)>,
    /// The same with no other sender near.
    alone: (f64, f64),
    /// Those of this round that are known to have a position.
    senders: Vec<(BoatId, Position)>,
}

impl Interference {
    pub fn begin_round(&mut self, senders: impl Iterator<Item = (BoatId, Claim)>) {
        self.senders = senders.filter_map(|(boat, claim)| Some((boat, claim.position?))).collect();
    }

    /// `usual` is the delivery ratio that rounds are fitted to.
    pub fn end_round(&mut self, id: BoatId, peers: &[Peer], usual: f64) {
        for peer in peers.iter().filter(|peer| peer.silent == 0 && peer.was_due) {
            let Some(at) = peer.position else { continue };
            let is_heard = |boat| boat == id || peer.hears(boat);
            let (heard, others): (Vec<_>, Vec<_>) =
                self.senders.iter().partition(|(boat, _)| is_heard(*boat));
            let [(_, sender)] = heard[..] else { continue };
            let other = others.iter().map(|(_, other)| at.distance_to(other)).fold(f64::MAX, f64::min);
            let (received, tried) = match cell(at.distance_to(&sender), other) {
                Some(cell) => self.table.entry(cell).or_default(),
                None => &mut self.alone,
            };
            let has_received = peer.delivery.is_listening() && peer.delivery.latest() > Some(ENOUGH * usual);
            (*received, *tried) = (*received * KEPT + f64::from(has_received), *tried * KEPT + 1.0);
        }
    }

    /// The chance that a `listener` receives from `sender` while `other` sends from out of its range.
    pub fn survives(
        &self,
        listener: Option<Position>,
        sender: Option<Position>,
        other: Option<Position>,
    ) -> f64 {
        let look_up =
            || self.table.get(&cell(listener?.distance_to(&sender?), listener?.distance_to(&other?))?);
        let base = (self.alone.0 + PRIOR) / (self.alone.1 + PRIOR);
        look_up().map_or(1.0, |(received, tried)| ((received / base + PRIOR) / (tried + PRIOR)).min(1.0))
    }
}

fn cell(sender: f64, other: f64) -> Option<(i16, i16)> {
    let of = |metres: f64| (metres.max(1.0).log2() * CELLS) as i16;
    // A listener beside its sender can still be drowned, so all such share their cells.
    Some((of(sender.max(other / HARMLESS)), of(other))).filter(|_| other < 1e6)
}
