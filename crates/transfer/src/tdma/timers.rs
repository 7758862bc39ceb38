//! Every fixed time of TDMA. Names that end in `_US` are microseconds, the unit of a schedule's clock. The times that a
//! config can set are in [`Config`](super::Config), and waits that are counted in rounds or frames stay beside their
//! code.

use std::{ops::Range, time::Duration};

use driftnet_base::{millis, seconds};

// Probes.

/// The longest that a batch may hold the air. A longer one would delay a rollback and could break a cap, so a slower
/// radio is not timed, and its nominal rate is believed.
pub(super) const MAX_BATCH_TIME: Duration = seconds(1);
/// How long a probe waits before its first batch, for each chunk that the manifest lists. Batches deafen the first hop,
/// and a lone relay at the second must first fetch the manifest from there.
pub(super) const PROBE_DELAY_PER_CHUNK: Duration = millis(30);
/// The shortest time between pings. They are further apart on a slow or capped radio.
pub(super) const PING_INTERVAL: Duration = millis(6);
/// The wait after a failed probe is drawn from this range. Holders that probe together fill each other's queues, and
/// would otherwise all fail for ever.
pub(super) const PROBE_RETRY: Range<Duration> = seconds(10)..seconds(60);
/// How long the air is left to a neighbour's probe after each sign of it: the time of two batches.
pub(super) const PROBE_QUIET: Duration = millis(600);
/// Once neighbours' probes have used this allowance, they get at most half of the time.
pub(super) const PROBE_QUIET_BURST: Duration = seconds(60);
/// The mean time between a boat's answers to pings and batches, since anyone can send those.
pub(super) const PROBE_ANSWER_INTERVAL: Duration = millis(50);
/// How long a boat can save up such answers, so that an honest probe gets all of its own at once.
pub(super) const PROBE_ANSWER_BURST: Duration = seconds(60);
/// How long the last schedule's parameters are reused. The guess is that the air is then quiet enough to time batches.
pub(super) const ESTIMATE_LIFETIME: Duration = seconds(600);
/// The time between slices of the search for a timetable, which leaves most of the processor to the probe.
pub(super) const SEARCH_SLICE_INTERVAL: Duration = millis(5);
/// Shore's map may be this far out of date, since an idle boat reports every ten minutes.
pub(super) const MAP_AGE: Duration = seconds(600);

// Keeping a schedule.

/// The most latency that a boat believes on a neighbour's word. Boats on 0.3.0 keep no schedule with more.
pub(super) const USUAL_MAX_LATENCY_US: u32 = 800_000;
/// The most latency that a schedule may have, if the boat's own pings bear it out. A few rounds must still fit in a lease.
pub(super) const MAX_LATENCY_US: u32 = 3_000_000;
/// What a schedule may allow for a beacon's jitter, beyond the most latency that is believed.
pub(super) const MAX_JITTER_US: u32 = 200_000;
/// If none of those pings is answered in this time, the next word of a long latency brings more.
pub(super) const LATENCY_CHECK_RETRY: Duration = seconds(7);
/// The most that a schedule may add to every frame: a preamble as long as 802.11b's.
pub(super) const MAX_OVERHEAD_US: u16 = 400;
/// A schedule ends at this age, long before its clock could overflow.
pub(super) const MAX_AGE_US: u64 = 1 << 40;
/// A beacon that comes this much later than usual is taken for a replay.
pub(super) const REPLAY_AFTER_US: u64 = 100_000;
/// A leap of the clock that moves the rests by no more than this leaves a boat in step with its neighbours.
pub(super) const HARMLESS_LEAP_US: u64 = 15_000;
/// How far a settled clock may be put forward in one round: several times what two clocks drift apart.
pub(super) const MAX_SLEW_US: u64 = 3000;
/// How much of that slew one unproven boat may use, so that the next hop can still keep up.
pub(super) const UNPROVEN_SLEW_US: u64 = MAX_SLEW_US / 2;
/// For this long after a schedule has ended, its boats' clocks still agree to within a few milliseconds.
pub(super) const CLOCKS_AGREE_FOR_US: u64 = 40_000_000;
/// About what a relay needs to save a chunk and read it back. On a fast radio that is many frames.
pub(super) const CHUNK_SAVE_TIME: Duration = Duration::from_millis(35);
/// If frames are shorter than this, timings can only slow the pace. A batch then lasts little longer than the jitter,
/// which makes the radio seem quicker than it is: by a fifth at 100 Mbps.
pub(super) const MIN_TIMED_FRAME: Duration = Duration::from_millis(2);
/// A frame time above the nominal by more than this is put down to a longer preamble.
pub(super) const FRAME_TIME_NOISE: Duration = Duration::from_micros(100);

// Elections and turns.

