//! A boat's side of the verdict: what it has measured, and when shore needs to hear of it.
//!
//! A boat only measures. Whether a fall is the weather or the release is for shore to say.

mod baselines;
mod clock;
mod crashes;
mod fall;
mod lone;
mod mates;
mod past;
mod put_off;
mod recovery;
mod role;
mod samples;
mod saved;
mod usual;
mod voice;
mod voided;

use std::{ops::Range, time::Duration};

use driftnet_base::{BoatId, Time, seconds};

use self::{
    clock::ShoreClock,
    lone::ScoreSource,
    mates::Mates,
    past::Stint,
    recovery::Recovery,
    role::Role,
    samples::{Samples, slot_of},
    saved::Baseline,
    voice::Voice,
};
pub use self::{
    saved::Saved,
    voice::{Radio, Urgency},
};
use crate::{
    Clock, MOST_METRICS, Measurements, Stage,
    constants::{BOOT_S, FAULTS_IN_A_FALL, FEWEST_IN_A_BASELINE, LONGEST_SLOT_S, SLOTS, WINDOW_SLOTS},
    measurements::{MOST_FAULTS_A_SLOT, Series, Tag},
};

/// The caller tells the logbook what happens, with the `note_` methods, [`follow`](Self::follow) and
/// [`look_around`](Self::look_around). It then asks whether a [report is due](Self::report_due), and whether anything
/// [needs saving](Self::take_unsaved).
#[derive(Clone, Debug)]
pub struct Logbook {
    boat: BoatId,
    sample_every: Option<Duration>,
    started_at: Time,
    clock: ShoreClock,
    role: Role,
    voice: Voice,
    /// The saved `ran_s` is as of `loaded_at`.
    saved: Saved,
    has_changed: bool,
    saved_at: Time,
    /// When the detector last loaded a version, in this start.
    loaded_at: Option<Time>,
    /// The version that it is checking or loading.
    trying: Option<u64>,
    recovery: Recovery,
    /// The date to give the fall, if the scores are still low when the recovery ends.
    relapse_at_s: u32,
    samples: Samples,
    score_source: ScoreSource,
    has_succeeded: bool,
    /// Until when baselines stay open for a metric that the boat had no room for before a stage named it.
    catches_up_until: Time,
    failures: Vec<Time>,
    /// The level of each of the role's metrics when the boat last reported.
    said: [Option<f64>; MOST_METRICS],
    has_told_of_soak: bool,
    mates: Mates,
}

impl Logbook {
    /// `sample_every` is how often `health` runs, if the detector has that command.
    pub fn new(now: Time, boat: BoatId, sample_every: Option<Duration>, mut saved: Saved) -> Self {
        for baseline in &mut saved.baselines {
            baseline.earlier = (baseline.means.clone(), baseline.samples);
        }
        let mut samples = Samples::default();
        samples.watch(std::iter::empty());
        Self {
            boat,
            sample_every,
            started_at: now,
            clock: ShoreClock::default(),
            role: Role::new(boat, None, &[]),
            voice: Voice::default(),
            saved,
            has_changed: false,
            saved_at: now,
            loaded_at: None,
            trying: None,
            recovery: Recovery::default(),
            relapse_at_s: 0,
            samples,
            score_source: ScoreSource::default(),
            has_succeeded: false,
            catches_up_until: now,
            failures: Vec::new(),
            said: [None; MOST_METRICS],
            has_told_of_soak: false,
            mates: Mates::default(),
        }
    }

    /// Takes shore's time from a signed list, when the list is first heard.
    pub fn set_clock(&mut self, now: Time, clock: Clock) {
        self.clock.set(now, clock);
    }

