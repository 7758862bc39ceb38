//! Every timer of a boat's journal.

use std::time::Duration;

use driftnet_base::seconds;

/// A fleet that has switched all at once then sends one piece a second, and a shore takes in about 26 reports. Three a second
/// took too much of the air from a crowd's alarms.
pub(super) const SPREAD_PER_BOAT: Duration = seconds(1);
pub(super) const MIN_SPREAD: Duration = seconds(5);
/// A boat that has just started waits this long for a list, which dates its piece and says how large the fleet is.
pub(super) const FIRST_LIST_TIMEOUT: Duration = seconds(60);
/// After its last entry, a boat waits this long before it says that nothing has changed. The wait doubles up to the longest.
pub(super) const FIRST_BEAT: Duration = seconds(60);
pub(super) const LONGEST_BEAT: Duration = seconds(1200);
/// With no new entry, the journal is saved whenever the time since the last has doubled, within these bounds. What comes after
/// the last save of a run that is killed is unknown, unless shore has heard of it.
pub(super) const MIN_SAVE_INTERVAL: Duration = seconds(30);
pub(super) const MAX_SAVE_INTERVAL: Duration = seconds(600);
/// A detector whose `health` has failed is believed again once it has not failed for this long. That doubles with each doubt.
pub(super) const FIRST_DOUBT: Duration = seconds(1);
pub(super) const LONGEST_DOUBT: Duration = seconds(3600);
/// A boat that has gone back in its journal waits this long for shore's answer, on a usual radio, and then sends on.
pub(super) const PROBE_TIMEOUT: Duration = seconds(120);
