//! Finds the neighbours that win rounds and send nothing, so that their claims are ignored.

use std::time::Duration;

use driftnet_base::{BoatId, Promises, Time};

use crate::tdma::{
    arrivals::{Arrivals, SymbolRun},
    round::Round,
    timers,
    topology::Topology,
    utility::Utility,
};

/// The strikes for a round that a winner left empty.
const NO_SHOW: f64 = 1.0;
/// The strikes for a round that another boat filled, since the winner may have given way to that.
const GAVE_WAY: f64 = 0.4;
/// A winner may have withdrawn unheard, so this many strikes are excused.
const EXCUSED: f64 = 1.0;
/// Excused strikes are forgotten after this many rounds. A relay beside a crowd may be jammed there in every round that
/// it wins, and so never be heard to keep its word.
const EXCUSED_ROUNDS: u32 = 4;
/// Neighbours begin together, so one that is this many chunks ahead before we have our first few is probably boasting.
const FAR_AHEAD: f64 = 4.0;
/// The strikes for such a boast. They are excused only while the air is idle, and there is no round to lose.
const BOAST: f64 = 1.5;
/// Rounds in which no neighbour sends, before the air counts as idle: twice what a chunk usually takes.
const IDLE_AIR_ROUNDS: u8 = 6;
/// A winner has used its round once this many symbols are heard. A boat with a tenth of the air cannot save up for so
/// many.
const SHOWN: u32 = 20;
/// A sender is taken to have sent if one witness in this many says so.
const FEW_WITNESSES: u32 = 5;

/// Whether neighbours send in the rounds that they win.
#[derive(Default)]
pub(in crate::tdma) struct PromiseCheck {
    promises: Promises,
    /// The other boats that are to send in this round, if this one is to listen.
    pub expected: Vec<BoatId>,
    /// Rounds since any neighbour was heard to use one.
    idle_rounds: u8,
}

impl PromiseCheck {
    pub fn has_a_say(&self, boat: BoatId, utility: &Utility) -> bool {
        let excused = if self.idle_rounds > IDLE_AIR_ROUNDS { BOAST } else { EXCUSED };
        !utility.config.promise_check || self.promises.strikes(utility.now, boat) <= excused
    }

    /// Call for a neighbour's first beacon, which says that it `lacks` so many chunks.
    pub fn meet(&mut self, boat: BoatId, lacks: usize, utility: &Utility) {
        if utility.first_lack - utility.own_lack < FAR_AHEAD && utility.own_lack - lacks as f64 > FAR_AHEAD {
            self.promises.broken(utility.now, boat, BOAST, timers::STRIKE_LIFETIME);
        }
    }

    pub fn end_round(&mut self, now: Time, topology: &Topology, arrivals: &Arrivals, round: &Round) {
        let filler = arrivals.all().iter().find(|run| run.is_steady() && run.span() > round.slots / 2);
        // A real radio hears the nearer of two winners through the other, so only an unexpected sender shows an absence.
        let was_replaced = filler.is_some_and(|run| !self.expected.contains(&run.sender));
        let is_absent = |&&boat: &&BoatId| {
            topology.get(boat).is_some()
                && !arrivals.of(boat).is_some_and(SymbolRun::is_steady)
                && (was_replaced || self.went_unheard(boat, topology))
        };
        for boat in self.expected.iter().filter(is_absent).copied().collect::<Vec<_>>() {
            let strikes = if filler.is_some() { GAVE_WAY } else { NO_SHOW };
            let is_excused = self.promises.strikes(now, boat) + strikes <= EXCUSED;
            let soon = Duration::from_micros(round.length()) * EXCUSED_ROUNDS;
            self.promises.broken(now, boat, strikes, if is_excused { soon } else { timers::STRIKE_LIFETIME });
        }
        self.idle_rounds = self.idle_rounds.saturating_add(1);
        for run in arrivals.all().iter().filter(|run| showed(arrivals, run.sender)) {
            self.promises.kept(run.sender);
            self.idle_rounds = 0;
        }
    }

    /// Whether those in range of this sender, and of no other, agree that nothing came. Two senders drown each other,
    /// so the rest cannot tell.
    fn went_unheard(&self, sender: BoatId, topology: &Topology) -> bool {
        let others = || self.expected.iter().filter(|&&other| other != sender);
        let witnesses = topology.peers.iter().filter(|peer| {
            peer.silent == 0
                && peer.hears(sender)
                && !others().any(|&other| other == peer.id || peer.hears(other))
        });
        let is_own_witness = others().all(|&other| topology.get(other).is_none());
        let (heard, all) = witnesses.fold((0, u32::from(is_own_witness)), |(heard, all), peer| {
            (heard + u32::from(peer.delivery.is_listening()), all + 1)
        });
        heard * FEW_WITNESSES < all
    }
}

