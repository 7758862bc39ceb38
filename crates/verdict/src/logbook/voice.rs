//! When a boat's measurements are worth a report.
//!
//! A watched boat, or one that shore has asked, reports at a steady beat that its whole group shares. Any other boat
//! speaks only when it has something new to say, so its silence means that its last report still roughly holds.

use driftnet_base::{Time, seconds};

use super::clock::ShoreClock;
use crate::constants::{BEAT_SLOTS, NEWS_BURST, NEWS_PERIOD_S, WATCH_S};

/// What a boat knows of the air.
#[derive(Clone, Copy, Debug, Default)]
pub struct Radio {
    /// Whether shore's latest list wants this boat's reports.
    pub is_asked: bool,
    /// Whether a delta is moving nearby.
    pub is_busy: bool,
}

/// How much a verdict may depend on a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A staged boat has got worse within its soak.
    Alarm,
    /// The boat is in a watched group, or shore has asked for it.
    Watched,
    /// Any other change in its scores.
    News,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Voice {
    reported_at: Time,
    /// News that shore has yet to be told, and from when a report would show it.
    news: Option<(Time, Urgency)>,
    /// Each report of news moves this on by a period. News waits while it lies more than a burst ahead.
    spent_until: Time,
    /// When the boat was last told to report unasked, and its group's number.
    watch: Option<(Time, u32)>,
}

impl Voice {
    pub fn watch(&mut self, now: Time, group: Option<u32>) {
        self.watch = group.map(|group| (now, group));
    }

    pub fn note_news(&mut self, urgency: Urgency) {
        self.note_news_from(Time::default(), urgency);
    }

    pub fn note_news_from(&mut self, from: Time, urgency: Urgency) {
        let (known_from, known) = self.news.unwrap_or((from, urgency));
        self.news = Some((known_from.min(from), known.min(urgency)));
    }

    /// A new version deserves a hearing, however much the boat has said of the last.
    pub fn note_switch(&mut self) {
        self.spent_until = Time::default();
    }

    pub fn note_reported(&mut self, now: Time) {
        if self.news.take_if(|(from, _)| *from <= now).is_some() && now >= self.news_allowed_at() {
            self.spent_until = self.spent_until.max(now) + seconds(NEWS_PERIOD_S.into());
        }
        self.reported_at = now;
    }

    /// When the next report is due, and why. The moment may have passed.
    pub fn next(&self, now: Time, radio: Radio, clock: &ShoreClock, slot_s: u32) -> Option<(Time, Urgency)> {
        let watch = self.watch.filter(|&(since, _)| radio.is_busy || now - since < seconds(WATCH_S.into()));
        let beat = (radio.is_asked || watch.is_some()).then(|| {
            // Half the groups take each slot's end, so that their reports do not all leave at once.
            let period = BEAT_SLOTS * slot_s;
            let phase = watch.map_or(0, |(_, group)| group % BEAT_SLOTS * slot_s);
            (clock.next_beat(self.reported_at, period, phase), Urgency::Watched)
        });
        let news_at = self.news_allowed_at().max(self.reported_at + seconds(slot_s.into()));
        let news = self.news.map(|(from, urgency)| (news_at.max(from), urgency));
        beat.into_iter().chain(news).min_by_key(|&(at, urgency)| (at.max(now), urgency))
    }

    fn news_allowed_at(&self) -> Time {
        let ahead = u64::from((NEWS_BURST - 1) * NEWS_PERIOD_S);
        Time(self.spent_until.0.saturating_sub(ahead * 1_000_000))
    }
}