    /// Takes the version and the stages of each live release, oldest first. Call it at the start, and when they change.
    pub fn follow(&mut self, now: Time, releases: &[(u64, &[Stage])]) {
        let old = std::mem::replace(&mut self.role, Role::new(self.boat, self.saved.version, releases));
        let staged = releases.iter().filter(|(_, stages)| !stages.is_empty());
        self.mates.heard_of = staged
            .map(|(version, _)| (*version, *self.mates.heard_of.get(version).unwrap_or(&now)))
            .collect();
        let answerable =
            |role: &Role, mate: &BoatId| Some(role.answerable[role.mates.binary_search(mate).ok()?]);
        self.mates.lost.retain(|it| {
            it.version.is_some() || answerable(&old, &it.boat) == answerable(&self.role, &it.boat)
        });
        for gone in old.stagings.iter().filter(|it| self.role.staging_of(Some(it.version)).is_none()) {
            let baseline = self.saved.baselines.iter().find(|it| it.stage == gone.stage());
            let crashes = baseline.filter(|it| !it.had_faults).map(|it| it.crashes);
            self.saved
                .forget_crashes(crashes.filter(|_| Some(gone.version) > self.saved.version).unwrap_or(0));
        }
        if old.watched != self.role.watched {
            self.voice.watch(now, self.role.watched.map(|(_, group)| group));
        }
        if self.samples.watch(self.role.measured.iter().map(|(_, it)| it.name.as_str())) {
            let window = seconds((WINDOW_SLOTS[0] * self.slot_s()).into());
            self.catches_up_until = now + window + self.sample_every.unwrap_or_default();
        }
        if old.metrics != self.role.metrics {
            self.said = self.levels(now);
        }
        self.discard_false_score();
        self.choose_baselines(now);
    }

    /// The detector has loaded the version with this number: at a start, or by a switch in either direction.
    pub fn note_load(&mut self, now: Time, version: u64) {
        let left = self.saved.version.filter(|&last| last != version).map(|last| self.stint(now, last));
        if left.is_some() {
            self.take_second_baseline(now, version);
        }
        self.saved.ran_s = self.ran_s(now);
        let had_faults = self.has_faults(now);
        // Nothing that was measured on a version that the boat has had to leave is the older version's.
        let is_revert = self.saved.version > Some(version);
        if is_revert {
            self.recovery = if self.was_well(now) { Recovery::default() } else { Recovery::begin(now) };
            self.forget_troubles();
            self.samples.clear();
        }
        self.saved.version = Some(version);
        self.trying = None;
        if self.role.choose_metrics(Some(version)) {
            self.said = self.levels(now);
        }
        if let Some(left) = left {
            self.forget_voided_before(left.version);
            self.review_baselines(version, had_faults);
            self.samples.forget_usual();
            let resumed = self.saved.past.switch(left, version);
            self.inherit_fall(now);
            // A boat that the older version did not help was down before this switch, and its first samples show how far.
            if !is_revert && self.recovery.end() {
                (self.saved.fell_at_s, self.saved.past.inherited_gain) = (Some(0), None);
            }
            self.begin_soak();
            (self.saved.ran_s, self.relapse_at_s) =
                resumed.map_or((0, 0), |it| (it.ran_s, it.date_of_a_fall()));
        }
        self.samples.forget(self.settling());
        self.loaded_at = Some(now);
    }

    /// Begins the soak again, because the operator has ordered a retry.
    pub fn note_retry(&mut self, now: Time) {
        // A fall from after the last soak must not come to lie within this one.
        let late_fall = self.saved.fell_at_s.filter(|at_s| !(1..=self.role.soak_s).contains(at_s));
        self.forget_troubles();
        self.saved.fell_at_s = late_fall;
        self.begin_soak();
        self.loaded_at = self.loaded_at.map(|_| now);
    }

    /// When `health` should run again, if it runs now. All boats keep to shore's clock, so neighbours sample the same weather.
    pub fn next_sample_at(&self, now: Time, period: Duration) -> Time {
        self.clock.next_offbeat(now, period)
    }

    /// One run of `health`, with every metric that it printed.
    pub fn note_sample(&mut self, now: Time, values: &[(&str, f64)]) {
        let values = &self.score_source.note(values);
        self.has_succeeded = true;
        self.samples.note_names(values);
        if !self.recovery.is_over(now, now >= self.settled_at()) {
            return self.note_sample_in_recovery(now, values);
        }
        if self.recovery.end() {
            self.saved.fell_at_s = Some(self.relapse_at_s);
            self.has_changed = true;
        }
        self.samples.push(now, values, self.memory());
        self.discard_false_score();
        if self.has_lost_a_metric(now) {
            self.note_failed_sample(now);
        }
        self.fill_baselines(now);
        let levels = self.levels(now);
        let sureness = self.sureness(now);
        self.follow_fall(now);
        for (index, (_, metric)) in self.role.metrics.iter().enumerate() {
            let gain =
                self.said[index].zip(levels[index]).map_or(0.0, |(said, level)| metric.gain(said, level));
            if sureness * gain.abs() >= 1.0 {
                self.voice.note_news_from(
                    self.slot_end(now),
                    if gain < 0.0 && self.is_on_trial(now) { self.bad_news(now) } else { Urgency::News },
                );
            }
            self.said[index] = self.said[index].or(levels[index]);
        }
        if !self.has_told_of_soak && !self.role.stagings.is_empty() && self.ran_s(now) >= self.role.soak_s {
            self.has_told_of_soak = true;
            let first_sample = self.settled_at() + self.sample_every.unwrap_or_default();
            self.voice.note_news_from(self.slot_end(first_sample.min(now)), Urgency::News);
        }
    }

