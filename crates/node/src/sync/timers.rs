//! Every fixed time of the exchange of records.

use std::time::Duration;

use driftnet_base::{millis, seconds};

// Hellos and inventories.

/// The mean time between hellos, so that a passing boat is noticed within seconds. In a crowd the egress allows fewer.
pub(super) const HELLO_INTERVAL: Duration = seconds(4);
/// Trickle's shortest interval, which is guessed at a few radio latencies.
pub(super) const MIN_INVENTORY_INTERVAL: Duration = millis(200);
/// Trickle's longest interval, which neighbours that agree settle at.
pub(super) const MAX_INVENTORY_INTERVAL: Duration = seconds(120);
/// For this long after a new record, inventories and replies do not wait for a control slot. Otherwise they do, since
/// anyone can provoke them, and each spoils a symbol or two for every boat under a hidden sender.
pub(super) const URGENT_TIME: Duration = seconds(10);
/// How long a small new record is pushed unasked.
pub(super) const NEWS_LIFETIME: Duration = seconds(3);

// Doubt.

/// A neighbour whose digest is older than this may be in a fade itself, and so is not withholding its agreement.
pub(super) const FRESH_DIGEST: Duration = seconds(2);
/// A digest unlike ours that is not heard again stops counting after this long.
pub(super) const DOUBT_TIMEOUT: Duration = seconds(15);
/// A new rollback proves that a boat was behind, and more may be on their way. So each adds this much to its wait for a
/// neighbour that still differs.
pub(super) const BEHIND_PER_ROLLBACK: Duration = seconds(20);
/// The longest that such a wait can become.
pub(super) const MAX_BEHIND: Duration = seconds(300);

// After a start.

/// How long to listen before trusting that the records agree: the first to answer may know least.
pub(super) const LISTEN_TIME: Duration = seconds(2);
/// How long to listen for a station that differs, before neighbours' signed word will do for shore's.
pub(super) const WITNESS_LISTEN_TIME: Duration = seconds(5);
/// How long to wait for agreement. A liar can withhold it for ever.
pub(super) const AGREEMENT_TIMEOUT: Duration = seconds(20);
/// The longest that a first load waits for a boat that is still getting amendments. Only the root key can sign one.
pub(super) const MAX_CATCHING_UP: Duration = seconds(120);
/// The mean time between a boat's challenges to witnesses, so that several fit in the time for which it listens anyway.
pub(super) const CHALLENGE_INTERVAL: Duration = millis(800);

// Fetches.

/// Spreads out the boats that heard the same inventory, so that one asks for all. Under a cap every wait also has time
/// for the whole crowd to ask, since wants that collide silence nobody.
pub(super) const WANT_JITTER: Duration = millis(100);
/// How long to wait for pieces before asking again: a round trip on a slow radio.
pub(super) const WANT_TIMEOUT: Duration = millis(250);
/// The shortest time between a station's wants in a manifest's swarm.
pub(super) const MIN_SWARM_INTERVAL: Duration = millis(15);
/// A station leaves the swarm this long after its last new piece.
pub(super) const SWARM_TIMEOUT: Duration = seconds(2);

// Reminders.

/// A difference must last this long before the first reminder, and between two. In a crowd the egress allows fewer.
pub(super) const REMINDER_INTERVAL: Duration = seconds(8);
/// A difference has passed if it is not heard of again for this long: three of the slowest hellos.
pub(super) const DIFFERENCE_TIMEOUT: Duration = seconds(540);
/// A new record shows that gossip is working, and restarts the wait for a reminder. A thief can sign one every second,
/// so that happens only this often on average.
pub(super) const REMINDER_RESET_INTERVAL: Duration = seconds(60);
/// How long those restarts can be saved up.
pub(super) const REMINDER_RESET_BURST: Duration = seconds(180);

// A new rollback's burst.

/// The wait before the first volley, so that rollbacks which come together go together.
pub(super) const FIRST_VOLLEY_DELAY: Duration = millis(100);
/// The longest that a volley waits for a control slot. Symbols may fill the rest of the air, but a liar can say where
/// the slots are.
pub(super) const MAX_VOLLEY_SLOT_WAIT: Duration = millis(1600);
/// How long a rollback is repeated between the volleys on a channel: twice the quiet period.
pub(super) const REPEAT_TIME: Duration = seconds(6);
/// The shortest time between the draws for those repeats.
pub(super) const REPEAT_INTERVAL: Duration = millis(50);

/// A branch of the amendments is followed for this long after it last grew, whatever other branch is listed.
pub(super) const BRANCH_PATIENCE: Duration = Duration::from_secs(60);
/// After a new amendment, a neighbour on another branch has this long to act on it before shore is told.
pub(super) const SPLIT_SETTLING: Duration = Duration::from_secs(30);
/// Shore's alert outlasts several of these, so that a lost report does not end it.
pub(super) const SPLIT_REPORT_INTERVAL: Duration = Duration::from_secs(180);
