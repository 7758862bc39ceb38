//! When a shore that lacks the rollout key asks boats which of their starts is running.

use std::time::Duration;

use driftnet_base::{Time, backoff};
use driftnet_node::HEARTBEAT;
use driftnet_release::{BitSet, Question, Stamp};

use crate::{shore::Shore, timers::MIN_QUESTION_INTERVAL};

pub(crate) struct Questions {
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
}

impl Shore {
    /// Signs a question if one is due.
    pub(crate) fn ask_which_starts_run(&mut self) {
        let (questions, at_sea) = (&mut self.questions, self.node.latest_question());
        self.reports.note_stamp(self.now, questions.stamp);
        let asked: BitSet =
            self.reports.unproven().chain(self.reports.to_ask_again()).map(Question::place).collect();
        let is_news = self.reports.has_news_to_prove();
        if asked.is_empty() || self.now < questions.ask_from || !is_news && self.now < questions.repeat.0 {
            return;
        }
        questions.stamp.number = questions.stamp.number.max(at_sea.number).saturating_add(1);
        let wait = backoff(if is_news { MIN_QUESTION_INTERVAL } else { questions.repeat.1 }, 1, HEARTBEAT);
        (questions.ask_from, questions.repeat) = (self.now + MIN_QUESTION_INTERVAL, (self.now + wait, wait));
        self.node.ask(questions.stamp, asked);
        self.reports.note_stamp(self.now, questions.stamp);
    }
}
