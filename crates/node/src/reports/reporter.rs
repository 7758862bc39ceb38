//! Decides when shore needs to hear from this boat, and writes its reports.
//!
//! A thousand reports pass through one strait, so a boat speaks when something has changed and seldom
//! otherwise. A report is written only at the moment that it can leave, so none grows stale at its source.

use std::time::Duration;

use bytes::Bytes;
use driftnet_base::{BoatId, Rng, Time, UNREACHABLE, backoff};
use driftnet_release::{
    Diagnosis, Health, LastWords, Obedience, RadioReach, Report, Secret, Stage, Stamp, State, SteppedBack,
    Version, Waiting, role,
    verdict::{Clock, Logbook, Radio, Urgency},
};
use driftnet_store::Job;

use super::{
    Monitor,
    flood_timer::FloodTimer,
    progress::DownloadProgress,
    relayed::{Heir, Relayed},
    rota,
    timers::{DIAGNOSIS_INTERVAL, FIRST_LIST_TIMEOUT, FIRST_REPEAT, FIRST_REQUEST_REPEAT, HEARTBEAT},
};
use crate::{
    air::{Class, Interface, Interfaces},
    context::Context,
    ledger::{Ledger, Ledgers},
    output::Outputs,
    routing::{Router, is_busy},
    wire::{Envelope, FloodedReport, Priority},
};

/// So many short starts in a row make a boat hurry to find its way to shore. Fewer may be a flicker of power.
const SHORT_STARTS_TO_HURRY: u32 = 16;
/// The boats of a stage are canaries if they are at most this many, or at most this share of the fleet. Canaries may
/// report while a release is moving.
const MAX_CANARIES: usize = 64;
const MAX_CANARY_PERCENT: f64 = 5.0;
/// Neighbours named in a report. They are drawn from this many of the nearest to shore.
const NAMED: usize = 3;
const NAMED_AMONG: usize = 12;

pub(crate) struct Reporter {
    key: Secret<role::Boat>,
    licence: Bytes,
    boot: u16,
    booted_at: Time,
    serial: u32,
    starts: Starts,
    /// The list from which the logbook last took shore's time.
    clock_from: Stamp,
    news: Option<News>,
    /// The time and priority of the next report, and the wait for the one after.
    due_at: Time,
    due_priority: Priority,
    repeat: Duration,
    /// The logbook's reason for that report, if it has one.
    planned_for: Option<Urgency>,
    last_sent_at: Time,
    last_size: usize,
    flood_timer: FloodTimer,
    /// Shore's lists show a boat as unhealthy if it is so on any track.
    pub is_unhealthy_on_another_track: bool,
    /// Rises whenever shore's lists show that the confirmation of a hold has not arrived.
    pub prompts: u32,
    pub diagnosis: Diagnosis,
    /// The last report's diagnosis without its line of text, and when a change in it may next bring a report forward.
    reported_diagnosis: Diagnosis,
    next_diagnosis_at: Time,
    progress: DownloadProgress,
    relayed: Relayed,
}

/// What a boat must know of its restarts, so that shore hears of them however short they are.
#[derive(Default)]
struct Starts {
    /// This start and the short ones just before it, all on one version. Zero once this one is not short.
    count: u32,
    began_on: Option<Version>,
    /// Whether a report that shore can use has been written since the start, and one that names a running version.
    has_reported: bool,
    has_named_version: bool,
}

/// Shore is told whenever any of this changes. The logbook has news of its own.
#[derive(Clone, Copy, PartialEq)]
struct News {
    state: State,
    unhealthy: bool,
    /// A report may leave before the first sample of a version, and a score may lapse.
    scored: bool,
    /// A hold matters to shore only while the boat has a version to move to.
    held: bool,
    /// While the boat waits for a safe moment: whether its command keeps failing.
    moment: Option<bool>,
    shore_hold: Option<u32>,
    air_order: Obedience,
    stepped_back: Option<SteppedBack>,
    prompts: u32,
}

/// What a report would say if it were written now, but for its measurements.
struct Draft<'a> {
    radios: Vec<RadioReach>,
    state: State,
    health: Health,
    logbook: &'a mut Logbook,
    ledger: &'a Ledger,
}