    /// A low sample shows that the detector has yet to settle, so that time begins again.
    fn note_sample_in_recovery(&mut self, now: Time, values: &[(&str, f64)]) {
        let is_low = self.is_below_baseline(values);
        self.recovery.note_sample(is_low);
        if is_low {
            self.saved.ran_s = self.ran_s(now);
            self.loaded_at = self.loaded_at.map(|_| now);
        }
    }

    /// One run of `health` that failed, or printed nothing that could be read.
    pub fn note_failed_sample(&mut self, now: Time) {
        // A command that has never worked on this boat says nothing of any version.
        let has_worked = self.has_succeeded || self.saved.baselines.iter().any(|it| !it.means.is_empty());
        if self.is_booting(now) || !has_worked || now < self.settled_at() {
            return;
        }
        let keep = self.memory();
        self.failures.retain(|&at| now - at < keep);
        // One failure by itself is too common to be news.
        if self.failures.last().is_some_and(|&at| at >= self.back(now, WINDOW_SLOTS[0])) {
            self.voice.note_news(self.bad_news(now));
        }
        self.failures.push(now);
    }

    /// Whether a switch should wait a little, because the boat has too few samples to compare the new version with.
    pub fn needs_baseline(&self, now: Time) -> bool {
        // One power cut says nothing of how long this run will last.
        let keeps_crashing =
            |it: &Baseline| it.crashes > 1 || !self.saved.crashes_ago_s.is_empty() && self.has_faults(now);
        let is_catching_up = now < self.catches_up_until;
        let is_thin = |it: &Baseline| {
            it.means.is_empty() || is_catching_up || keeps_crashing(it) && it.samples < FEWEST_IN_A_BASELINE
        };
        let is_loading = self.loaded_at.is_none() && now - self.started_at < seconds(BOOT_S.into());
        // The sample that shows a recovery does not count.
        let runs = 2 + u32::from(self.recovery.is_on(now));
        let may_come = self.sample_every.is_some_and(|every| {
            is_loading || is_catching_up || self.is_booting(now) || now < self.settled_at() + runs * every
        });
        may_come && self.standing_baselines().any(|it| it.is_open && is_thin(it))
    }

    /// Whether some metric is a drop worse than before the boat was staged.
    pub fn has_fallen(&self) -> bool {
        self.saved.fell_at_s.is_some()
    }

    /// Whether the boat has fallen on a version that shore can recall, or is staged and keeps having faults.
    pub fn is_low(&self, now: Time) -> bool {
        let faults = self.fault_counts(now, self.reported_slot_s(now)).iter().sum::<u32>();
        self.has_fallen() && self.role.staging_of(self.saved.version).is_some()
            || !self.role.stagings.is_empty() && f64::from(faults) >= FAULTS_IN_A_FALL
    }

    /// Whether a report should leave now. The answer changes only at a call that notes something, or at `next_wake`.
    pub fn report_due(&self, now: Time, radio: Radio) -> Option<Urgency> {
        let (at, urgency) = self.voice.next(now, radio, &self.clock, self.slot_s())?;
        (at <= now).then_some(urgency)
    }

    /// Whether the logbook is about another version than this one, as it is while a boat loads the version it reverts to.
    pub fn is_about_another(&self, version: u64) -> bool {
        self.saved.version.is_some_and(|it| it != version)
    }

    /// The measurements for a report that names this version. They are blank if they were made on another.
    pub fn measurements_of(&self, now: Time, version: u64) -> Measurements {
        let blank = Measurements { until: self.clock.at(now), ..Measurements::default() };
        if self.is_about_another(version) { blank } else { self.measurements(now) }
    }

