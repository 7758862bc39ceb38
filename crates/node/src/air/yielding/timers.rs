//! Every fixed time of yielding. journal/570-room-for-other-traffic.md has the measurements.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// Sensing.

/// Counters that come sooner than this after the last are passed over.
pub(super) const MIN_SAMPLE: Duration = millis(900);
/// Traffic is steady if it shows in enough stretches of this length.
pub(super) const STRETCH: Duration = seconds(5);
/// A delivery is taken to be under way for this long after a symbol.
pub(super) const AMONG_SYMBOLS: Duration = seconds(5);
/// A station that has heard none of Driftnet's frames for this long may be deaf to them.
pub(super) const DEAF_AFTER: Duration = seconds(15);
/// For this long after its start, a station has not watched for long enough to call the channel silent.
pub(super) const EARLY: Duration = seconds(60);

// The word.

/// How long a sighting lasts. In a delivery it may take a round to cross a hop, and a message holds 255 s at most.
pub(super) const SIGHTING_LIFETIME: Duration = seconds(255);
/// What each hop takes off that, or the time in flight would keep a sighting alive for ever.
pub(super) const EACH_HOP: Duration = seconds(2);
/// How often the word and the spells are worked out afresh.
pub(super) const REVIEW_INTERVAL: Duration = millis(900);
/// News is told at a random moment within this time, and again as long after.
pub(super) const NEWS_SPREAD: Duration = millis(500);
/// The same for news that a gate works, which a whole crowd may have at once.
pub(super) const GOOD_NEWS_SPREAD: Duration = seconds(8);
/// A neighbour's word on the gates beyond it counts for this long. Any delegate repeats it in each round.
pub(super) const GATES_BEYOND_LIFETIME: Duration = seconds(60);
/// A neighbour is taken to read halves until it has gone on for this long without saying so.
pub(super) const HALVES_PRESUMED: Duration = seconds(15);
/// This station's gate counts as working for this long after the host has said so.
pub(super) const GATE_LIFETIME: Duration = seconds(5);
/// How far ahead the rests are foretold.
pub(super) const RESTS_FORETOLD: Duration = seconds(2);

// Spells.

/// 802.11's seven tries take about 27 ms, of which the last three are spread over 20. Those outlast a spell this long.
pub(super) const SHORT_SPELL: Duration = millis(12);
/// A relayed message must get through at every hop, so four of its tries should outlast the spell.
pub(super) const SHORTEST_SPELL: Duration = millis(6);
/// A long spell and its rest. A gate holds a message for little longer than the spell.
pub(super) const LONG_PERIOD: Duration = millis(250);
