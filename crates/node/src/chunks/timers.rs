//! Every timer of the chunk table.

use std::time::Duration;

use driftnet_base::seconds;

// The disk.

/// How often a chunk that the disk has refused is offered to it again.
pub(super) const WRITE_RETRY_INTERVAL: Duration = seconds(10);
/// The pause after the disk fails a read, which would otherwise be asked for again at once.
pub(super) const READ_RETRY_DELAY: Duration = seconds(1);

// Which streams to ask for.

/// A stream's number stays with its release for this long after its last use, which outlasts any transfer or schedule.
pub(super) const OWNER_LIFETIME: Duration = seconds(600);
/// The less urgent streams take turns this long, which outlasts the longest gap between two adverts.
pub(super) const ROTATION_INTERVAL: Duration = seconds(10);
/// A stream counts as moving for this long after each symbol: a few rounds of a TDMA schedule.
pub(super) const STREAM_IDLE_TIMEOUT: Duration = seconds(30);
/// A large release waits no longer than this for a small one, which may be on offer nowhere.
pub(super) const MAX_PAUSE: Duration = seconds(60);
/// Where one stream takes nearly all of the air, the pause goes on for this long, so that the boat can pass the small
/// release on. One hop can take over 15 s.
pub(super) const PAUSE_TO_RELAY: Duration = seconds(30);
/// Where streams share the air, the pause only has to last until the wants are next reviewed.
pub(super) const PAUSE_UNTIL_REVIEW: Duration = seconds(3);

// Several radios.

/// A radio that has heard nothing for this long has no stripe. Even a lone neighbour has said several hellos by then.
pub(super) const DEAD_AFTER: Duration = seconds(20);

// The defence against wrong symbols.

/// How long a boat goes on verifying after a wrong symbol. If the polluter is still there, stopping costs a chunk.
pub(super) const VERIFYING_PERIOD: Duration = seconds(900);
/// How often a verifying boat asks its neighbours for vouchers.
pub(super) const VOUCHER_REQUEST_INTERVAL: Duration = seconds(2);
/// How long a sender vouches after each request. In a TDMA schedule, requests come only once a round.
pub(super) const VOUCHING_PERIOD: Duration = seconds(60);
/// A suspect's first ban. Each later ban is four times as long.
pub(super) const FIRST_BAN: Duration = seconds(3);
/// A suspect may be honest, so its ban never outlasts the polluter by long.
pub(super) const MAX_BAN: Duration = seconds(100);
/// The first ban of the only stranger that shared a chunk with a credible signer. The chunk can be finished without it.
pub(super) const STRANGER_BAN: Duration = seconds(45);
/// The ban of a signer whose symbols were certainly wrong. Even this ends, since failing memory could be the cause.
pub(super) const CONVICTION_BAN: Duration = seconds(3600);
/// A signer becomes credible once it is this far ahead of the pace that a polluter keeps to.
pub(super) const CREDIBLE_LEAD: Duration = seconds(1);
