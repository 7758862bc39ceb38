//! Every number that the verdict depends on, with its origin.
//!
//! "Tuned" means chosen with `driftnet-lab verdicts` on seed 1. The journal's entries 72 to 74 have what else was tried.
//! A *gain* is the change in a boat's metric since its baseline, in units of the metric's drop, and positive if better.

// The test.

/// A shortfall of one drop behind the group weighs 2³ = 8, and one of half a drop nothing extra. From an earlier study.
pub const WEIGHT_SCALE: f64 = 2.0;
pub const WEIGHT_POWER: i32 = 3;
/// No boat weighs more, so one wild score proves little. From an earlier study.
pub const GREATEST_WEIGHT: f64 = 40.0;
/// The share of a drop that a release may cost without blame. From an earlier study.
pub const GRACE: f64 = 1.0 / 3.0;
/// Each toss is discounted so that this share of lying boats gains nothing on average. Twelve boats in 900
/// are 1.3%.
pub const LIARS_SHARE: f64 = 0.015;
/// The most damning tosses are left out: one for every four after the first, up to this many. From an earlier study.
pub const MOST_LEFT_OUT: usize = 2;
/// A toss accuses the release if the log of its factor is above this. From an earlier study.
pub const ACCUSING: f64 = 0.3;
/// A recall by lots takes this many accusing tosses, so that two captured boats never suffice.
pub const FEWEST_ACCUSING: usize = 3;
/// A recall takes these odds for each boat of the fleet, since a larger fleet has more runs to look at. Tuned.
pub const ODDS_PER_BOAT: f64 = 1.0;
/// No fleet is recalled on less. Power cuts alone gave twelve boats odds of 14 twice in 1,000 rollouts.
pub const LEAST_ODDS: f64 = 20.0;
/// After this long the odds that a recall takes grow with the square of the time, to pay for looking again and again.
pub const BAR_GROWS_AFTER_S: f64 = 600.0;
/// Odds that reach those of a recall to this power are a doubt, which stops a promotion. Tuned.
pub const DOUBT_POWER: f64 = 0.5;
/// Stale reports whose odds reach those of a recall to this power make shore ask for fresh ones. Tuned.
pub const HUNCH_POWER: f64 = 0.3;
/// A group is quiet if no member's last report shows a gain or a loss of this much, which one fault also reaches.
pub const QUIET_GAIN: f64 = FIRST_FAULT;
/// The log factor of a toss that shore has not heard, so that hiding tosses does not help an accusation. Tuned.
pub const MISSING_TOSS: f64 = -0.5;
/// In a storm a hidden toss may have spoken strongly for the release, so it costs more. Tuned.
pub const MISSING_IN_A_STORM: f64 = -1.0;
/// A promotion takes these odds, or the square root of the best that the stage could give. From an earlier study.
pub const ODDS_TO_PASS: f64 = 1000.0;
/// A boat's first fault counts as this many drops, and more faults as the square root of their number, which keeps the
/// noise of a count the same however high it is. Tuned.
pub const FIRST_FAULT: f64 = 0.6;
/// A boat that rejects the release, or has gone silent, counts as this many drops, which is the greatest weight.
pub const GRAVE_FAULT: f64 = 2.0;
/// So many group mates must have lost a boat before its silence is a fault, so that one captured relay never suffices.
pub const WITNESSES: usize = 2;

// The plain rule.

