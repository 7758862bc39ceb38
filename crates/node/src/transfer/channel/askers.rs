//! Which asks to heed. One small frame draws a whole chunk, which keeps the neighbourhood waiting. So a boat that
//! goes on asking and gets no further is heeded ever more rarely, by everyone who hears it.

use std::time::Duration;

use driftnet_base::{Recent, backoff, millis, seconds};
use driftnet_release::BoatId;

use crate::{Time, wire::StreamId};

/// Asks that are heeded without any progress: more than loss or a busy provider usually explains.
const FREE: u32 = 12;
/// After those, the wait from one to the next doubles. The longest is many times the longest burst.
const FIRST_WAIT: Duration = millis(500);
const LONGEST_WAIT: Duration = seconds(90);
/// A boat's best is forgotten after this much silence.
const FORGET_AFTER: Duration = seconds(30);
const MAX_ASKERS: usize = 64;

#[derive(Default)]
pub(super) struct Askers(Recent<Asker, MAX_ASKERS>);

struct Asker {
    of: (BoatId, StreamId),
    /// The least that it has said it lacks: chunks, and symbols of the one in hand.
    least: (u16, u16),
    /// Asks heeded since then.
    heeded: u32,
    heeded_at: Time,
    heard_at: Time,
}

impl Askers {
    pub fn heeds(&mut self, now: Time, boat: BoatId, stream: StreamId, lacks: (u16, u16)) -> bool {
        let of = (boat, stream);
        let known = self.0.take(|asker| asker.of == of);
        // A boat that lacks more chunks than before starts afresh, since the earlier ask may have been forged.
        let is_stuck = |asker: &Asker| lacks.0 == asker.least.0 && lacks.1 >= asker.least.1;
        let stuck = known.filter(|asker| is_stuck(asker) && now - asker.heard_at < FORGET_AFTER);
        let mut asker = stuck.unwrap_or(Asker { of, least: lacks, heeded: 0, heeded_at: now, heard_at: now });
        let wait = asker.heeded.checked_sub(FREE + 1).map(|excess| backoff(FIRST_WAIT, excess, LONGEST_WAIT));
        let heeds = wait.is_none_or(|wait| now >= asker.heeded_at + wait);
        if heeds {
            (asker.heeded, asker.heeded_at) = (asker.heeded + 1, now);
        }
        asker.heard_at = now;
        self.0.push(asker);
        heeds
    }
}
