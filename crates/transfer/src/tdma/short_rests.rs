//! One set of rests for a cap and for other traffic. journal/930-one-set-of-rests.md has the measurements.
//!
//! A cap's [rests](super::rests) usually come once a second, which is no use to a control message whose tries are over in 27 ms. So
//! senders also keep to [spells](super::yielding) between those rests, and the two shares multiply. Where it is safe, the
//! coordinator instead makes the cap's rests so frequent that other traffic needs no others.
//!
//! ```text
//! long:   | | | | | | | | |                      | | | | | | | | |
//! short:  ||||      ||||      ||||      ||||     ||||      ||||      ||||
//! ```
//!
//! Invariants:
//! - The cap is kept by one grid in the schedule, by each turn's [slow start](super::slow_start), and
//!   by a watch for [overruns](super::overruns). Nothing that a sender believes of other traffic can move its symbols off that grid.
//! - A sender whose own traffic needs more room than the grid leaves sends in only some of its slots.

use std::time::Duration;

use driftnet_base::{Fraction, Radio, Spells, millis};

use super::{Params, ShortRests, limits::Limits, timers};
use crate::{Context, SoleSpells};

/// Short rests never leave less than this part of what long ones do, so a false schedule is little slower than it could be before.
const LEAST_OF_LONG: f64 = 0.35;
/// They must be this many times as quick as long rests with spells between them.
const WORTH_A_CHANGE: f64 = 1.05;
/// Two senders that defer to each other at a duty over this cannot both keep up, so their symbols come ever later.
const OVERFLOWS: f64 = 0.53;
/// A spell may be this many times as long as usual before a message's last tries can fall in it too.
const HARMLESS_STRETCH: f64 = 1.3;
/// The time over which those tries are spread. Both figures are fitted to the table in journal/570-room-for-other-traffic.md.
const LAST_TRIES: Duration = millis(45);

/// [`ShortRests`], with their duty.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Grid {
    /// In microseconds.
    pub period: u32,
    pub duty: Fraction,
    jitter: u32,
}

/// How a coordinator chooses its rests.
#[derive(Default)]
pub(super) struct Chooser {
    /// How much the time that a frame takes to arrive varies.
    pub jitter: Duration,
    /// What other traffic calls for, if the rests may be short.
    sole: Option<SoleSpells>,
}

impl Chooser {
    /// For a forecast, which is made before any jitter has been measured.
    pub fn assuming(sole: SoleSpells) -> Self {
        Self { jitter: timers::USUAL_JITTER, sole: Some(sole) }
    }

    /// Call before each round. A station between two schedules is busy in the spells of both, and wall clocks are too rough to
    /// align short rests. So only a station that [`leads_the_fleet`](crate::Strategy::set_leads_the_fleet) may have them.
    pub fn review(&mut self, cx: &Context, leads_the_fleet: bool) {
        let fills_its_slots = cx.restraint.is_none() && cx.air.true_rate().is_none();
        self.sole = cx.sole_spells.filter(|_| leads_the_fleet && fills_its_slots);
    }

    /// The quickest short rests for slots this long, if they are safe and beat long ones.
    pub fn choose(&self, slot: Duration, limits: &Limits) -> Option<Grid> {
        let (sole, long) = (self.sole?, limits.duty.get());
        let (skew, jitter) = (timers::SKEW + self.jitter / 4, self.jitter.as_micros() as u32);
        let among_gates = sole.gated.map(|gated| Grid {
            period: gated.period.as_micros() as u32,
            duty: Fraction::floor(gated.share().min(long - skew.div_duration_f64(gated.period))),
            jitter,
        });
        let with_slots = |slots: u32| {
            let spell = slot * slots;
            let most = Fraction::floor(long * spell.div_duration_f64(spell + skew));
            let with_duty =
                |duty: Fraction| Grid { period: spell.div_f64(duty.get()).as_micros() as u32, duty, jitter };
            (1..=most.0).rev().map(Fraction).map(with_duty).find(|it| it.suits(sole.short))
        };
        // On a quick radio, spells that differ by a slot are much alike.
        let step = timers::SPELL_STEP.div_duration_f64(slot).ceil() as usize;
        let lengths = (2..=timers::LONGEST_SHORT_SPELL.div_duration_f64(slot) as u32).step_by(step);
        let all = among_gates.into_iter().chain(lengths.filter_map(with_slots));
        let best = all.filter(|it| it.is_within(limits.duty, limits.nominal)).max_by_key(|it| it.duty);
        best.filter(|it| it.duty.get() > long * limits.spells_share() * WORTH_A_CHANGE)
    }
}

