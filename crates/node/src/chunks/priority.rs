//! Which of the streams that are wanted to ask for now, and in what order.
//!
//! With some strategies one stream takes nearly all of the air. A stream is then not asked for while a more urgent
//! one is moving. What is overheard of it is still kept.

use std::collections::BTreeMap;

use driftnet_base::{StreamId, Time};
use driftnet_release::TrackName;

use super::{
    overtaking::Overtaking,
    timers::{ROTATION_INTERVAL, STREAM_IDLE_TIMEOUT},
};

/// A transfer asks for only four streams at a time, and the most urgent may be on offer nowhere. So behind this many,
/// the others take turns.
const ALWAYS_FIRST: usize = 3;

#[derive(Default)]
pub(super) struct Priority {
    pub one_at_a_time: bool,
    overtaking: Overtaking,
    streams: Vec<StreamId>,
    /// When a wanted symbol of each stream last came, and when we last sent one.
    received_at: BTreeMap<StreamId, Time>,
    sent_at: BTreeMap<StreamId, Time>,
}

/// A stream that is wanted, or would be if it were not whole.
#[derive(Clone, Copy)]
pub(super) struct WantedStream {
    pub stream: StreamId,
    pub track: TrackName,
    pub len: u64,
    pub lacking: bool,
    pub can_wait: bool,
}

impl Priority {
    pub fn new(one_at_a_time: bool) -> Self {
        Self { one_at_a_time, ..Self::default() }
    }

    pub fn streams(&self) -> &[StreamId] {
        &self.streams
    }

    pub fn received(&mut self, now: Time, stream: StreamId) {
        if self.one_at_a_time {
            self.received_at.insert(stream, now);
        }
    }

    pub fn sent(&mut self, now: Time, stream: StreamId) {
        self.sent_at.insert(stream, now);
    }

    /// Takes the streams most urgent first.
    pub fn set(&mut self, now: Time, items: &[WantedStream]) {
        for moving in [&mut self.received_at, &mut self.sent_at] {
            moving.retain(|_, at| now - *at < STREAM_IDLE_TIMEOUT);
        }
        // While this boat sends a more urgent stream, it does not ask for those that can wait. A stream that it sends and
        // that is not among the items is a built model, which counts as more urgent than any.
        let mut is_sending = self.sent_at.keys().any(|&sent| items.iter().all(|item| item.stream != sent));
        self.streams.clear();
        self.overtaking.review(now, items, self.one_at_a_time);
        for &WantedStream { stream, lacking, can_wait, .. } in
            items.iter().filter(|it| !self.overtaking.holds_back(now, it))
        {
            if lacking && !(can_wait && is_sending) {
                if self.received_at.contains_key(&stream) {
                    self.streams.insert(0, stream);
                    break;
                }
                self.streams.push(stream);
            }
            is_sending |= self.sent_at.contains_key(&stream);
        }
        if let Some(others) = self.streams.get_mut(ALWAYS_FIRST..).filter(|others| !others.is_empty()) {
            others.rotate_left((now.0 / ROTATION_INTERVAL.as_micros() as u64 % others.len() as u64) as usize);
        }
    }
}
