//! What a round's frames are worth to a listener: its weight, times the frames that it could use.

use driftnet_base::Time;

use super::{Config, Params, timing::Timing};
use crate::{Context, Layout, Stream};

/// The largest exponent in a weight. The largest deltas would overflow without it.
const LARGEST_EXPONENT: f64 = 600.0;
/// A boat that hears worse than usual is planned for as it is, down to this share of the usual delivery ratio.
const WORST_PLANNED: f64 = 0.6;
/// A delivery ratio within this factor of the usual is put down to chance.
const CHANCE: f64 = 1.03;

/// On a link whose ratio is known, a top-up allows for this many standard deviations of loss, and this many more symbols.
const TOP_UP_DEVIATIONS: f64 = 2.0;
const TOP_UP_SPARE: f64 = 3.0;

/// `lag` is tuned for a delta of this many chunks.
const USUAL_CHUNKS: f64 = 42.0;
/// A shorter delta leaves a boat fewer rounds in which to catch up, so its weights are up to this many times as steep.
const MAX_STEEPENING: f64 = 1.6;
/// The least `lag` in a fleet with lone relays, where a boat that falls behind cannot catch up.
const PHASE_LAG: f64 = 1.0;
/// What one radio usually brings a boat.
const CHUNKS_A_ROUND: f64 = 0.33;

/// The terms on which needs are weighed in one round.
pub(super) struct Utility {
    pub config: Config,
    pub now: Time,
    pub layout: Layout,
    /// Source symbols in a chunk.
    pub symbols: u16,
    pub params: Params,
    /// The chunks that this boat lacks, and those that it lacked when it joined the schedule.
    pub own_lack: f64,
    pub first_lack: f64,
    /// What it would lack if it had no other radio. A neighbour may have none, and cannot be asked to keep up with more.
    pub paced_lack: f64,
    /// For a guest: the chunks that this boat lacks of other deltas.
    pub own_queued: u16,
    /// Whether a far quicker radio feeds this boat, which then holds many more chunks than its listeners.
    pub is_outpaced: bool,
    /// Whether other traffic spoils symbols, so that each [link](super::link) has a ratio of its own.
    pub meets_other_traffic: bool,
}

impl Utility {
    pub fn new(now: Time, config: Config, stream: &Stream, params: Params) -> Self {
        let (layout, lack) = (stream.layout, stream.want.len() as f64);
        Self {
            config,
            now,
            layout,
            symbols: layout.usual.needed,
            params,
            own_lack: lack,
            first_lack: lack,
            paced_lack: lack,
            own_queued: 0,
            is_outpaced: false,
            meets_other_traffic: false,
        }
    }

    pub fn for_host(now: Time, config: Config, stream: &Stream, params: Params) -> Self {
        let steeper = (USUAL_CHUNKS / f64::from(stream.layout.chunks)).sqrt().clamp(1.0, MAX_STEEPENING);
        Self::new(now, Config { lag: config.lag * steeper, ..config }, stream, params)
    }

    pub fn begin_round(&mut self, cx: &Context, stream: &Stream, timing: &Timing) {
        self.now = cx.now;
        self.params = timing.round.params;
        self.meets_other_traffic = timing.limits.meets_other_traffic();
        self.own_lack = stream.want.len() as f64;
        let most_gained = cx.chunks.first_radio().map_or(f64::MAX, |_| CHUNKS_A_ROUND);
        self.paced_lack = self.own_lack.max(self.paced_lack - most_gained);
    }

    /// The weight of a boat that lacks so many chunks.
    pub fn weight(&self, lack: f64) -> f64 {
        let lag = self.config.lag.max(self.params.phase.map_or(0.0, |_| PHASE_LAG));
        let lag = lag.min(LARGEST_EXPONENT / f64::from(self.layout.chunks));
        (lag * lack).exp() * (1.0 + lack)
    }

    /// How many frames bring the `missing` symbols to a boat that usually gets this share of them.
    pub fn frames(&self, missing: u16, delivery: Option<f64>) -> f64 {
        let (usual, symbols, missing) =
            (self.params.delivery.get(), f64::from(self.symbols), f64::from(missing));
        let delivery = delivery.map_or(usual, |own| (own * CHANCE).clamp(usual * WORST_PLANNED, usual));
        let margin = (f64::from(self.params.frames) - symbols / usual).max(0.0);
        let part =
            if missing == symbols { 1.0 } else { (missing / symbols).powf(self.config.top_up_margin_power) };
        missing / delivery + margin * part
    }

    /// The same beside other traffic, over a `link` with this ratio. The rounds then have little margin to share out. A link
    /// never counts as better than they allow for, since the boats that do not speak may have worse.
    pub fn frames_on(&self, link: Option<f64>, missing: u16) -> f64 {
        let (usual, symbols) = (self.params.delivery.get(), f64::from(missing));
        let delivery = link.map_or(usual, |link| link.clamp(usual * WORST_PLANNED, usual));
        let margin = TOP_UP_DEVIATIONS * (symbols * (1.0 - delivery)).sqrt() + TOP_UP_SPARE;
        let least = if missing == self.symbols { self.params.frames } else { 0 };
        ((symbols + margin) / delivery).max(least.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Chunks,
        tdma::{
            guard::ProgressCheck,
            testing::{BesideTheFirst, PARAMS, SYMBOLS, World, joined, utility},
        },
    };

    /// This boat gains two chunks in each of nine rounds, and the listener one in every third.
    #[test]
    fn a_listener_need_not_keep_up_with_what_other_radios_bring_this_boat() {
        let is_slow = |has_other_radios: bool| {
            let (mut world, mut check) = (World::new(1), ProgressCheck::default());
            world.delta.want = (0..40).collect();
            let mut delta = BesideTheFirst(world.delta.clone());
            let timing = joined(&world.cx());
            let mut utility = Utility::new(world.now, Config::default(), &delta.0, PARAMS);
            for round in 0..9 {
                [40 - round / 3; 2].into_iter().for_each(|lacks| check.hear(lacks, &utility));
                delta.0.want = (2 * round as u16 + 2..40).collect();
                let chunks: &dyn Chunks = if has_other_radios { &delta } else { &delta.0 };
                utility.begin_round(&Context { chunks, ..world.cx() }, &delta.0, &timing);
            }
            check.is_slow(&utility)
        };
        assert_eq!([false, true].map(is_slow), [true, false]);
    }

    #[test]
    fn a_whole_chunk_takes_a_round_and_a_top_up_keeps_much_of_the_margin() {
        assert_eq!(utility().frames(SYMBOLS, None).round(), f64::from(PARAMS.frames));
        assert_eq!(utility().frames(0, None), 0.0);
        assert_eq!(utility().frames(8, None).round(), 22.0);
    }

    #[test]
    fn a_poor_listener_is_planned_for_only_so_far() {
        let frames = |delivery| utility().frames(SYMBOLS, Some(delivery)).round();
        assert_eq!([frames(0.95), frames(0.78), frames(0.6), frames(0.1)], [400.0, 400.0, 510.0, 650.0]);
    }

    #[test]
    fn one_boat_that_lags_by_three_chunks_outweighs_a_dozen() {
        assert!(utility().weight(5.0) > 12.0 * utility().weight(2.0));
    }

    #[test]
    fn a_weight_is_as_the_config_says_and_does_not_overflow_in_the_largest_delta() {
        let mut utility = utility();
        assert_eq!(utility.weight(3.0), (3.0 * utility.config.lag).exp() * 4.0);
        utility.layout.chunks = u16::MAX;
        assert!(utility.weight(u16::MAX.into()).is_finite());
    }
}
