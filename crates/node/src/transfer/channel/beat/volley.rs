//! How a beat keeps under a cap. A slot is then many frames long, and a sender fires several slots' symbols at once.
//!
//! All senders fire together, so a station that hears or senses many is busy no longer than for one. That fails
//! where senders sense each other, and their radios take turns. Listeners see such a volley end late, and have its
//! sender sit out a while. journal/31 has the measurements.

use std::time::Duration;

use driftnet_base::millis;

use super::{schedule::Schedule, sounding::BATCH};
use crate::{Radio, io::Io, wire::MAX_DATAGRAM};

/// Long beside jitter and the errors of the beat's clocks, and short for whoever else needs the radio.
const LENGTH: Duration = millis(50);
/// A symbol that leaves the air this much later than it would alone has waited for another sender.
pub const LATE: Duration = millis(25);
/// In slots.
const MOST_PENALTY: u32 = 32;

/// In symbols.
pub fn size(radio: &Radio) -> u16 {
    (LENGTH.div_duration_f64(radio.bare_airtime(MAX_DATAGRAM)).round() as u16).clamp(1, BATCH.into())
}

/// When the volley that has this slot is fired.
pub(super) fn fired_at(radio: &Radio, schedule: &Schedule, slot: u32) -> u64 {
    schedule.slot(slot - place(radio, schedule, slot)).0
}

/// The slots that a sender should let pass, given when this one's symbol left the air.
pub(super) fn penalty(io: &mut Io, schedule: &Schedule, slot: u32, left_the_air: u64) -> u32 {
    let took = Duration::from_micros(left_the_air.saturating_sub(fired_at(&io.radio, schedule, slot)));
    let alone = io.radio.bare_airtime(MAX_DATAGRAM) * (place(&io.radio, schedule, slot) + 1);
    // At random, or senders that were late together would come back together.
    if took > alone + LATE { io.rng.u32(1..=MOST_PENALTY) } else { 0 }
}

/// How many symbols go before this slot's in its volley. None spans a silence.
fn place(radio: &Radio, schedule: &Schedule, slot: u32) -> u32 {
    let (due, run_begins) = schedule.slot(slot);
    ((due - run_begins) / u64::from(schedule.tempo.frame_time)) as u32 % u32::from(size(radio))
}
