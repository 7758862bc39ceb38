//! Two senders that defer to each other take turns, symbol by symbol, and so fill the rests between their spells. Neither can
//! tell, since a host does not learn when its frames leave the air. A listener can: it knows each symbol's
//! [place](super::yielding::Places), and theirs come half a spell late on average.
//!
//! That is less than the jitter, so no one symbol shows it. The listener keeps a cumulative sum (CUSUM) of the lateness
//! beyond what is tolerated, which stays near zero for a turn that is on time.

use driftnet_base::{BoatId, Recent, Spells};

use super::{
    Spill, timers,
    timing::Timing,
    yielding::{Places, micros},
};

const SENDERS_KEPT: usize = 4;
/// Symbols may be late by this share of a spell on average.
const TOLERATED: f64 = 0.2;
/// Jitter alone takes the sum to its limit about once in e to this power of symbols.
const RARITY: f64 = 12.0;
/// However late they are, it takes this many symbols. One or two may have waited behind a message's tries, or for a busy host.
const FEWEST_SYMBOLS: f64 = 6.0;

/// A listener's watch on the turns of one round.
#[derive(Default)]
pub(super) struct SpillWatch {
    places: Places,
    turns: Recent<Watched, SENDERS_KEPT>,
}

struct Watched {
    sender: BoatId,
    /// Each spill takes more to show than the last, so little is said to a sender that does not heed it.
    spills: u32,
    /// Symbols whose places come before this were sent before the sender could hear of the last spill.
    counts_from: u64,
    evidence: Option<Evidence>,
    /// Whether the sum has ever been halfway to its limit.
    has_seemed_late: bool,
}

/// The symbols since the sum was last zero.
#[derive(Default)]
struct Evidence {
    since: u32,
    symbols: u32,
    sum: f64,
    lateness: f64,
}

/// The terms of the sum, in microseconds.
struct Test {
    /// How long after its place a symbol that is on time may arrive, on average.
    usual: f64,
    tolerated: f64,
    /// The most that one symbol's lateness counts for.
    most: f64,
    limit: f64,
}

impl Test {
    fn new(spells: Spells, timing: &Timing) -> Self {
        let [_, length, symbol] = micros(spells).map(|it| it as f64);
        let (latency, error) = (f64::from(timing.schedule.latency), timers::SEEMING_LATENESS_US as f64);
        let jitter = (f64::from(timing.round.params.delay) - latency).max(0.0);
        let tolerated = (length * TOLERATED).max(error);
        let (most, variance) = ((length / 2.0 + jitter / 2.0).max(2.0 * tolerated), jitter.powi(2) / 12.0);
        let limit = (RARITY * variance / (2.0 * tolerated)).max(FEWEST_SYMBOLS * (most - tolerated));
        Self { usual: symbol + latency + jitter / 2.0 + error, tolerated, most, limit }
    }
}

impl SpillWatch {
    pub fn begin_round(&mut self) {
        self.turns = Recent::default();
    }

    /// Takes the symbol of a `slot`, which arrives `now` on the schedule's clock. Returns any spill that it shows.
    pub fn hear(
        &mut self,
        spells: Spells,
        timing: &Timing,
        sender: BoatId,
        slot: u32,
        now: u64,
    ) -> Option<Spill> {
        let place = (*self.places.of(spells, &timing.round).get(slot as usize)?)?;
        let test = Test::new(spells, timing);
        let late = now as f64 - place as f64 - test.usual;
        let turn = self.turn_of(sender).filter(|turn| place >= turn.counts_from)?;
        let evidence = turn.evidence.get_or_insert(Evidence { since: slot, ..Evidence::default() });
        evidence.sum += late.clamp(-test.most, test.most) - test.tolerated;
        evidence.lateness += late;
        evidence.symbols += 1;
        turn.has_seemed_late |= evidence.sum > test.limit / 2.0;
        turn.evidence.take_if(|it| it.sum <= 0.0);
        let evidence = turn.evidence.take_if(|it| it.sum > test.limit * f64::from(1 + turn.spills))?;
        turn.spills += 1;
        turn.counts_from = now + u64::from(timing.round.params.delay);
        let late = (evidence.lateness / f64::from(evidence.symbols)) as u32;
        Some(Spill { sender, since: evidence.since as u16, late, spells: name(spells) })
    }

    /// Whether this boat's own timings bear out a sender's word that its symbols spill.
    pub fn bears_out(&self, sender: BoatId) -> bool {
        self.turns.iter().any(|it| it.sender == sender && it.has_seemed_late)
    }

    fn turn_of(&mut self, sender: BoatId) -> Option<&mut Watched> {
        if self.turns.iter().all(|it| it.sender != sender) {
            self.turns.push(Watched {
                sender,
                spills: 0,
                counts_from: 0,
                evidence: None,
                has_seemed_late: false,
            });
        }
        self.turns.iter_mut().find(|it| it.sender == sender)
    }
}

/// What a [`Spill`] says of these spells.
pub(super) fn name(spells: Spells) -> (u32, u32) {
    (spells.period.as_micros() as u32, spells.symbols)
}

#[cfg(test)]
mod tests {
    use driftnet_base::{Rng, millis};

    use super::*;
    use crate::tdma::{
        Params, Schedule,
        testing::{PARAMS, SCHEDULE, World, joined, round_at},
    };

    /// The spills that a listener finds in one turn, whose symbols are held up for so long by their slots, and have 10 ms of jitter.
    fn spills(held_up: impl Fn(u32) -> u64) -> Vec<(u32, Spill)> {
        let spells = Spells::of_length(millis(12), 0.5, PARAMS.frame_duration());
        let (mut timing, mut rng) = (joined(&World::new(1).cx()), Rng::with_seed(1));
        timing.round = round_at(Schedule { params: Params { frame_time: 12_500, ..PARAMS }, ..SCHEDULE }, 0);
        let (places, mut watch) =
            (Places::default().of(spells, &timing.round).to_vec(), SpillWatch::default());
        let found = (0..).zip(places).filter_map(|(slot, place)| {
            let on_the_way = u64::from(PARAMS.frame_time + SCHEDULE.latency) + rng.u64(0..10_000);
            Some((slot, watch.hear(spells, &timing, BoatId(2), slot, place? + held_up(slot) + on_the_way)?))
        });
        found.collect()
    }

    #[test]
    fn neither_a_clocks_error_nor_a_few_late_symbols_make_a_spill() {
        assert_eq!(spills(|_| 2000), []);
        assert_eq!(spills(|slot| if slot % 50 < 3 { 40_000 } else { 0 }), []);
    }

    #[test]
    fn a_turn_that_waits_for_anothers_symbols_soon_shows_and_is_then_told_ever_less_often() {
        let found = spills(|slot| 6250 * u64::from(1 + slot % 2));
        assert!(found[0].0 < 20 && found[0].1.since < 3, "{found:?}");
        assert!((2..10).contains(&found.len()), "{found:?}");
    }
}