/// Whether the boat was heard to use this round.
pub(in crate::tdma) fn showed(arrivals: &Arrivals, boat: BoatId) -> bool {
    arrivals.of(boat).is_some_and(|run| run.is_steady() && run.heard > SHOWN)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Fraction, seconds};

    use super::*;
    use crate::tdma::testing::{SCHEDULE, peer, round_at, topology, utility};

    const WINNER: BoatId = BoatId(1);

    /// A round that these boats won, and in which each of those was heard to send so many symbols.
    fn play(check: &mut PromiseCheck, topology: &Topology, winners: &[u16], heard: &[(u16, u16)]) {
        let mut arrivals = Arrivals::default();
        for &(sender, symbols) in heard {
            (0..symbols).for_each(|number| {
                _ = arrivals.heard(Time(0), BoatId(sender), Some(SCHEDULE.stream.chunk(0)), number, 2400)
            });
        }
        check.expected = winners.iter().copied().map(BoatId).collect();
        check.end_round(Time(0), topology, &arrivals, &round_at(SCHEDULE, 0));
    }

    /// Whether the winner has a say after each of these rounds, all of which it won.
    fn say_after<const N: usize>(rounds: [&[(u16, u16)]; N]) -> [bool; N] {
        let (mut check, topology) = (PromiseCheck::default(), topology([peer(1, &[], &[])]));
        rounds.map(|heard| {
            play(&mut check, &topology, &[1], heard);
            check.has_a_say(WINNER, &utility())
        })
    }

    #[test]
    fn a_winner_keeps_its_say_however_often_another_winner_is_heard_through_it() {
        let (mut check, topology) =
            (PromiseCheck::default(), topology([peer(1, &[], &[]), peer(2, &[], &[])]));
        (0..9).for_each(|_| play(&mut check, &topology, &[1, 2], &[(2, 300)]));
        assert!(check.has_a_say(WINNER, &utility()));
    }

    #[test]
    fn a_winner_that_leaves_two_rounds_empty_has_no_say_until_it_is_heard_to_use_one() {
        assert_eq!(say_after([&[], &[], &[(1, 10)], &[(1, 300)], &[]]), [true, false, false, true, true]);
    }

    #[test]
    fn it_is_blamed_less_for_a_round_that_another_boat_filled() {
        assert_eq!(say_after([&[(2, 300)]; 3]), [true, true, false]);
        assert_eq!(say_after([&[(2, 100)]; 2]), [true, false]);
    }

    #[test]
    fn one_empty_round_is_soon_forgotten_and_two_are_not() {
        let (mut check, topology) = (PromiseCheck::default(), topology([peer(1, &[], &[])]));
        let strikes = [(); 2].map(|()| {
            play(&mut check, &topology, &[1], &[]);
            [5, 60].map(|after| check.promises.strikes(Time(0) + seconds(after), WINNER))
        });
        assert_eq!(strikes, [[1.0, 0.0], [2.0, 2.0]]);
    }

    #[test]
    fn it_is_blamed_only_if_nearly_all_who_could_have_heard_it_did_not() {
        // Boat 2 is a second winner, and drowns the first here. Each witness hears those boats, and got symbols or not.
        let is_blamed = |witnesses: &[(&[u16], bool)]| {
            let witnesses = (3..).zip(witnesses).map(|(id, &(hears, got_symbols))| {
                let mut witness = peer(id, hears, &[]);
                witness.delivery.hear(got_symbols.then_some(Fraction::ONE));
                witness
            });
            let mut check = PromiseCheck::default();
            play(
                &mut check,
                &topology(witnesses.chain([peer(1, &[], &[]), peer(2, &[1], &[])])),
                &[1, 2],
                &[],
            );
            !check.promises.is_clean(Time(0), WINNER)
        };
        let (got_none, got_some) = ((&[1][..], false), (&[1][..], true));
        assert!(is_blamed(&[got_none]));
        assert!(!is_blamed(&[(&[1, 2], false), (&[], false)]));
        assert!(!is_blamed(&[vec![got_some], vec![got_none; 4]].concat()));
        assert!(is_blamed(&[vec![got_some], vec![got_none; 5]].concat()));
    }

    #[test]
    fn a_stranger_that_is_far_ahead_at_the_start_has_no_say_until_the_air_is_idle() {
        let met = |its_lack, own_lack| {
            let mut check = PromiseCheck::default();
            check.meet(WINNER, its_lack, &Utility { own_lack, first_lack: 20.0, ..utility() });
            check
        };
        assert!(met(16, 20.0).has_a_say(WINNER, &utility()) && met(0, 16.0).has_a_say(WINNER, &utility()));
        let mut check = met(15, 20.0);
        for _ in 0..=IDLE_AIR_ROUNDS {
            assert!(!check.has_a_say(WINNER, &utility()));
            play(&mut check, &Topology::default(), &[], &[]);
        }
        assert!(check.has_a_say(WINNER, &utility()));
    }
}