    pub fn measurements(&self, now: Time) -> Measurements {
        let baselines = Vec::from_iter(self.standing_baselines());
        let slot_s = self.reported_slot_s(now);
        let end = self.clock.last_beat(now, slot_s, 0);
        // Shore takes a baseline with no value since for a `health` that cannot be started. This one prints other things.
        let gives_others =
            self.has_succeeded && !self.role.metrics.iter().any(|it| self.samples.was_given(it.0));
        let series = |&(metric, _): &(Tag, _)| {
            let before: Vec<_> = baselines.iter().map(|baseline| baseline.mean(metric)).collect();
            Series::new(metric, &before, &self.samples.slots(metric, self.settling(), end, slot_s))
        };
        Measurements {
            until: self.clock.at(now),
            ran_s: self.ran_s(now),
            fell_at_s: self.saved.fell_at_s,
            loaded_s: (now - self.settling().start).as_secs().min(u16::MAX.into()) as u16,
            current_slots: self.samples.slots_since(self.settled_at(), end, slot_s) as u8,
            slot_s: slot_s as u8,
            faults: self.fault_counts(end, slot_s).iter().rev().fold(0, |bits, count| bits << 2 | count),
            stages: baselines.iter().map(|it| it.since(self.sample_every.unwrap_or_default())).collect(),
            series: self.role.metrics.iter().filter(|_| !gives_others).filter_map(series).collect(),
            lost: self.mates.lost.iter().map(|it| it.boat).collect(),
        }
    }

    /// A report has left, for whatever reason.
    pub fn note_reported(&mut self, now: Time) {
        self.voice.note_reported(now);
        let levels = self.levels(now);
        self.said = std::array::from_fn(|index| levels[index].or(self.said[index]));
    }

    /// What to write to the disk, if that has changed in a way that matters since the last call.
    pub fn take_unsaved(&mut self, now: Time) -> Option<Saved> {
        // The time on the version and the ages of crashes are saved now and then, for as long as they matter.
        let since_start = (now - self.started_at).as_secs() as u32;
        let span_s = self.memory().as_secs() as u32;
        let is_ageing = self.ran_s(self.saved_at) < self.role.soak_s && self.loaded_at.is_some()
            || !self.saved.crashes_ago_s.is_empty();
        // Early in a start they are saved whenever the uptime has grown by half, or short runs would add up to too little.
        let usual = seconds((self.role.soak_s / 10).max(self.slot_s()).into());
        let gap_after = |save: Time| ((save - self.started_at) / 2).clamp(seconds(1), usual);
        let is_stale = is_ageing && now - self.saved_at >= gap_after(self.saved_at);
        if !std::mem::take(&mut self.has_changed) && !is_stale {
            return None;
        }
        self.saved_at = now;
        self.saved.crashes_ago_s.retain(|ago| ago.saturating_add(since_start) < span_s);
        // If this is the last save before a crash, the crash comes about halfway to the next.
        let until_crash_s = (now - self.started_at + gap_after(now) / 2).as_secs_f64().round() as u32;
        let crashes_ago_s = self.saved.crashes_ago_s.iter().map(|ago| ago + until_crash_s).collect();
        Some(Saved { ran_s: self.ran_s(now), crashes_ago_s, ..self.saved.clone() })
    }

    /// Whether the latest sample lacks a metric that the running release is judged by, and that the boat had before it.
    /// One that this start has never given may have gone with a new program or config, and is no fault of the model.
    fn has_lost_a_metric(&self, now: Time) -> bool {
        let Some(running) = self.role.staging_of(self.saved.version) else { return false };
        running.metrics.iter().any(|&(tag, _)| {
            self.samples.was_given(tag)
                && self.samples.since(tag, now).next().is_none()
                && self.baseline_for(running).is_some_and(|it| it.mean(tag).is_some())
        })
    }

    /// Whether the boat has only just started, and `health` has yet to succeed.
    fn is_booting(&self, now: Time) -> bool {
        !self.has_succeeded && now - self.started_at < seconds(BOOT_S.min(self.role.soak_s).into())
    }

    /// Whether the boat has had more than one fault lately.
    fn has_faults(&self, now: Time) -> bool {
        self.failures.iter().filter(|&&at| now - at < self.memory()).count() + self.saved.crashes_ago_s.len()
            > 1
    }

    /// The boat's time on the version that it is leaving.
    fn stint(&self, now: Time, version: u64) -> Stint {
        let has_passed = self.version_in_doubt(now).is_none();
        let means = if has_passed { self.samples.means(self.back(now, SLOTS as u32)) } else { Vec::new() };
        let soak_s = self.role.staging_of(Some(version)).map_or(0, |it| it.soak_s);
        Stint { version, ran_s: self.ran_s(now), soak_s, fell_at_s: self.saved.fell_at_s, means }
    }

    fn forget_troubles(&mut self) {
        self.saved.baselines.iter_mut().for_each(|baseline| baseline.crashes = 0);
        self.saved.fell_at_s = None;
        self.saved.crashes_ago_s.clear();
        self.failures.clear();
    }