/// Lots can decide if their best possible odds are those of a recall to this power. A guess.
pub const DECISIVE_POWER: f64 = 2.0;
/// "More than chance explains" is a probability below this, by Fisher's exact test. Tuned.
pub const CHANCE: f64 = 0.02;
/// Two of the fallen boats may be captured, so without them it must still be below this. Tuned.
pub const CHANCE_WITHOUT_TWO: f64 = 0.125;
/// Fallen canaries are not all captured if the lot draws so many captured boats with a probability below this. A guess.
pub const CHANCE_OF_LIARS: f64 = 0.002;
/// The tour has 256 places, so among 900 boats this many hold about one neighbourhood.
pub const PLACES_IN_A_PART: u8 = 8;
/// Late falls count if they strike this share of the boats, or if their probability is below this. Tuned.
pub const LATE_PART: f64 = 2.0 / 3.0;
pub const LATE_CHANCE: f64 = 0.002;
/// Once every boat runs the release, falls within the soak on this share of them are more than chance explains, if the
/// rest of the boats are steady. Tuned.
pub const SICK_PART: f64 = 1.0 / 6.0;
/// A fall is slight unless it is this many standard errors of the boat's own noise. A guess, which is high because the
/// noise is estimated from a dozen slots, and shore looks at every boat again and again.
pub const BEYOND_NOISE: f64 = 4.5;
/// It takes this many steps between values to tell their noise. A guess.
pub const TELLING_STEPS: f64 = 4.0;
/// Fewer faults than this are too common to count as a fall. A guess.
pub const FAULTS_IN_A_FALL: f64 = 3.0;
/// A boat stays down if it is a drop low in each of two windows of this many slots. Tuned.
pub const STAY_SLOTS: u32 = 1;
/// For faults, which are rarer than scores, each window has this many. A guess.
pub const FAULTS_STAY_SLOTS: u32 = 5;
/// One of the other boats has not fallen if its gain is above this. A guess.
pub const STEADY_GAIN: f64 = -0.5;
/// If more than this share of the other boats fell too, the cause is the weather. The rest may be captured or broken.
pub const OTHERS_MAY_FALL: f64 = 0.25;
/// The staged boats are compared with at most this many others.
pub const MOST_OTHERS: usize = 32;
/// One of the other boats has not had the same weather if it lost less than this share of what the staged boats did. A guess.
pub const STEADY_SHARE: f64 = 0.25;
/// Where both sides run the release, a fall counts once it has lasted this long, which is longer than a front takes to
/// cross a group.
pub const LASTING_S: u32 = 180;
/// Falls that came with the switch, or that lie scattered, count on more than one boat in this many. Fewer may be captured.
/// As in version 0.1.0.
pub const LASTING_FALLS_ONE_IN: usize = 20;
/// Scattered falls count on this many boats, which is over half a neighbourhood. The edge of a storm scatters fewer. Tuned.
pub const FEWEST_SCATTERED: usize = 16;
/// A storm sets in over about a minute, so it can reach some boats this much sooner than others.
pub const SHORTEST_LEAD_S: f64 = 90.0;
/// Falls lie scattered if the share of the fallen boats' mates that are down exceeds the fleet's by less than this. A guess.
pub const CLUMPING: f64 = 0.1;
/// A storm has struck a part of the tour if one of its boats in this many fell at once. The part may span its edge. A guess.
pub const STRUCK_ONE_IN: usize = 3;
/// All the boats of a fleet this small are neighbours, since one radio reaches about as many.
pub const ONE_NEIGHBOURHOOD: usize = 30;
/// A large lot confirms a fault if one of its boats in this many has it, since a few always do. A guess.
pub const CONFIRMING_ONE_IN: usize = 10;
/// A boat that crashes this soon after each load died of loading. Nobody reboots a boat so fast. A guess.
pub const LOADING_S: u32 = 5;
/// Crashes that have ended are forgotten once a later lot has run for this many soaks without them. A guess.
pub const REFUTING_SOAKS: u32 = 2;
/// Boats that have crashed this often, and still do this long after their stage, are not being rebooted by hand. A guess.
pub const ENDLESS_CRASHES: u8 = 6;
pub const ENDLESS_AFTER_S: u32 = 900;

// The test for "healthy".

/// "Nearly all" boats. The rest may be captured or broken.
pub const NEARLY_ALL: f64 = 0.9;

/// One fallen boat does not hold up a stage of this many, so that one captured boat cannot.
pub const ONE_MAY_FALL_AMONG: usize = 5;
/// A stage with fewer boats than this has none to spare, so a canary that goes silent is replaced.
pub const SMALL_STAGE: usize = 9;
/// Fallen boats hold up a large stage once they exceed the other boats' share by one in this many. Twelve captured boats
/// in 900 are fewer.
pub const FALLEN_ONE_IN: usize = 50;
/// The weather around a boat is that of so many unstaged boats, the fewest whose median outvotes a liar.
pub const NEAREST: usize = 3;
/// Shore asks at most this many unstaged boats about the weather. A guess.
pub const MOST_ASKED_OTHERS: usize = 64;
/// A shortfall is remembered once it has lasted this many slots, which is longer than a front takes to cross a group.
pub const SHORTFALL_SLOTS: u32 = 6;
/// A boat's usual level is the median of about this long, so a storm of half that does not change it. A guess.
pub const USUAL_S: u32 = 8 * 3600;

// Draws.

/// The groups of one draw hold about this many boats in all, while that leaves each at least the smallest size.
/// Kestrel's first stage then has 27 groups of 8. From an earlier study.
pub const PANEL: usize = 224;
pub const SMALLEST_GROUP: usize = 4;
pub const LARGEST_GROUP: usize = 40;
pub const LARGEST_HELD_GROUP: usize = 8;
/// By default 2% are held back, but enough for a recall and no more than are useful. From an earlier study.
pub const HELD_ONE_IN: usize = 50;
pub const FEWEST_HELD: usize = 6;
pub const MOST_HELD: usize = 32;
/// By default no more than a tenth of a fleet is held back.
pub const MOST_HELD_ONE_IN: usize = 10;
/// A smaller fleet holds back too few boats for the lots to decide, so its turns are long.
pub const SMALL_FLEET: usize = MOST_HELD_ONE_IN * FEWEST_HELD;
/// A draw has at most this many tosses, which keeps a stage to a few kilobytes in any fleet.
pub const MOST_TOSSES: usize = 256;
/// This many groups of a draw report unasked. From an earlier study.
pub const WATCHED_TOSSES: usize = 32;
/// Every boat of a stage this small reports unasked, so that the operator sees its scores.
pub const WATCHED_STAGE: usize = 64;
/// A stage in doubt grows by at most this many boats at once, and twice as many in all. From an earlier study.
pub const MOST_ADDED: usize = 16;
/// At most this many boats are drawn in the place of canaries that are on hold.
pub const MOST_REPLACED: usize = 2 * MOST_ADDED;
/// Each extra draw costs about three minutes, so a stage has no more than this many. A guess.
pub const MOST_EXTRA_DRAWS: usize = 3;
/// Shore asks this many boats at most, whose reports take about 1 kB a second.
pub const MOST_WANTED: usize = 256;