impl Reporter {
    pub fn new(now: Time, boot: u16, key: Secret<role::Boat>, licence: Bytes) -> Self {
        Self {
            key,
            licence,
            boot,
            booted_at: now,
            serial: 0,
            starts: Starts::default(),
            clock_from: Stamp::default(),
            news: None,
            due_at: Time::NEVER,
            due_priority: Priority::Whenever,
            repeat: HEARTBEAT,
            planned_for: None,
            last_sent_at: Time(0),
            last_size: 0,
            flood_timer: FloodTimer::default(),
            is_unhealthy_on_another_track: false,
            prompts: 0,
            diagnosis: Diagnosis::default(),
            reported_diagnosis: Diagnosis::default(),
            next_diagnosis_at: now,
            progress: DownloadProgress::default(),
            relayed: Relayed::default(),
        }
    }

    /// `before` is the number of short starts that came just before this one.
    pub fn count_start(&mut self, out: &mut Outputs, before: u32, last_ran: Option<Version>) {
        self.starts = Starts { count: before.saturating_add(1), began_on: last_ran, ..Starts::default() };
        out.job(Job::SaveStarts(out.track, self.starts.count));
    }

    /// A start is not short once shore has been told what it runs, or it has switched.
    pub fn note_running(&mut self, out: &mut Outputs, version: Version) {
        let has_lasted = self.starts.has_named_version || Some(version) != self.starts.began_on;
        if has_lasted && std::mem::take(&mut self.starts.count) > 0 {
            out.job(Job::SaveStarts(out.track, 0));
        }
    }

    /// Whether the last start was short, so that this one should report without waiting for its first load.
    pub fn is_restarting(&self) -> bool {
        self.starts.count > 1
    }

    /// Whether the last few starts were short, so that this one may end before the usual hellos have shown a way to
    /// shore.
    pub fn is_in_a_hurry(&self) -> bool {
        self.starts.count > SHORT_STARTS_TO_HURRY && !self.starts.has_reported
    }

    pub fn is_unhealthy(&self) -> bool {
        self.news.is_some_and(|news| news.unhealthy)
    }

    /// Whether a report that shore can use could leave now.
    pub fn has_way(cx: &Context, interface: &Interface, router: &Router) -> bool {
        router.flood.list().is_some() && router.relay.has_way(cx, interface, Priority::Urgent)
    }

    /// Sends whatever is due: a report by way of the relays, a flooded one, or the answer to a question.
    pub fn report(
        &mut self,
        cx: &mut Context,
        interfaces: &mut Interfaces,
        (ledgers, ledger): (&Ledgers, &Ledger),
        router: &mut Router,
        monitor: &mut Monitor,
        (state, health): (State, Health),
    ) {
        let interface = interfaces.homeward();
        let mut draft =
            Draft { radios: interfaces.reach(), state, health, logbook: &mut monitor.logbook, ledger };
        if let Some(list) = router.flood.list().filter(|list| list.stamp != self.clock_from) {
            self.clock_from = list.stamp;
            draft.logbook.set_clock(cx.now, Clock(list.clock));
        }
        let stage = ledger.on_trial_for(cx.id).map(|(_, stage)| stage).filter(|stage| stage.includes(cx.id));
        let is_canary = stage.is_some_and(is_of_canaries);
        let is_unhealthy = draft.health.is_unhealthy(&state);
        // A verdict may wait on hundreds of alarms at once. So a diagnosis then causes no report of its own, and its
        // line of text waits for the alarm's first repeat.
        let in_a_crowd = is_unhealthy && !is_canary;
        let priority = self.priority(cx, router, &draft, stage);
        self.plan_news(cx, router, &draft, stage, priority);
        self.plan_measurements(cx, interface, router, &draft);
        if !in_a_crowd {
            self.plan_diagnosis(cx, router);
        }
        if self.progress.follow(cx, interface, &state) {
            self.due_at = cx.now;
            self.due_priority = priority.min(Priority::Urgent);
        }
        if self.is_time_to_send(cx, interface, router) {
            let has_line = !(in_a_crowd && self.repeat == FIRST_REPEAT);
            self.send(cx, interface, router, &mut draft, has_line);
            self.due_at = cx.between(self.repeat * 2 / 3, self.repeat * 4 / 3);
            self.due_priority = if self.repeat < HEARTBEAT { priority } else { Priority::Whenever };
            // A relay that restarts loses the reports that it holds, and a boat on trial cannot wait for long.
            let is_on_trial = state.waiting == Some(Waiting::Shore) && state.running.is_none();
            self.repeat = backoff(self.repeat, (!is_canary && !is_on_trial).into(), HEARTBEAT);
        }
        if self.flood_timer.runs_out(cx, interface, priority, &state, router.flood.last_page) {
            let report = self.write(cx, interface, router, &draft, false);
            let flooded = FloodedReport { licence: self.licence.clone(), report };
            router.flood.handle_report(cx, interfaces, ledgers, &flooded);
        }
        // An answer stands in for no other report, since a shore that has the rollout key would ignore it.
        if let Some(stamp) = router.questions.take_owed(cx.now) {
            let interface = interfaces.homeward();
            let report = self.sign(cx, interface, &draft, stamp, true);
            router.relay.post(cx, interface, Envelope { priority: Priority::Soon, report });
        }
    }

