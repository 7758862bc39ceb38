//! A boat's side of a rollout: it samples the detector's health, and decides when shore needs to hear from it.
//!
//! A thousand reports pass through one strait, so a boat speaks when something has changed and seldom
//! otherwise. A report is written only at the moment that it can leave, so none grows stale at its source.

mod cusum;
mod flood_timer;
mod progress;
mod state;
mod trial;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use driftnet_base::{BoatId, Time, UNREACHABLE, backoff, seconds};
use driftnet_release::{
    Diagnosis, Health, Release, ReleaseId, Report, Secret, Stage, State, Version, Waiting, role,
};
use driftnet_store::{Checkpoint, Job, version_folder};

pub use self::cusum::Cusum;
pub(crate) use self::state::state;
use self::{flood_timer::FloodTimer, progress::Download};
use crate::{
    install::Activator,
    ledger::Ledger,
    link::Link,
    output::{DetectorCall, Hook, Output, Outputs},
    routing::Router,
    wire::{Envelope, FloodedReport, Priority},
};

/// Four times the usual window. A thief can stage thousands of versions before a boat has forgotten any.
const MOST_TRIALS: usize = 256;

/// A change is reported after a random wait between these, since it often comes to the whole fleet at once.
/// The least leaves the air to a rollback.
const SOONEST: Duration = seconds(5);
const LATEST: Duration = seconds(20);
/// A report may be lost with a relay, so one that a verdict rests on is repeated, at intervals that double.
/// In a small stage they do not, so that the operator sees the canaries' scores.
const FIRST_REPEAT: Duration = seconds(60);
/// The time between reports when there is no news. A round of 1,000 reports holds the air near shore for about two
/// seconds.
pub const HEARTBEAT: Duration = seconds(600);
/// A score is reported for this long after its last sample, or for three periods if they are longer.
const SCORE_LIFE: Duration = seconds(30);
/// A change in the diagnosis alone brings a report forward at most this often, since a command may fail by turns.
const DIAGNOSE_EVERY: Duration = seconds(300);
/// So many short starts in a row make a boat hurry to tell of the next. Fewer may be a flicker of power.
const HURRIED_AFTER: u32 = 16;
/// The boats of a stage this small may report while a release is moving.
pub const MOST_CANARIES: usize = 64;
/// Neighbours named in a report. They are drawn from this many of the nearest to shore.
const NAMED: usize = 3;
const NAMED_AMONG: usize = 12;

pub(crate) struct Reporter {
    key: Secret<role::Boat>,
    licence: Bytes,
    cusum: Cusum,
    /// Those that are on the disk, or on their way there.
    checkpoints: BTreeMap<ReleaseId, Checkpoint>,
    /// One at a time, or on a slow disk they would pile up in front of a rollback.
    is_saving_checkpoint: bool,
    /// `None` if the detector has no `health` command.
    sample_every: Option<Duration>,
    sample_at: Time,
    /// The version that the `health` command is now being asked about.
    sampling: Option<Version>,
    /// The moment up to which samples have stood for the version that runs.
    covered_until: Time,
    /// The version that the last score was of, and when that score stops being current.
    scored: Option<(Version, Time)>,
    /// Whether `health` has ended since the start, with a score or without.
    has_sampled: bool,
    boot: u16,
    booted_at: Time,
    serial: u32,
    /// This start and the short ones just before it, all on this version. Zero once this one is not short.
    starts: u32,
    started_on: Option<Version>,
    /// Whether a report that shore can use has named the version that runs.
    has_named_version: bool,
    /// Whether a report that shore can use has been written since the start, other than an early one.
    has_reported: bool,
    /// Whether shore has been told of this start, by any report or by a start notice, or need not be.
    has_told_of_start: bool,
    news: Option<News>,
    /// The next report, and the wait for the one after.
    due: (Time, Priority),
    repeat: Duration,
    flood_timer: FloodTimer,
    pub diagnosis: Diagnosis,
    /// The last report's diagnosis without its line of text, and when a change in it may next bring a report forward.
    diagnosed: (Diagnosis, Time),
    download: Download,
}

/// Shore is told whenever any of this changes.
#[derive(Clone, Copy, PartialEq)]
struct News {
    state: State,
    unhealthy: bool,
    /// A report may leave before the first sample of a version, and a score may lapse.
    scored: bool,
    soaked: bool,
    /// While shore asks whether its score is low still, every few seconds of samples are news.
    low_until: Option<u32>,
    /// The router's prompts, and the rises of its baselines.
    counts: [u32; 2],
}

