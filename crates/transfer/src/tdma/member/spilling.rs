//! A member's part when a turn's symbols [spill](crate::tdma::spill) into the rests, as a listener and as the sender.

use driftnet_base::BoatId;

use super::Member;
use crate::{
    Context,
    tdma::{Message, Spill, topology::Topology, transmit},
};

/// About this many of the listeners that notice a spill tell the sender.
const TELLERS: f64 = 3.0;

impl Member {
    pub(super) fn watch_for_a_spill(
        &mut self,
        cx: &mut Context,
        sender: BoatId,
        number: u16,
        code_length: u16,
    ) {
        let Some(spells) = cx.spells else { return };
        let (slot, now) =
            (transmit::slot_of(cx, &self.timing, number, code_length), self.timing.clock.read(cx.now));
        if let Some(spill) = self.spill_watch.hear(spells, &self.timing, sender, slot, now)
            && cx.speaks(TELLERS)
        {
            cx.broadcast(&Message::Spill(spill));
        }
    }

    pub(super) fn hear_spill(
        &mut self,
        cx: &mut Context,
        topology: &mut Topology,
        from: BoatId,
        spill: &Spill,
    ) {
        if spill.sender == from {
            return self.slowdowns.hear_turn(from, self.spill_watch.bears_out(from));
        }
        let Some((turn, spells)) = self.turn.as_mut().zip(cx.spells).filter(|_| spill.sender == cx.id) else {
            return;
        };
        if !turn.heeds(spells, &self.timing.round, spill) {
            return;
        }
        topology.peers.iter_mut().for_each(|peer| peer.delivery.doubt_this_round());
        let is_first = !std::mem::replace(&mut self.slowdowns.is_slowed, true);
        // One whole chunk is better than two halves, so the weaker of two that know of each other stops.
        let reason = match self.slowdowns.suspect.filter(|_| is_first) {
            Some(other) if other.is_stronger => {
                self.turn = None;
                "spilt_and_stopped"
            }
            Some(_) => "spilt",
            None => {
                turn.halve_spells();
                "spilt_and_halved"
            }
        };
        note!(cx, "collision", reason, late = spill.late, since = spill.since);
        // Listeners learn which gaps to avoid only on this word, since they may be keeping other spells.
        if is_first {
            cx.broadcast(&Message::Spill(*spill));
        }
    }
}
