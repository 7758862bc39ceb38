//! What [short rests](short_rests) change for a member.

use driftnet_base::BoatId;

use super::Member;
use crate::{
    Context,
    tdma::{
        Message,
        probe::BATCH,
        short_rests::{self, Grid},
        transmit,
    },
};

/// About this many of the listeners that notice an [overrun](crate::tdma::overruns) tell the sender.
const TELLERS: f64 = 2.0;

impl Member {
    /// Lets the member `act`. Short rests take the place of spells, so between them it acts as it would on a silent channel.
    pub fn act(&mut self, cx: &mut Context, act: impl FnOnce(&mut Self, &mut Context)) {
        // A radio that has fallen back cannot fill every slot, and keeps to its spells.
        let grid = Grid::of(&self.timing.round.params).filter(|_| cx.air.true_rate().is_none());
        let Some(grid) = grid else { return act(self, cx) };
        if let Some(turn) = &mut self.turn
            && let Some(spells) = short_rests::spells_between(cx, grid)
        {
            turn.thin(spells);
        }
        let spells = cx.spells.take();
        act(self, cx);
        cx.spells = spells;
    }

    /// Returns whether the symbol shows that its turn is sharing the air with another.
    pub(super) fn watch_for_an_overrun(
        &mut self,
        cx: &mut Context,
        sender: BoatId,
        number: u16,
        code_length: u16,
    ) -> bool {
        if self.timing.round.params.short_rests.is_none() {
            return false;
        }
        let slot = transmit::slot_of(cx, &self.timing, number, code_length);
        let (due, late) = transmit::lateness(cx, &self.timing, slot);
        let is_over = slot <= due + u32::from(BATCH)
            && self.overruns.hear(&self.timing, sender, slot, self.timing.clock.read(cx.now));
        if is_over && cx.speaks(TELLERS) {
            cx.broadcast(&Message::Backlog { sender, slot: slot as u16, late: late.unwrap_or(1) });
        }
        is_over && late.is_some()
    }
}