    /// Takes the place of [`Self::report`] on a track that the boat has never run.
    pub fn report_as_relay(
        &mut self,
        cx: &Context,
        interface: &Interface,
        ledger: &Ledger,
        router: &mut Router,
        heir: Option<Heir>,
    ) {
        if let Some(stamp) = self.relayed.take_turn(cx, interface, ledger, router, heir) {
            let mut bare = Report::new(cx.id, State::of_a_relay(ledger.newest_live().version));
            bare.health.last_ran = heir.map(|it| it.may_have);
            bare.state.waiting = heir.filter(|it| it.has_stop_failed).map(|_| Waiting::StopFailed);
            let report = Report {
                track: ledger.track(),
                boot: self.boot,
                serial: self.next_serial(cx.now),
                stamp,
                ..bare
            };
            let report = report.sign(&self.key, ledger.trust());
            let priority = heir.map_or(Priority::Whenever, |_| Priority::Soon);
            router.relay.post(cx, interface, Envelope { priority, report });
        }
    }

    /// Whether the next report is due and can leave. A routine report that cannot is put off to the boat's next turn.
    fn is_time_to_send(&mut self, cx: &Context, interface: &Interface, router: &Router) -> bool {
        if cx.now < self.due_at {
            return false;
        }
        // Shore cannot count a report that names none of its lists. But a shore without the rollout key signs none.
        let awaits_a_list = router.flood.list().is_none() && cx.now - self.booted_at < FIRST_LIST_TIMEOUT;
        let can_leave = !awaits_a_list && router.relay.has_way(cx, interface, self.due_priority);
        if !can_leave && self.due_priority > Priority::Urgent {
            self.due_at = rota::turn_to_retry(cx, interface, router);
        }
        can_leave
    }

    /// Sends a report by way of the relays.
    fn send(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        router: &mut Router,
        draft: &mut Draft,
        has_line: bool,
    ) {
        let report = self.write(cx, interface, router, draft, has_line);
        self.last_sent_at = cx.now;
        self.last_size = report.len();
        self.planned_for = None;
        let words = draft.logbook.last_words().to_vec();
        if let Some(list) = router.flood.list().filter(|_| !words.is_empty()) {
            let words = LastWords { track: draft.ledger.track(), witness: cx.id, stamp: list.stamp, words };
            let report = words.sign(&self.key, draft.ledger.trust());
            router.relay.post(cx, interface, Envelope { priority: self.due_priority, report });
        }
        router.relay.post(cx, interface, Envelope { priority: self.due_priority, report });
        draft.logbook.note_reported(cx.now);
        self.reported_diagnosis = self.diagnosis.clone().without_line();
    }