impl Reporter {
    pub fn new(
        now: Time,
        boot: u16,
        key: Secret<role::Boat>,
        licence: Bytes,
        sample_every: Option<Duration>,
        checkpoints: BTreeMap<ReleaseId, Checkpoint>,
    ) -> Self {
        Self {
            key,
            licence,
            cusum: Cusum::default(),
            checkpoints,
            is_saving_checkpoint: false,
            sample_every,
            sample_at: now,
            sampling: None,
            covered_until: now,
            scored: None,
            has_sampled: false,
            boot,
            booted_at: now,
            serial: 0,
            starts: 0,
            started_on: None,
            has_named_version: false,
            has_reported: false,
            has_told_of_start: false,
            news: None,
            due: (Time::NEVER, Priority::Whenever),
            repeat: HEARTBEAT,
            flood_timer: FloodTimer::default(),
            diagnosis: Diagnosis::default(),
            diagnosed: (Diagnosis::default(), now),
            download: Download::default(),
        }
    }

    /// Shore may never hear of this start, so the next must tell of it.
    pub fn count_start(&mut self, out: &mut Outputs, before: u32, last_ran: Option<Version>) {
        (self.starts, self.started_on) = (before.saturating_add(1), last_ran);
        out.job(Job::SaveStarts(self.starts));
    }

    /// A start forgets the score that the next version is to be held against, so that version waits for one.
    pub fn awaits_first_sample(&self, activator: &Activator) -> bool {
        self.sample_every.is_some() && !self.has_sampled && activator.running().is_some()
    }

    /// Runs the `health` command if it is due, and the detector is settled on a version.
    pub fn sample(&mut self, now: Time, out: &mut Outputs, ledger: &Ledger, activator: &Activator) {
        self.follow_trials(out, ledger, activator);
        let Some(release) = activator.running() else { return };
        let has_lasted = self.has_named_version || Some(release.version) != self.started_on;
        if has_lasted && std::mem::take(&mut self.starts) > 0 {
            out.job(Job::SaveStarts(0));
        }
        if self.cusum.set_running(release.version) {
            self.covered_until = now;
        }
        if let Some(period) = self.sample_every
            && now >= self.sample_at
            && self.sampling.is_none()
            && !activator.is_changing()
        {
            // Keeps to the period on average, but never makes up for a pause.
            self.sample_at = (self.sample_at + period).max(now + period / 2);
            self.sampling = Some(release.version);
            let call = DetectorCall {
                hook: Hook::Health,
                version: release.version,
                folder: version_folder(release),
            };
            out.push(Output::Sample(call));
        }
    }

    /// Tells the test which versions are staged, and saves what a restart must not cost it.
    fn follow_trials(&mut self, out: &mut Outputs, ledger: &Ledger, activator: &Activator) {
        let running = activator.running().map(|release| release.version);
        let staged = followed(ledger, running);
        let live: Vec<_> = ledger.live().map(|release| Reverse(release.version)).collect();
        let is_live = |version| live.binary_search(&Reverse(version)).is_ok();
        self.cusum.keep_to(is_live, |version| staged.iter().any(|(release, _)| release.version == version));
        for (place, &(release, stage)) in staged.iter().enumerate() {
            if place > 0 && running.is_none_or(|running| release.version < running) {
                continue;
            }
            let saved = self.checkpoints.get(&release.id()).copied();
            self.cusum.set_trial(
                release.version,
                stage.watch,
                saved.filter(|it| it.measured_on.is_none_or(is_live)),
            );
            if let Some(checkpoint) = self.cusum.checkpoint(release.version).filter(|&it| Some(it) != saved)
                && !activator.is_verifying()
                && !self.is_saving_checkpoint
            {
                self.is_saving_checkpoint = true;
                let live: BTreeSet<_> = ledger.live().map(Release::id).collect();
                self.checkpoints.retain(|id, _| live.contains(id));
                self.checkpoints.insert(release.id(), checkpoint);
                out.job(Job::SaveCheckpoint(release.clone(), checkpoint));
            }
        }
    }

    pub fn handle_checkpoint_saved(&mut self) {
        self.is_saving_checkpoint = false;
    }

    /// Returns the version that `health` was asked about.
    pub fn end_sample(&mut self) -> Option<Version> {
        self.has_sampled = true;
        self.sampling.take()
    }