// Time. A soak of five minutes or more gives these figures, and `Plan` scales them down for a shorter one.

/// A report carries this many slots, which is five minutes.
pub const SLOTS: usize = 15;
pub const LONGEST_SLOT_S: u32 = 20;
/// A watched boat reports once in this many slots, which is 5 or 6 reports a second from all of them.
pub const BEAT_SLOTS: u32 = 2;
/// Scores are left out for this long after a load, since a detector may start cold. From an earlier study.
pub const SETTLE_S: u32 = 30;
/// One turn of the last stage is long enough to give a minute of whole slots after the load has settled.
pub const TURN_S: u32 = 120;
/// Boats are compared over the last minute, which finds a gross fall soon, and the last four, which finds a slight one.
pub const WINDOW_SLOTS: [u32; 2] = [3, 12];

// Time that depends on the radio, and not on the soak.

/// A report is evidence for this long. A watched boat sends four or more in that time.
pub const FRESH_S: u32 = 180;
/// Shore asks for a report that it needs once the last is this old. A watched boat's next is then overdue.
pub const ASK_AFTER_S: u32 = 45;
pub const ASK_WATCHED_AFTER_S: u32 = 100;
/// With a short soak, a recall waits no longer than that for a report, but at least this long. A guess.
pub const SOONEST_ASK_S: u32 = 15;
/// A group is compared without a member whose report is this much older than the drawn boat's: two lost reports.
pub const STRAGGLER_S: u32 = 90;
/// In a storm, a toss counts as missing if its reports are this much older than those of the tosses that accuse. Tuned.
pub const LAGGING_S: u32 = 30;
/// A boat has lost a group mate that its radio has not heard for this long. From an earlier study.
pub const LOST_AFTER_S: u32 = 120;
/// A group mate was still there when a release came, if it was heard this shortly before: two of the slowest hellos.
pub const STILL_THERE_S: u32 = 60;
/// A boat repeats what it has in hand with each hello. One that was heard for this long without that has stopped saying it.
pub const WORD_LASTS_S: u32 = 3 * STILL_THERE_S;
/// Two boats' estimates of shore's clock differ by less than this, since a list takes some seconds to spread.
pub const CLOCKS_DIFFER_S: u32 = 15;
/// A boat is away once it has missed two heartbeats, which come about every ten minutes.
pub const AWAY_AFTER_S: u32 = 1500;
/// Shore begins to alert for unheard boats this early, so that the operator has been told by the time that they are away.
pub const MISSED_AFTER_S: u32 = AWAY_AFTER_S - 120;
/// A boat that has had neither a value nor a failure for this long cannot start `health`. A guess.
pub const UNMEASURED_S: u32 = 120;
/// How long shore waits for an overdue answer before it draws more boats, and again before it alerts.
pub const ANSWER_TIMEOUT_S: u32 = 180;
/// A watched group reports unasked for this long after it has heard of its stage and the delta has passed.
pub const WATCH_S: u32 = 600;
/// `health` may fail for this long after a start without blame, until it first succeeds. A guess at a slow boot.
pub const BOOT_S: u32 = 180;
/// After a revert, a score that is a moving average may stay low for this long without blame. As in version 0.1.0.
pub const RECOVERY_S: u32 = 300;
/// Shore has judged nineteen falls in twenty within this long.
pub const UNJUDGED_S: u32 = 700;
/// A boat that keeps crashing gets a sample or so in each run, and does not switch until its baseline has this many.
pub const FEWEST_IN_A_BASELINE: u8 = 3;
/// A switch that was put off is compared with this many slots before it. Shore has the rest of a report's reach, which is
/// three minutes, to hear of the switch and then from the controls.
pub const PRELUDE_SLOTS: u32 = 6;
/// Shore alerts once a stage has waited this long for safe moments. Every daily window has come round by then.
pub const LONGEST_WAIT_S: u32 = 25 * 3600;
/// A boat may tell of changes in its scores this many times in a row, and then once in each period.
pub const NEWS_BURST: u32 = 4;
pub const NEWS_PERIOD_S: u32 = 300;
