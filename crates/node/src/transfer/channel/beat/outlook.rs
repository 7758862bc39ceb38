//! Where this boat expects to stand when the round ends. The election runs on that, before it is so.

use std::time::Duration;

use driftnet_base::millis;
use driftnet_release::BitSet;

use super::{bursts::Bursts, neighbour::MAX_PARTIAL, pulse::Pulse};
use crate::{
    chunks::Holdings,
    io::Io,
    wire::{ChunkId, Fraction, Needs},
};

/// A burst is counted on once this much of it is heard, unless it has been silent for this long.
const FEWEST_HEARD: u32 = 8;
const BURST_LOST: Duration = millis(300);
/// With less than this arriving, a burst is being jammed, and says nothing about the weather.
const JAMMED: f64 = 0.15;

#[derive(Default)]
pub(super) struct Outlook {
    pub needs: Needs,
    /// What it will have to give.
    pub have: BitSet,
    /// As in a ballot.
    pub delivery: Fraction,
}

impl Outlook {
    pub fn new(io: &Io, holdings: &Holdings, bursts: &Bursts, pulse: &Pulse, symbols: u16) -> Self {
        let (stream, schedule) = (pulse.beat.stream, &pulse.schedule);
        let arriving = schedule.slot_at(pulse.now(io).saturating_sub(pulse.beat.latency.into()));
        let lost = BURST_LOST.mul_f64(io.radio.slowdown());
        let live = || bursts.all().iter().filter(|b| b.heard > FEWEST_HEARD && io.now - b.heard_at < lost);
        let (mut needs, mut have) = (Needs::default(), holdings.offered(stream).cloned());
        let wanted =
            holdings.wanted().filter(|&(id, _)| id == stream).flat_map(|(_, stream)| stream.want.iter());
        for chunk in wanted.map(|number| ChunkId { stream, number }) {
            let pace =
                live().filter(|burst| burst.chunk == chunk).map(|burst| burst.delivery()).fold(0.0, f64::max);
            match holdings.missing(chunk).saturating_sub((pace * f64::from(schedule.slots - arriving)) as u16)
            {
                0 => have.iter_mut().for_each(|have| have.extend([chunk.number])),
                missing => {
                    needs.chunks.insert(chunk.number);
                    needs.partial.extend((missing < symbols / 10 * 9).then_some((chunk.number, missing)));
                }
            }
        }
        needs.partial.sort_by_key(|&(_, missing)| missing);
        needs.partial.truncate(MAX_PARTIAL);
        let long = bursts.all().iter().filter(|burst| burst.span() > schedule.slots / 2);
        let delivery =
            long.map(|burst| burst.delivery()).filter(|&delivery| delivery > JAMMED).fold(0.0, f64::max);
        Self { needs, have: have.unwrap_or_default(), delivery: Fraction::floor(delivery) }
    }
}
