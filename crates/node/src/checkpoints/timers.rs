//! Every timer of the checkpoints.

use std::time::Duration;

use driftnet_base::{millis, seconds};

/// Trickle's intervals on a boat. The longest is how long a boat that has sailed into range may keep a later checkpoint
/// to itself, unless it meets shore.
pub(super) const MIN_INTERVAL: Duration = millis(500);
pub(super) const MAX_INTERVAL: Duration = seconds(128);
/// Shore says which checkpoint it holds at least this often. A shore that was resumed from an image of its memory has had
/// no start, and only the answer tells it that it is old.
pub(super) const MAX_SHORE_INTERVAL: Duration = seconds(8);
/// The wait before a place that has failed is tried again. It doubles up to the longest.
pub(super) const SAVE_RETRY: Duration = seconds(2);
pub(super) const MAX_SAVE_RETRY: Duration = seconds(300);
/// The wait before shore repeats a roll call that too few have answered. It doubles up to the longest.
pub(super) const CALL_INTERVAL: Duration = millis(250);
pub(super) const MAX_CALL_INTERVAL: Duration = seconds(4);
/// A crowd spreads its answers over this long at most. A liar can make up neighbours.
pub(super) const MAX_ANSWER_SPREAD: Duration = millis(500);
