//! Which of the streams that are wanted to ask for now, and in what order.
//!
//! On a channel they all share the air, and a beat for any one takes nearly all of it. So there a stream is not
//! asked for while a more urgent one is moving. What is overheard of it is still kept.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::seconds;

use crate::{RadioKind, Time, io::Io, wire::StreamId};

/// A transfer asks for only four streams at a time, and the most urgent may be on offer nowhere. So behind these
/// few, the others take turns. A turn outlasts the longest gap between two adverts.
const ALWAYS_FIRST: usize = 3;
const TURN: Duration = seconds(10);
/// A stream is moving for this long after each symbol: a few rounds of a beat.
const MOVING_FOR: Duration = seconds(30);

#[derive(Default)]
pub(super) struct Agenda {
    streams: Vec<StreamId>,
    /// When a wanted symbol of each stream last came, and when we last sent one.
    fed_at: BTreeMap<StreamId, Time>,
    given_at: BTreeMap<StreamId, Time>,
}

/// A stream that is wanted, or would be if it were not whole.
pub(super) struct Item {
    pub stream: StreamId,
    pub lacking: bool,
    pub can_wait: bool,
}

impl Agenda {
    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.streams.iter().copied()
    }

    pub fn fed(&mut self, now: Time, stream: StreamId) {
        self.fed_at.insert(stream, now);
    }

    pub fn given(&mut self, now: Time, stream: StreamId) {
        self.given_at.insert(stream, now);
    }

    /// Takes the streams most urgent first.
    pub fn set(&mut self, io: &Io, items: &[Item]) {
        for moving in [&mut self.fed_at, &mut self.given_at] {
            moving.retain(|_, at| io.now - *at < MOVING_FOR && io.radio.kind == RadioKind::Channel);
        }
        // A neighbour's asking puts off only what can wait. A stream that is no item is a model on the installed
        // versions.
        let mut giving = self.given_at.keys().any(|&given| items.iter().all(|item| item.stream != given));
        self.streams.clear();
        for &Item { stream, lacking, can_wait } in items {
            if lacking && !(can_wait && giving) {
                if self.fed_at.contains_key(&stream) {
                    self.streams.insert(0, stream);
                    break;
                }
                self.streams.push(stream);
            }
            giving |= self.given_at.contains_key(&stream);
        }
        if let Some(others) = self.streams.get_mut(ALWAYS_FIRST..).filter(|others| !others.is_empty()) {
            others.rotate_left((io.now.0 / TURN.as_micros() as u64 % others.len() as u64) as usize);
        }
    }
}