/// A timer that fires this long after the end of its control slot sends no beacon, which would only hit symbols.
pub(super) const STEP_OVERRUN_US: u64 = 1500;
/// A winner that reaches its round this late gives up the turn.
pub(super) const OVERSLEPT_US: u64 = 200_000;
/// A symbol is queued one frame before it is due, and at least this early, so that a late timer leaves no gap.
pub(super) const MIN_QUEUE_LEAD_US: u64 = 4000;
/// A host that has been late queues symbols at most this early, which is also the most that they delay a rollback.
pub(super) const LATE_HOST_LEAD_US: u64 = 100_000;
/// A symbol must be this late to count as a backlog. On a fast radio a few slots are less than the jitter.
pub(super) const MIN_BACKLOG_US: u32 = 12_000;
/// Beside other traffic a symbol must be this late, since it may have waited behind all the tries of a message or two.
pub(super) const BEHIND_OTHER_TRAFFIC_US: u32 = 100_000;
/// Symbols in spells may seem this late on average, by the errors of two clocks and of the measured jitter.
pub(super) const SEEMING_LATENESS_US: u64 = 2000;
/// A symbol that comes after this long a silence begins a new run.
pub(super) const RUN_TIMEOUT: Duration = seconds(4);
/// While a steady run is heard this often, a stray symbol in its sender's name does not end it.
pub(super) const RUN_LIVE_GAP: Duration = millis(100);
/// How long a boat stays proven by a run of symbols. A relay may be captured too, so it must keep proving itself.
pub(super) const PROOF_LIFETIME: Duration = seconds(180);
/// How long a winner's unexcused strikes last. If they lapsed soon, some boat in a crowd would always have just
/// forgiven a liar, and would repeat its claims.
pub(super) const STRIKE_LIFETIME: Duration = seconds(900);
/// A boat stops counting on the rest of a run that has been silent for this long.
pub(super) const RUN_STALLED_AFTER: Duration = millis(300);

// Delegates.

/// How often a boat forgets the neighbours that have gone, and reconsiders its role.
pub(super) const TOPOLOGY_REVIEW_INTERVAL: Duration = seconds(1);
/// The shortest time between a delegate's lists of its neighbours, which take half of the background's share of the
/// air.
pub(super) const MIN_LIST_INTERVAL: Duration = seconds(10);
/// The longest time between those lists, unless a cap demands more.
pub(super) const MAX_LIST_INTERVAL: Duration = seconds(30);
/// A parent stays a delegate for this long after it was last named, so that a forged greeting cannot unseat it.
pub(super) const PARENT_TIMEOUT: Duration = seconds(10);
/// A bridge stays a delegate for this long after its gap closes, which is a few hellos in a row.
pub(super) const BRIDGE_TIMEOUT: Duration = seconds(90);
/// The chance that a boat bridges a gap doubles this often, which gives the rest about a round to hear of one that
/// does. The longer a gap lasts, the likelier it is that few boats can bridge it.
pub(super) const BRIDGE_CHANCE_DOUBLING: Duration = seconds(4);
/// A provider stays a delegate for this long after the last plea that names it, which gives it a few rounds in which to
/// win one.
pub(super) const PROVIDER_TIMEOUT: Duration = seconds(20);

// Beside a schedule.

/// The part of a quiet start that allows for the manifest to spread.
pub(super) const MANIFEST_SPREAD_TIME: Duration = seconds(4);
/// The longest quiet start. Neighbours forget a boat that is silent for much longer.
pub(super) const MAX_QUIET_START: Duration = seconds(20);
/// How often a delegate answers a boat whose schedule it cannot believe yet. All delegates do, since that boat may hear
/// only one. Much more often, and they would drown the relay that they are waiting for.
pub(super) const HAIL_INTERVAL: Duration = seconds(5);
/// The floor may be sending nearby for this long after a plea, or after one of its symbols.
pub(super) const FLOOR_TIMEOUT: Duration = seconds(30);
/// However many pulled symbols are heard, pulls wait no longer than this for them.
pub(super) const MAX_PULL_DEBT: Duration = seconds(60);

// Under a cap.

/// A frame that is this late has waited for another sender, and not for a little talk.
pub(super) const DEFERRED_US: u32 = 26_000;
/// Between short rests a spell must be this long for listeners to tell that two senders share it.
pub(super) const SHOWS_A_RIVAL: Duration = millis(24);
/// Short rests allow for spells that end this much later at one station than at another, besides a quarter of the jitter. Clocks
/// differ, and each sender may overrun by what is tolerated.
pub(super) const SKEW: Duration = Duration::from_micros(4500);
/// However short the period, a spell may overrun by this much on average, since symbols wait behind other traffic.
pub(super) const TOLERATED_OVERRUN_US: f64 = 2000.0;
/// A listener speaks up unasked once a turn has overrun by this much more than is tolerated.
pub(super) const OVERRUN_LIMIT_US: f64 = 36_000.0;
/// The jitter that a forecast assumes.
pub(super) const USUAL_JITTER: Duration = millis(10);
/// The spells that a coordinator chooses among differ by at least this.
pub(super) const SPELL_STEP: Duration = millis(3);
/// With no gates, a longer spell than this would drown a message's every try.
pub(super) const LONGEST_SHORT_SPELL: Duration = millis(60);
/// Short rests begin at least this often, which suits gates and the least cap.
pub(super) const LONGEST_SHORT_PERIOD: Duration = millis(500);
/// How long the share of the rests that pulled symbols may take can be saved up.
pub(super) const TOLERATED_INTRUSION_BURST: Duration = seconds(2);
/// An intrusion counts for this long, by when the next rest has shown whether it goes on.
pub(super) const INTRUSION_TIMEOUT: Duration = seconds(1);
/// The mean time between intrusions that count. Anyone can send symbols in a rest, so they count for a tenth of the
/// time at most.
pub(super) const INTRUSION_INTERVAL: Duration = seconds(10);
/// How long that allowance can be saved up, which pays for half a minute of intrusion.
pub(super) const INTRUSION_BURST: Duration = seconds(300);
/// How long a sender pauses when it is asked to.
pub(super) const PAUSE: Duration = seconds(2);
/// The mean time between pauses. Anyone can ask for one, so a sender pauses for a tenth of the time at most.
pub(super) const PAUSE_INTERVAL: Duration = seconds(20);
/// How long that allowance can be saved up, which pays for a minute of pauses.
pub(super) const PAUSE_BURST: Duration = seconds(600);