    fn begin_soak(&mut self) {
        self.saved.ran_s = 0;
        self.saved.fell_at_s = self.saved.fell_at_s.map(|_| 0);

        self.has_told_of_soak = false;
        self.has_changed = true;
        self.voice.note_switch();
    }

    /// From 0 to 1. Just after a load the short window has few samples, so a change must be larger to stand out as far
    /// from their noise. Otherwise one boat in fifteen would raise an alarm on its first sample of a good release.
    fn sureness(&self, now: Time) -> f64 {
        let covered = now - self.back(now, WINDOW_SLOTS[0]) + self.sample_every.unwrap_or_default() / 2;
        (covered.as_secs_f64() / f64::from(WINDOW_SLOTS[0] * self.slot_s())).min(1.0).sqrt()
    }

    /// The mean of each of the role's metrics over the short window.
    fn levels(&self, now: Time) -> [Option<f64>; MOST_METRICS] {
        let from = self.back(now, WINDOW_SLOTS[0]);
        std::array::from_fn(|index| self.samples.mean(self.role.metrics.get(index)?.0, from))
    }

    /// The faults of each slot before `end`. Later ones count in the newest slot.
    fn fault_counts(&self, end: Time, slot_s: u32) -> [u32; SLOTS] {
        let crashes =
            self.saved.crashes_ago_s.iter().map(|&ago| (end + seconds(ago.into())) - self.started_at);
        let mut counts = [0; SLOTS];
        for age in crashes.chain(self.failures.iter().map(|&at| end - at)) {
            if let Some(count) = counts.get_mut(slot_of(age, slot_s)) {
                *count = MOST_FAULTS_A_SLOT.min(*count + 1);
            }
        }
        counts
    }

    /// Whether the boat runs the newest version that is staged for it, or is still soaking an earlier one. Until then
    /// its scores accuse no release, and alarms about their noise would take the air from the download.
    fn is_on_trial(&self, now: Time) -> bool {
        let is_soaking = self.ran_s(now) <= self.role.soak_s;
        let mut staged = self.role.stagings.iter().take(if is_soaking { usize::MAX } else { 1 });
        staged.any(|it| Some(it.version) == self.saved.version)
    }

    fn bad_news(&self, now: Time) -> Urgency {
        let is_soaking = !self.role.stagings.is_empty() && self.ran_s(now) <= self.role.soak_s;
        if is_soaking { Urgency::Alarm } else { Urgency::News }
    }

    fn ran_s(&self, now: Time) -> u32 {
        self.saved.ran_s.saturating_add(self.loaded_at.map_or(0, |at| (now - at).as_secs() as u32))
    }

    /// The time just after the last load, whose scores are left out.
    fn settling(&self) -> Range<Time> {
        let loaded_at = self.loaded_at.unwrap_or(self.started_at);
        loaded_at..loaded_at + self.role.settle
    }

    fn settled_at(&self) -> Time {
        self.settling().end
    }

    /// The start of the newest few slots, or when the version settled if that is later.
    fn back(&self, now: Time, slots: u32) -> Time {
        let span_us = u64::from(slots * self.slot_s()) * 1_000_000;
        Time((now.0 + 1).saturating_sub(span_us)).max(self.settled_at())
    }

    /// How long samples and faults are kept: for the slots of any stage that may come, and the slot that is running.
    fn memory(&self) -> Duration {
        seconds((SLOTS as u64 + 1) * u64::from(self.slot_s().max(LONGEST_SLOT_S)))
    }

    /// When the slot that holds this moment ends. Only then does a report show it.
    fn slot_end(&self, time: Time) -> Time {
        self.clock.next_beat(Time(time.0.saturating_sub(1)), self.reported_slot_s(time), 0)
    }

    /// The length of a report's slots. A short soak has short ones, and reports that arrive a minute apart would share
    /// none. So they double for as long as the stage lasts, and a report reaches back to when it could first have passed.
    fn reported_slot_s(&self, now: Time) -> u32 {
        let late_s = self.clock.at(now).since(self.role.signed_at).saturating_sub(self.role.soak_s);
        let mut slot_s = self.slot_s();
        while SLOTS as u32 * slot_s < late_s && 2 * slot_s <= LONGEST_SLOT_S {
            slot_s *= 2;
        }
        slot_s
    }

    /// The shortest slot, which is long enough to hold a sample.
    fn slot_s(&self) -> u32 {
        let period = self.sample_every.map_or(0, |every| every.as_secs().min(u8::MAX.into()) as u32);
        self.role.slot_s.max(period)
    }
}