    /// A sample that a change of version overtook says nothing about either.
    pub fn handle_sample(&mut self, now: Time, activator: &Activator, score: Option<f64>) {
        let running = activator.running().filter(|_| !activator.is_changing());
        if let (Some(asked), Some(period)) = (self.end_sample(), self.sample_every)
            && running.is_some_and(|running| running.version == asked)
        {
            // The first may come just after the switch, and a soak must not end early.
            let covers = period.min(now - self.covered_until);
            self.covered_until += covers;
            let score = score.filter(|score| (0.0..=1.0).contains(score));
            self.cusum.sample(score, covers);
            self.scored = score.map(|_| (asked, now + SCORE_LIFE.max(period * 3))).or(self.scored);
        }
    }

    /// `is_early` says that it last ran the version on trial, and still waits to load it.
    pub fn report(
        &mut self,
        link: &mut Link,
        ledger: &Ledger,
        state: State,
        router: &mut Router,
        is_early: bool,
    ) {
        let stage = ledger.on_trial().map(|(_, stage)| stage).filter(|stage| stage.includes(link.id));
        let cohort = stage.and_then(|stage| stage.boats.as_ref());
        let canary = cohort.is_some_and(|boats| boats.len() <= MOST_CANARIES);
        let polled = router.flood.list().is_some_and(|list| list.polled.contains(&link.id));
        let health = self.health(link.now, &state);
        let news = News::new(state, &health, stage, polled, [router.prompts(), self.cusum.rises()]);
        // The version on trial may be what restarted the boat, and may do so again before a routine report leaves.
        let is_on_trial = is_early || stage.is_some_and(|stage| state.running == Some(stage.version));
        let restarted = !self.has_reported && is_on_trial;
        let priority = match () {
            _ if news.unhealthy => Priority::Alarm,
            _ if canary || polled || restarted => Priority::Urgent,
            _ => Priority::Soon,
        };
        // Shore awaits a staged boat from the start, but has no use for it until it has soaked, is unhealthy or is polled.
        let unheard = router.flood.list().filter(|list| {
            let early =
                stage.is_some() && !news.soaked && news.unhealthy == list.unhealthy.contains(link.id.0);
            list.misses(link.id, news.unhealthy) && (polled || !early)
        });
        let missed = self.flood_timer.notice(link.now, unheard.map(|list| list.stamp));
        if self.news.replace(news) != Some(news) || missed {
            let (soonest, latest) = match priority {
                Priority::Alarm | Priority::Urgent => (Duration::ZERO, Duration::ZERO),
                _ => (SOONEST, LATEST),
            };
            self.due = (self.due.0.min(link.between(soonest, latest)), priority);
            let on_trial = cohort.is_some() && state.waiting != Some(Waiting::Downloading);
            let stopped = matches!(state.waiting, Some(Waiting::Stopped | Waiting::StopFailed));
            self.repeat = if news.unhealthy || on_trial || stopped { FIRST_REPEAT } else { HEARTBEAT };
        }
        let gist = self.diagnosis.clone().without_line();
        // A verdict may wait on hundreds of alarms at once. So a diagnosis adds none, and its line waits for a repeat.
        let in_a_crowd = news.unhealthy && !canary;
        let is_news = gist != self.diagnosed.0 && link.now >= self.diagnosed.1 && !in_a_crowd;
        if is_news && self.due.0 > link.now + LATEST {
            self.due = (link.between(SOONEST, LATEST), self.due.1.min(Priority::Soon));
            self.diagnosed.1 = link.now + DIAGNOSE_EVERY;
        }
        if self.download.follow(link, &state) {
            self.due = (link.now, priority.min(Priority::Urgent));
        }
        if link.now >= self.due.0 && router.relay.has_way(link, self.due.1) {
            let is_brief = in_a_crowd && self.repeat == FIRST_REPEAT;
            let diagnosis = if is_brief { gist.clone() } else { self.diagnosis.clone() };
            self.diagnosed.0 = gist.clone();
            let report = self.write(link, ledger, state, diagnosis, router);
            router.relay.post(link, Envelope { priority: self.due.1, report });
            let priority = if self.repeat < HEARTBEAT { priority } else { Priority::Whenever };
            self.due = (link.between(self.repeat * 2 / 3, self.repeat * 4 / 3), priority);
            self.repeat = backoff(self.repeat, (!canary).into(), HEARTBEAT);
        }
        if self.flood_timer.runs_out(link, priority, &state) {
            let report = self.write(link, ledger, state, gist, router);
            let flooded = FloodedReport { licence: self.licence.clone(), report };
            router.flood.handle_report(link, ledger, &flooded);
        }
        // An answer stands in for no other report, since a shore that has the rollout key would ignore it.
        if let Some(stamp) = router.questions.take_owed(link.now) {
            let answer = Report { stamp, ..self.draft(link, state, self.diagnosis.clone(), router) };
            let report = answer.sign(&self.key, ledger.trust());
            router.relay.post(link, Envelope { priority: Priority::Soon, report });
        }
        self.has_reported &= !is_early;
    }

