//! A captured boat in the simulator, which has a true clock and exact timers.

use std::{ops::Range, sync::Arc};

use driftnet_node::{
    Frame, RadioNumber, Time,
    wire::{Body, Message, size},
};

use super::{
    packet::{Incoming, Outgoing, Packet},
    world::World,
};
use crate::{hostile::Attacker, scenario::Station, units::Micros};

/// Plays the attacker through a window, and returns when it next has something to do.
pub(super) fn run(
    attacker: &mut Attacker,
    from: Station,
    world: &World,
    window: Range<Micros>,
    frames: &[Incoming],
    sent: &mut Vec<Outgoing>,
) -> Micros {
    let is_heard = |it: &&Incoming| it.flips.is_none() && it.packet.radio == RadioNumber::FIRST;
    let (mut frames, mut at) = (frames.iter().filter(is_heard).peekable(), window.start);
    loop {
        let due = attacker.deadline().0.max(at);
        if let Some(incoming) = frames.next_if(|incoming| incoming.at <= due) {
            at = at.max(incoming.at);
            incoming.packet.frame.iter().for_each(|frame| attacker.hear(Time(at), frame));
        } else if due < window.end {
            at = due;
        } else {
            return due;
        }
        for (to, datagram) in attacker.poll(Time(at)) {
            let (length, frame) = (datagram.len(), Frame::open(attacker.keyring(), &datagram).ok());
            let frame = frame.map(|frame| if world.noise_only { meaningless(frame, length) } else { frame });
            let packet = Arc::new(Packet { radio: RadioNumber::FIRST, frame, datagram: Some(datagram) });
            sent.push(Outgoing { at, from, to: to.map(|to| world.chart.station(to)), length, packet });
        }
    }
}

/// A frame of the same length that says nothing. A boat makes room for it as for any other, and then ignores it, since
/// it repeats a kind of message.
fn meaningless(frame: Frame, length: usize) -> Frame {
    let messages =
        |padding| vec![Message::Padding(vec![0; padding].into()), Message::Padding(Default::default())];
    Frame { body: Body::Messages(messages(length.saturating_sub(size(&messages(0))))), ..frame }
}
