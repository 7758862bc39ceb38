//! Which of the streams that are wanted to ask for now, and in what order.

use std::{collections::BTreeMap, time::Duration};

use crate::{RadioKind, Time, io::Io, time::seconds, wire::StreamId};

/// A transfer asks for only four streams at a time, and the most urgent may be on offer nowhere. So behind these
/// few, the others take turns. A turn outlasts the longest gap between two adverts.
const ALWAYS_FIRST: usize = 3;
const TURN: Duration = seconds(10);
/// A stream is arriving for this long after each symbol: a few rounds of a beat.
const ARRIVING_FOR: Duration = seconds(30);

#[derive(Default)]
pub(super) struct Agenda {
    streams: Vec<StreamId>,
    fed_at: BTreeMap<StreamId, Time>,
}

impl Agenda {
    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.iter().copied()
    }

    /// A wanted symbol has come.
    pub fn fed(&mut self, now: Time, stream: StreamId) {
        self.fed_at.insert(stream, now);
    }

    /// Takes the wanted streams, most urgent first.
    pub fn set(&mut self, io: &Io, mut streams: Vec<StreamId>) {
        self.fed_at.retain(|_, fed_at| io.now - *fed_at < ARRIVING_FOR);
        // On a channel they all share the air, and a beat for any one takes nearly all of it. So while a stream
        // is arriving, nothing less urgent is asked for. What is overheard of it is still kept.
        if io.radio.kind == RadioKind::Channel
            && let Some(arriving) = streams.iter().position(|stream| self.fed_at.contains_key(stream))
        {
            streams.truncate(arriving + 1);
            streams.rotate_right(1);
        }
        if let Some(others) = streams.get_mut(ALWAYS_FIRST..).filter(|others| !others.is_empty()) {
            others.rotate_left((io.now.0 / TURN.as_micros() as u64 % others.len() as u64) as usize);
        }
        self.streams = streams;
    }
}