impl Grid {
    pub fn of(params: &Params) -> Option<Self> {
        params.short_rests.map(|ShortRests { period, jitter }| Self { period, duty: params.duty, jitter })
    }

    pub fn rests(self) -> ShortRests {
        ShortRests { period: self.period, jitter: self.jitter }
    }

    /// Whether listeners can tell, through the jitter, that two senders defer to each other.
    fn shows_a_rival(self) -> bool {
        let jitter = Duration::from_micros(self.jitter.into());
        self.spell() >= timers::SHOWS_A_RIVAL.max(jitter + timers::SHOWS_A_RIVAL / 2)
            || self.duty.get() > OVERFLOWS && self.spell() > jitter
    }

    /// Whether it keeps a cap whose long rests have this `duty`, on a radio with symbols this long.
    pub fn is_within(self, duty: Fraction, symbol: Duration) -> bool {
        duty < Fraction::ONE
            && self.long_duty() <= duty
            && self.duty.get() >= duty.get() * LEAST_OF_LONG
            && self.spell() >= symbol
            && self.shows_a_rival()
            && self.period() <= timers::LONGEST_SHORT_PERIOD
    }

    /// The least duty of long rests whose cap it keeps.
    pub fn long_duty(self) -> Fraction {
        Fraction::nearest(self.duty.get() + timers::SKEW.div_duration_f64(self.period()))
    }

    fn period(self) -> Duration {
        Duration::from_micros(self.period.into())
    }

    /// The slots in a spell.
    pub fn slots(self, frame_time: u32) -> u32 {
        ((self.spell().as_micros() as f64 / f64::from(frame_time)).round() as u32).max(1)
    }

    fn spell(self) -> Duration {
        self.period().mul_f64(self.duty.get())
    }

    /// Whether other traffic fares as well beside it as it would beside such ungated spells.
    fn suits(self, spells: Spells) -> bool {
        let harm_of = |share, length| harm(share, length, spells.length());
        harm_of(self.duty.get(), self.spell()) <= harm_of(spells.share(), spells.length())
            && self.period() - self.spell() >= spells.period - spells.length()
    }

    /// Whether gates that hold traffic through these spells hold it whenever a sender may send.
    pub fn matches_gates(self, gated: Spells) -> bool {
        self.period() == gated.period && self.spell() <= gated.length()
    }
}

/// About the share of messages that a hidden sender drowns, if its spells have this `share` and `length`, where they should be `usual`.
/// The first part is those whose tries all fall in spells, and the second those whose tries all fall in one spell.
fn harm(share: f64, length: Duration, usual: Duration) -> f64 {
    let too_long = length.saturating_sub(usual.mul_f64(HARMLESS_STRETCH));
    0.7 * share.powf(3.5) + share * too_long.div_duration_f64(length + LAST_TRIES)
}

/// Whether a schedule with these parameters keeps this radio's cap, so that the boat can send in it.
pub(super) fn keep_the_cap_of(radio: &Radio, params: &Params) -> bool {
    Grid::of(params).map_or(params.duty == radio.duty(), |it| it.is_within(radio.duty(), Duration::ZERO))
}

/// The spells that a sender still needs between these rests: for an operator's order, or for traffic that the coordinator has not allowed for.
pub(super) fn spells_between(cx: &Context, rests: Grid) -> Option<Spells> {
    let are_enough =
        |sole: SoleSpells| rests.suits(sole.short) || sole.gated.is_some_and(|it| rests.matches_gates(it));
    cx.spells.filter(|_| cx.restraint.is_some() || !cx.sole_spells.is_some_and(are_enough))
}

/// The spells to fit rounds to. Between short rests that match the gates, no other traffic meets the symbols.
pub(super) fn spells_to_fit(cx: &Context, params: &Params) -> Option<Spells> {
    let gated = cx.sole_spells.and_then(|sole| sole.gated);
    let matches_gates = Grid::of(params).zip(gated).is_some_and(|(rests, gated)| rests.matches_gates(gated));
    cx.spells.map(|spells| Spells { are_gated: spells.are_gated || matches_gates, ..spells })
}

