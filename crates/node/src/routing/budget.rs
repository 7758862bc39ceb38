//! How reports share the air with a release. journal/155-a-budget-for-reports.md has the measurements.
//!
//! | This boat | What travels | When, on a channel with a schedule |
//! |---|---|---|
//! | Is downloading | Lists, flooded reports and urgent ones | In the open control slots |
//! | Hears others download | Everything | In the open control slots |
//! | Hears no release | Everything | At once |
//!
//! A slot is over before anyone can overhear that it is full, so a class's pool cannot keep a crowd from overflowing it.
//! What a whole crowd has to say therefore draws lots for each slot, and a few hundred bytes win on average.
//!
//! Every report crosses the air around a shore. So each ack from a shore says how long its receiver must rest from routine
//! reports, which holds their total to the shore's [`Intake`] however many have piled up.

use std::time::Duration;

use driftnet_base::{MAX_DATAGRAM, RadioKind, Time, TokenBucket, crowd};

use super::timers::{DOWNLOAD_STALL_TIMEOUT, INTAKE_BURST, MAX_INTAKE_PER_BYTE, MAX_REST, REDRAW_DELAY};
use crate::{
    air::{Class, Interface, Turn, Wait},
    context::{Context, Gain},
};

/// Bytes of reports in a frame. While a release moves, a frame must fit in a control slot, where it often meets another.
const ROOM: usize = 1400;
const ROOM_WHILE_BUSY: usize = 800;
/// The bytes of an open slot that the boats of one hop may fill with floods, and again with routine reports. A slot holds
/// about 1,200 bytes, and a listener hears three hops.
const BULK_BYTES_A_SLOT: f64 = 200.0;
/// Reports that have waited together leave over the time of this many full frames for each neighbour.
const SPREAD_FRAMES: u32 = 4;
/// The share of the air for the batches that a shore receives. With lost batches, acks and bursts, reports then take
/// under 4% of any minute.
const INTAKE_SHARE: f64 = 0.025;

/// Paces the reports that end at this station.
pub(super) struct Intake(TokenBucket);

impl Default for Intake {
    fn default() -> Self {
        Self(TokenBucket::new(INTAKE_BURST))
    }
}

impl Intake {
    /// Charges for a batch of `len` bytes. Returns how long its sender must rest.
    pub fn charge(&mut self, cx: &Context, interface: &Interface, len: usize) -> Duration {
        let cost = interface.radio.airtime(len).div_f64(INTAKE_SHARE).min(MAX_INTAKE_PER_BYTE * len as u32);
        if self.0.ready_at() < cx.now + MAX_REST {
            self.0.overdraw(cx.now, cost);
        }
        self.0.ready_at() - cx.now
    }
}

/// Whether a release is moving nearby.
pub(crate) fn is_busy(cx: &Context, interface: &Interface) -> bool {
    interface.egress.is_busy(cx.now)
}

/// Whether this boat is gaining by a release. It may hear no symbols meanwhile: until the first have come this far, and on a
/// channel for several rounds at a time.
pub(crate) fn is_downloading(cx: &Context, interface: &Interface) -> bool {
    cx.gained.is_some_and(|(gain, at)| {
        let expects_a_lull = gain == Gain::Manifest || interface.radio.kind == RadioKind::Channel;
        (cx.lacks_chunks && expects_a_lull || is_busy(cx, interface))
            && cx.now - at < interface.egress.in_slower_rounds(DOWNLOAD_STALL_TIMEOUT)
    })
}

/// Whether reports must keep to the control slots. A schedule outlasts the symbols around a boat, by minutes in a deep fleet.
pub(super) fn keeps_to_slots(cx: &Context, interface: &Interface) -> bool {
    interface.egress.has_control_slots() && (is_busy(cx, interface) || is_downloading(cx, interface))
}

/// When the routine reports in a relay's queue may leave, if its download ends now. A whole crowd's downloads end together,
/// and by then every boat has earned its part of the air, so no share would keep them apart.
pub(super) fn after_a_download(cx: &mut Context, interface: &Interface) -> Time {
    let whole_crowd =
        interface.radio.airtime(MAX_DATAGRAM) * SPREAD_FRAMES * interface.egress.listeners() as u32;
    cx.between(Duration::ZERO, whole_crowd.min(MAX_REST))
}

/// How many bytes of reports a frame may have now.
pub(super) fn room(cx: &Context, interface: &Interface) -> usize {
    if is_busy(cx, interface) || is_downloading(cx, interface) { ROOM_WHILE_BUSY } else { ROOM }
}

/// Whether to send a frame of this class, and of about `len` bytes, now.
pub(super) fn may_send(
    cx: &mut Context,
    interface: &mut Interface,
    turn: &mut Turn,
    class: Class,
    wait: Wait,
    len: usize,
) -> bool {
    if !keeps_to_slots(cx, interface) {
        return turn.has_come(cx, interface, class, Wait::No);
    }
    if !turn.has_come(cx, interface, class, wait) {
        return false;
    }
    let (frames, rivals) = (BULK_BYTES_A_SLOT / len as f64, 1 + interface.neighbours.abreast());
    let wins = !matches!(class, Class::Flood | Class::Routine) || crowd::speaks(&mut cx.rng, frames, rivals);
    if !wins {
        *turn = Turn::after(cx.now + REDRAW_DELAY);
    }
    wins
}
