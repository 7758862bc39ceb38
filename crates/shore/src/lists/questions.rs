//! When a shore that lacks the rollout key asks boats which of their starts is running.

use std::time::Duration;

use driftnet_base::{Time, backoff};
use driftnet_node::HEARTBEAT;
use driftnet_release::{BitSet, Question, Stamp, TrackName};

use crate::{context::Context, timers::MIN_QUESTION_INTERVAL, tracks::Tracks};

pub(super) struct Questions {
    /// The stamp of the last question. Its boot is not that of shore's lists, so an answer is no evidence in a verdict.
    stamp: Stamp,
    ask_from: Time,
    /// When to ask again the boats that have not answered, and the wait before that.
    repeat: (Time, Duration),
}

impl Questions {
    pub fn new(now: Time, boot: u32) -> Self {
        Self {
            stamp: Stamp { number: 0, shore_boot: !boot },
            ask_from: now,
            repeat: (now, MIN_QUESTION_INTERVAL),
        }
    }

    /// Signs a question if one is due.
    pub fn ask_if_due(&mut self, cx: &mut Context, tracks: &mut Tracks) {
        let at_sea = cx.node.latest_question();
        tracks.note_stamp(cx.now, self.stamp);
        let reports = &tracks[TrackName::DEFAULT].reports;
        let asked: BitSet = reports.unproven().chain(reports.to_ask_again()).map(Question::place).collect();
        let is_news = reports.has_news_to_prove();
        if asked.is_empty() || cx.now < self.ask_from || !is_news && cx.now < self.repeat.0 {
            return;
        }
        self.stamp.number = self.stamp.number.max(at_sea.number).saturating_add(1);
        let wait = backoff(if is_news { MIN_QUESTION_INTERVAL } else { self.repeat.1 }, 1, HEARTBEAT);
        (self.ask_from, self.repeat) = (cx.now + MIN_QUESTION_INTERVAL, (cx.now + wait, wait));
        cx.node.ask(self.stamp, asked);
        tracks.note_stamp(cx.now, self.stamp);
    }
}