    /// Its last few starts were short, so this one may end before the usual hellos have shown it a way to shore.
    pub fn is_in_a_hurry(&self) -> bool {
        self.starts > HURRIED_AFTER && !self.has_told_of_start
    }

    pub fn owes_start_notice(&self, link: &Link, router: &Router) -> bool {
        !self.has_told_of_start
            && router.flood.list().is_some()
            && router.relay.has_way(link, Priority::Urgent)
    }

    /// Sends a start notice, since the boat may restart again before its first report leaves.
    pub fn tell_of_start(&mut self, link: &mut Link, ledger: &Ledger, state: State, router: &mut Router) {
        self.has_told_of_start = true;
        // A new fleet is spared a round of them. If this start is short, the next tells of it.
        let is_of_use = state.newest > Version::FACTORY || self.starts > 1;
        let Some(list) = router.flood.list().filter(|_| is_of_use) else { return };
        let notice = Report {
            boot: self.boot,
            stamp: list.stamp,
            ..Report::start_notice(link.id, state, self.starts)
        };
        let report = notice.sign(&self.key, ledger.trust());
        router.relay.post(link, Envelope { priority: Priority::Urgent, report });
    }

    /// With no score unless the version that runs has had one lately.
    fn health(&self, now: Time, state: &State) -> Health {
        let current = self.scored.is_some_and(|(of, until)| state.running == Some(of) && now < until);
        let health = self.cusum.health();
        Health { score: health.score.filter(|_| current), ..health }
    }

    fn write(
        &mut self,
        link: &mut Link,
        ledger: &Ledger,
        state: State,
        diagnosis: Diagnosis,
        router: &Router,
    ) -> Bytes {
        self.has_reported |= router.flood.list().is_some();
        self.has_told_of_start |= self.has_reported;
        self.has_named_version |= self.has_reported && state.running.is_some();
        self.draft(link, state, diagnosis, router).sign(&self.key, ledger.trust())
    }

    fn draft(&mut self, link: &mut Link, state: State, diagnosis: Diagnosis, router: &Router) -> Report {
        self.serial = (self.serial + 1).max((link.now - self.booted_at).as_secs() as u32);
        Report {
            boat: link.id,
            boot: self.boot,
            serial: self.serial,
            state,
            download_ms: self.download.took_ms(),
            health: self.health(link.now, &state),
            hops: link.neighbours.hops(),
            position: link.position(),
            neighbours: named_neighbours(link),
            stamp: router.flood.list().map(|list| list.stamp).unwrap_or_default(),
            diagnosis,
        }
    }
}

/// A few neighbours, for shore's map. The first is the nearest to shore with the lowest number, which the boats around
/// will mostly name too.
fn named_neighbours(link: &mut Link) -> Vec<BoatId> {
    let mut nearest: Vec<_> = link.neighbours.iter().map(|(boat, it)| (it.hops, boat)).collect();
    nearest.retain(|&(hops, _)| hops < UNREACHABLE);
    nearest.sort_unstable();
    nearest.truncate(NAMED_AMONG);
    if let [_, others @ ..] = &mut nearest[..] {
        link.rng.shuffle(others);
    }
    nearest.iter().take(NAMED).map(|&(_, boat)| boat).collect()
}

impl News {
    fn new(state: State, health: &Health, stage: Option<&Stage>, polled: bool, counts: [u32; 2]) -> Self {
        // A download is news by the quarter.
        Self {
            state: State { held_percent: state.held_percent / 25, ..state },
            unhealthy: health.is_unhealthy(&state),
            scored: health.score.is_some(),
            soaked: stage.is_some_and(|stage| stage.is_soaked(&state, health)),
            low_until: health.fell_at_s.filter(|_| polled).map(|_| health.watched_s / 5),
            counts,
        }
    }
}

/// The newest staged versions, and the one that runs. Of two releases with one number, only the first is followed.
fn followed(ledger: &Ledger, running: Option<Version>) -> Vec<(&Release, &Stage)> {
    let mut staged: Vec<_> = ledger.staged().collect();
    staged.dedup_by_key(|(release, _)| release.version);
    let older = staged.split_off(staged.len().min(MOST_TRIALS));
    staged.extend(older.into_iter().find(|(release, _)| Some(release.version) == running));
    staged
}