/// Whether senders in such rounds keep out of the rests of these `gated` spells. Under a cap only short rests can do that.
pub(super) fn have_room_for_gates(params: &Params, gated: Spells) -> bool {
    !params.has_rests() || Grid::of(params).is_some_and(|it| it.matches_gates(gated))
}

#[cfg(test)]
mod tests {
    use driftnet_base::MAX_DATAGRAM;

    use super::*;
    use crate::{
        Restraint,
        tdma::testing::{PARAMS, RADIO, World, limits},
    };

    fn spells(length_ms: u64, share: f64) -> Spells {
        Spells::of_length(millis(length_ms), share, RADIO.bare_airtime(MAX_DATAGRAM))
    }

    fn one_hop() -> SoleSpells {
        SoleSpells { short: spells(12, 0.58), gated: None }
    }

    fn chosen(share: f64, sole: SoleSpells, jitter_ms: u64) -> Option<Grid> {
        let mut limits = limits(Radio { share, ..RADIO });
        limits.spells = Some(spells(12, sole.short.share().min(0.5)));
        Chooser { jitter: millis(jitter_ms), sole: Some(sole) }.choose(limits.nominal, &limits)
    }

    #[test]
    fn under_every_cap_short_rests_beat_the_product_and_leave_room_for_clocks_that_differ() {
        for share in [0.2, 0.3, 0.5, 0.7, 0.9] {
            let (grid, long) = (chosen(share, one_hop(), 10).unwrap(), Radio { share, ..RADIO }.duty().get());
            assert!(grid.duty.get() > 0.6 * long && grid.duty.get() <= 0.58, "{grid:?}");
            assert!((grid.spell() + timers::SKEW).div_duration_f64(grid.period()) < long, "{grid:?}");
        }
    }

    #[test]
    fn rests_stay_long_where_jitter_would_hide_a_rival_unless_gates_allow_long_spells() {
        let gated = Spells::gated(millis(250), 0.45, RADIO.bare_airtime(MAX_DATAGRAM));
        assert_eq!(chosen(0.5, one_hop(), 50), None);
        assert!(chosen(0.5, SoleSpells { gated, ..one_hop() }, 50).unwrap().matches_gates(gated.unwrap()));
    }

    #[test]
    fn no_schedule_with_short_rests_may_outrun_a_cap_or_crawl() {
        let is_kept = |share, duty, period, jitter| {
            let params = Params {
                duty: Fraction::floor(duty),
                short_rests: Some(ShortRests { period, jitter }),
                ..PARAMS
            };
            limits(Radio { share, ..RADIO }).clamp(params) == params
        };
        assert!(is_kept(0.5, 0.38, 82_000, 10_000));
        for (share, duty, period, jitter) in [
            (0.3, 0.38, 82_000, 10_000),
            (1.0, 0.38, 82_000, 10_000),
            (0.5, 0.1, 300_000, 10_000),
            (0.5, 0.38, 0, 0),
            (0.5, 0.38, u32::MAX, 10_000),
            (0.5, 0.38, 82_000, u32::MAX),
            // Spells so many and so short would be far longer at a station that senses two senders.
            (0.5, 0.449, 60_000, 10_000),
        ] {
            assert!(!is_kept(share, duty, period, jitter), "{share} {duty} {period} {jitter}");
        }
    }

    #[test]
    fn a_sender_keeps_its_own_spells_for_an_order_and_for_traffic_that_needs_more_room() {
        let keeps_them = |(short, restraint)| {
            let mut world = World::new(1);
            (world.spells, world.restraint) = (Some(spells(12, 0.5)), restraint);
            let cx = Context { sole_spells: Some(SoleSpells { short, gated: None }), ..world.cx() };
            spells_between(&cx, chosen(0.5, one_hop(), 10).unwrap()).is_some()
        };
        let cases =
            [(one_hop().short, None), (one_hop().short, Some(Restraint::Cap)), (spells(6, 0.35), None)];
        assert_eq!(cases.map(keeps_them), [false, true, true]);
    }
}