    /// The priority of news from this boat. `stage` is the one on trial, if it includes the boat.
    fn priority(&self, cx: &Context, router: &Router, draft: &Draft, stage: Option<&Stage>) -> Priority {
        // The version on trial may be what restarted the boat, and may do so again before a routine report leaves.
        let ran = draft.state.running.or(draft.health.last_ran);
        let may_restart = self.is_restarting() || stage.is_some_and(|stage| ran == Some(stage.version));
        match () {
            () if draft.health.is_unhealthy(&draft.state) => Priority::Alarm,
            () if stage.is_some_and(is_of_canaries) || is_polled(cx, router) => Priority::Urgent,
            () if draft.state.waiting == Some(Waiting::Shore) => Priority::Urgent,
            () if may_restart && !self.starts.has_named_version => Priority::Urgent,
            () => Priority::Soon,
        }
    }

    /// Brings the next report forward if the boat has news, or shore's list shows that its last report is missing.
    fn plan_news(
        &mut self,
        cx: &Context,
        router: &Router,
        Draft { state, health, logbook, .. }: &Draft,
        stage: Option<&Stage>,
        priority: Priority,
    ) {
        let news = News::new(*state, health, router.prompts() + self.prompts);
        // A whole stage can be awaited at once. So until a staged boat has soaked, it floods only what shore cannot do
        // without: an alarm, the end of one, or the answer to a poll once it has the release.
        let is_early = |stage: &Stage| {
            state.running != Some(stage.version) || logbook.measurements(cx.now).ran_s < stage.plan.soak_s
        };
        let is_downloading = stage.is_some() && state.waiting == Some(Waiting::Downloading);
        let is_unhealthy = news.unhealthy || self.is_unhealthy_on_another_track;
        let missed_by = router.flood.list().filter(|list| {
            let is_needed = is_unhealthy != list.unhealthy.contains(cx.id.0)
                || list.polled.contains(&cx.id) && !is_downloading;
            is_needed || list.misses(cx.id, is_unhealthy) && !stage.is_some_and(is_early)
        });
        let is_missed = self.flood_timer.notice(cx.now, missed_by);
        if self.news.replace(news) != Some(news) || is_missed {
            self.due_priority = priority;
            self.bring_forward(cx, router, priority);
            let is_in_cohort = stage.is_some_and(|stage| stage.boats.is_some());
            let on_trial = is_in_cohort && state.waiting != Some(Waiting::Downloading);
            let stopped = matches!(state.waiting, Some(Waiting::Stopped | Waiting::StopFailed));
            self.repeat = match state.waiting {
                Some(Waiting::Shore) => FIRST_REQUEST_REPEAT,
                _ if news.unhealthy || on_trial || stopped => FIRST_REPEAT,
                _ => HEARTBEAT,
            };
        }
    }

    /// The logbook knows nothing of the radio. So on a slow or crowded one its reports are spaced out, to half of what the
    /// air has room for if every neighbour sends as many. A whole group's reports fall due together, and are spread too.
    fn plan_measurements(&mut self, cx: &mut Context, interface: &Interface, router: &Router, draft: &Draft) {
        let radio = Radio { is_asked: is_polled(cx, router), is_busy: is_busy(cx, interface) };
        let Some(urgency) = draft.logbook.report_due(cx.now, radio) else { return };
        // Neighbours get a release together, so a group whose members are downloading has nothing to compare yet.
        let is_early = draft.state.waiting == Some(Waiting::Downloading)
            && urgency == Urgency::Watched
            && !radio.is_asked;
        if is_early || self.planned_for.is_some_and(|planned| planned <= urgency) {
            return;
        }
        self.planned_for = Some(urgency);
        let period = interface.egress.period(cx.now, Class::Urgent, self.last_size);
        let (at, priority) = match urgency {
            Urgency::Alarm => (cx.between(Duration::ZERO, period), Priority::Alarm),
            Urgency::Watched => (cx.between(Duration::ZERO, period), Priority::Urgent),
            Urgency::News => (rota::turn_for_news(cx, router), Priority::Soon),
        };
        self.send_by(at.max(self.last_sent_at + 2 * period), priority);
    }

    fn plan_diagnosis(&mut self, cx: &Context, router: &Router) {
        let is_news = cx.now >= self.next_diagnosis_at
            && self.diagnosis.clone().without_line() != self.reported_diagnosis;
        if is_news && self.due_at > rota::turn_for_news(cx, router) {
            self.bring_forward(cx, router, Priority::Soon);
            self.next_diagnosis_at = cx.now + DIAGNOSIS_INTERVAL;
        }
    }

    fn bring_forward(&mut self, cx: &Context, router: &Router, priority: Priority) {
        let at = if priority <= Priority::Urgent { cx.now } else { rota::turn_for_news(cx, router) };
        self.send_by(at, priority);
    }

    fn send_by(&mut self, at: Time, priority: Priority) {
        self.due_at = self.due_at.min(at);
        self.due_priority = self.due_priority.min(priority);
    }

    /// A report that names shore's latest list.
    fn write(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        router: &Router,
        draft: &Draft,
        has_line: bool,
    ) -> Bytes {
        let stamp = router.flood.list().map(|list| list.stamp);
        self.starts.has_reported |= stamp.is_some();
        self.starts.has_named_version |= stamp.is_some() && draft.state.running.is_some();
        self.sign(cx, interface, draft, stamp.unwrap_or_default(), has_line)
    }

    fn next_serial(&mut self, now: Time) -> u32 {
        self.serial = (self.serial + 1).max((now - self.booted_at).as_secs() as u32);
        self.serial
    }

    fn sign(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        draft: &Draft,
        stamp: Stamp,
        has_line: bool,
    ) -> Bytes {
        let measurements = match draft.state.running.or(draft.health.last_ran) {
            Some(version) => draft.logbook.measurements_of(cx.now, version.0.into()),
            None => draft.logbook.measurements(cx.now),
        };
        let diagnosis = self.diagnosis.clone();
        let report = Report {
            track: draft.ledger.track(),
            boat: cx.id,
            boot: self.boot,
            serial: self.next_serial(cx.now),
            state: draft.state,
            download_ms: self.progress.took_ms(),
            health: Health { watched_s: measurements.ran_s, measurements, ..draft.health.clone() },
            hops: interface.neighbours.direct_hops(),
            position: cx.position(),
            neighbours: named_neighbours(cx, interface),
            radios: draft.radios.clone(),
            stamp,
            diagnosis: if has_line { diagnosis } else { diagnosis.without_line() },
        };
        report.sign(&self.key, draft.ledger.trust())
    }
}

impl News {
    fn new(state: State, health: &Health, prompts: u32) -> Self {
        Self {
            // A download is news by the quarter.
            state: State { held_percent: state.held_percent / 25, ..state },
            unhealthy: health.is_unhealthy(&state),
            scored: health.score.is_some(),
            held: health.is_held && state.waiting.is_some(),
            moment: health.may_switch.is_waiting().then(|| health.may_switch.is_failing()),
            shore_hold: health.shore_hold,
            air_order: health.air_order,
            stepped_back: health.stepped_back,
            prompts,
        }
    }
}

fn is_of_canaries(stage: &Stage) -> bool {
    stage
        .boats
        .as_ref()
        .is_some_and(|boats| boats.len() <= MAX_CANARIES || stage.percent <= MAX_CANARY_PERCENT)
}

fn is_polled(cx: &Context, router: &Router) -> bool {
    router.flood.list().is_some_and(|list| list.polled.contains(&cx.id))
}

/// A few neighbours, for shore's map. The first is one of the nearest to shore, which the boats around will mostly name
/// too, so shore compares them with one another. All boats rank their neighbours alike, but not by number: a fleet may
/// be launched in the order of its numbers, and each boat would then name another one at the edge of its range.
fn named_neighbours(cx: &mut Context, interface: &Interface) -> Vec<BoatId> {
    let mut nearest: Vec<_> = interface.neighbours.iter().map(|(boat, it)| (it.hops, boat)).collect();
    nearest.retain(|&(hops, _)| hops < UNREACHABLE);
    nearest.sort_unstable_by_key(|&(hops, boat)| (hops, Rng::with_seed(boat.0.into()).u64(..)));
    nearest.truncate(NAMED_AMONG);
    if let [_, others @ ..] = &mut nearest[..] {
        cx.rng.shuffle(others);
    }
    nearest.iter().take(NAMED).map(|&(_, boat)| boat).collect()
}
