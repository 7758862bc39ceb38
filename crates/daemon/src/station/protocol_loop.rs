//! The protocol loop. It feeds the node datagrams, inputs and time, and carries out its outputs in order.
//!
//! The loop never waits for anything but the next of those. A frame costs it one `ppoll` and two `recvfrom`s at most.

use std::{
    sync::mpsc::Sender,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use driftnet_history::Filing;
use driftnet_host::{
    history::Clerks,
    own_tracks::kind_of,
    replica::{bookmark, boot_clock},
    unix_s,
    unproven::Unproven,
    unsaved::Unsaved,
};
use driftnet_node::{DetectorCall, Event, HostClocks, Output, RadioNumber, Time, wire::MAX_DATAGRAM};
use driftnet_release::{Hash, TrackName, journal::BootId};
use driftnet_shore::{self as shore, AuditAction, Verdict};

use super::{
    boat_logs::BoatLogs,
    inbox::{Inbox, Input},
    journal_mark::MarkKeeper,
    log, log_tail,
    operator::Operator,
    radios::Radios,
    sharing::Sharer,
    signers::Signers,
    tracks::Tracks,
    upgrade::{self, Handover, Upgrader},
    watchdog::SystemdWatchdog,
    workers::Workers,
};

/// One turn of the loop reads at most this many datagrams from each radio, so that neither slow reviews nor a flood can
/// shut out the rest.
const DATAGRAMS_A_TURN: usize = 64;

pub struct ProtocolLoop {
    pub node: shore::Station,
    pub clock: Clock,
    pub radios: Radios,
    pub sharers: Vec<Sharer>,
    pub backhaul: Option<driftnet_backhaul::Backhaul>,
    pub workers: Workers,
    pub tracks: Tracks,
    pub upgrader: Upgrader,
    /// Only under the launcher.
    pub handover: Option<Handover>,
    /// Only on a boat.
    pub unsaved: Option<Unsaved>,
    pub unproven: Option<Unproven>,
    pub operator: Operator,
    pub boat_logs: BoatLogs,
    /// Only at shore.
    pub clerks: Option<Clerks>,
    /// Only on a boat.
    pub journal_mark: Option<MarkKeeper>,
    pub signers: Signers,
    /// What the second place held at the start has yet to come.
    pub awaits_second: bool,
    /// At shore, until it has [begun to note](driftnet_host::replica::last_second::Note::follow) which second place it uses.
    pub note_second: Option<Sender<()>>,
    /// Only at shore.
    pub bookmark: Option<bookmark::Keeper>,
}

impl ProtocolLoop {
    /// Returns when a signal has asked it to, and the node has nothing left that it must finish.
    pub fn run(mut self, inbox: &Inbox) -> Result<()> {
        let mut watchdog = SystemdWatchdog::ready();
        self.node.handle_host_clocks(self.clock.now(), self.clock.of_host());
        self.upgrader.tell_of_returns(&self.node, &mut self.tracks);
        self.carry_out();
        let mut question_at = Time::NEVER;
        while !self.node.may_end() {
            watchdog.feed();
            self.operator.share_tokens(&self.node);
            self.bookmark.iter_mut().for_each(|keeper| keeper.follow(&self.node));
            if let Some(begin) =
                self.note_second.take_if(|_| !self.awaits_second && self.node.has_saved_all())
            {
                begin.send(()).expect("its thread waits for this");
            }
            let due = self.sharers.iter().map(Sharer::deadline).fold(self.node.poll_timeout(), Time::min);
            let timeout = self.clock.until(due.min(question_at)).min(watchdog.time_left());
            let ready = inbox.sleep(self.radios.sockets(), timeout)?;
            self.node.set_wall_clock(self.clock.now(), unix_s());
            self.node.handle_time_of_day(self.clock.now(), unix_micros());
            self.node.handle_host_clocks(self.clock.now(), self.clock.of_host());
            RadioNumber::all()
                .filter(|it| ready.datagrams[it.index()])
                .for_each(|it| self.receive_waiting(it));
            for sharer in &mut self.sharers {
                sharer.follow(self.clock.now(), &mut self.node, &mut self.radios);
            }
            for input in if ready.inputs { inbox.collect()? } else { Vec::new() } {
                self.handle_input(input);
                self.carry_out();
            }
            let now = self.clock.now();
            if now >= self.node.poll_timeout() {
                self.node.handle_timeout(now);
                self.carry_out();
            }
            question_at = self.operator.answer_a_question(
                &mut self.node,
                &self.radios,
                &self.sharers,
                self.clock.now(),
            );
        }
        self.bookmark.into_iter().for_each(|keeper| keeper.finish(&self.node));
        self.tracks.finish();
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        let (now, node) = (self.clock.now(), &mut self.node);
        match input {
            Input::Backhaul(input) => node.handle_backhaul(now, input),
            Input::Counters(radio, counters) => self
                .sharers
                .iter_mut()
                .filter(|it| it.radio == radio)
                .for_each(|it| it.handle_file(now, node, counters)),
            Input::Done(done) => {
                self.tracks.note_done(node, &done);
                node.handle_done(now, done)
            }
            Input::Detector(exit) => {
                let is_excused = self.upgrader.note_exit(now, node, &exit);
                self.tracks.of(exit.call.track).finish_command(now, node, exit, is_excused)
            }
            Input::DetectorInDoubt(track) => node.doubt_detector(track),
            Input::Diagnosis(track, diagnosis) => node.set_diagnosis(track, diagnosis),
            Input::Filed(place, filed) => node.handle_filed(place, filed),
            Input::HeldFor(track, hold) => node.resume_hold(track, hold),
            Input::JournalMarks(marks) => node.recall_journal_marks(&marks),
            Input::Launcher(message) => self.upgrader.handle_launcher(now, node, &mut self.tracks, message),
            Input::Operator(call) => self.operator.serve(call, node, now),
            Input::Position(fix) => node.handle_position(now, Some(fix)),
            Input::Remembered(late) => {
                self.awaits_second = false;
                node.handle_remembered(now, *late)
            }
            Input::Signature(request, answer) => node.handle_signature(now, request, answer),
            Input::StopOwedFor(track, spent) => node.resume_suspicion(track, spent),
            Input::Stop => self.upgrader.end(now, node),
        }
    }

    fn receive_waiting(&mut self, number: RadioNumber) {
        let mut buffer = [0; MAX_DATAGRAM];
        for _ in 0..DATAGRAMS_A_TURN {
            let radio = &mut self.radios[number];
            let Some((datagram, from)) = radio.udp.receive(&mut buffer) else { return };
            if radio.take(self.clock.now(), &mut self.node, datagram, from) {
                self.carry_out();
            }
        }
    }

    fn start_command(&mut self, call: DetectorCall) {
        let (now, node) = (self.clock.now(), &mut self.node);
        if kind_of(call.track).is_some() {
            self.upgrader.start_command(now, node, &mut self.tracks, call);
        } else {
            self.tracks.of(call.track).start_command(now, node, self.handover.as_mut(), call);
        }
    }

    fn carry_out(&mut self) {
        self.unsaved.iter_mut().for_each(|unsaved| unsaved.follow(&self.node));
        self.unproven.take_if(|unproven| unproven.settle(&self.node));
        while let Some(output) = self.node.poll_output() {
            self.observe(&output);
            self.perform(output);
        }
        if let Some(backhaul) = &self.backhaul {
            std::iter::from_fn(|| self.node.poll_backhaul()).for_each(|output| backhaul.send(output));
        }
        self.boat_logs.serve(&mut self.node);
        self.journal_mark.iter_mut().for_each(|keeper| keeper.follow(&self.node));
        // The scores of the program and the config say nothing, and would triple the size of the history.
        let is_wanted =
            |it: &Filing| !matches!(it, Filing::Reading(_, track, _) if kind_of(*track).is_some());
        for filing in std::iter::from_fn(|| self.node.poll_filing()).filter(is_wanted) {
            self.clerks.as_ref().expect("only shore files anything").file(filing);
        }
        while let Some(request) = self.node.poll_signing_request() {
            if let Err(why) = self.signers.ask(request) {
                self.node.handle_signature(self.clock.now(), request, Err(why));
            }
        }
        self.handover.iter_mut().for_each(|handover| handover.follow(&self.node));
        self.tracks.follow(&mut self.node);
        self.node.verifications_in_the_way().for_each(|track| self.workers.give_up_verifying(track));
        self.workers.set_reverting(self.node.is_reverting());
    }

    /// Tells the parts of the daemon that follow what the node does.
    fn observe(&mut self, output: &Output<shore::Event>) {
        if let Output::Event(track, shore::Event::Node(event)) = output {
            self.observe_event(*track, event);
        }
        self.handover.iter_mut().for_each(|handover| handover.observe(output));
    }

    fn observe_event(&mut self, track: TrackName, event: &Event) {
        match event {
            Event::DiskError { error } => self.tracks.note_disk_error(error),
            Event::Activated { .. } => self.tracks.of(track).stop_deadline.end(),
            Event::HeardRollback { .. } => self.upgrader.note_rollback(self.clock.now()),
            Event::HeardLogRequest => self.node.send_log(&log_tail::read()),
            _ => {}
        }
    }

    fn perform(&mut self, output: Output<shore::Event>) {
        match output {
            Output::Send { radio, to, datagram } => {
                self.radios[radio].send(self.clock.now(), &mut self.node, to, datagram)
            }
            Output::Job(job) => self.workers.run(job),
            Output::Detector(call) => self.start_command(call),
            Output::Sample(call) if kind_of(call.track).is_some() => {
                upgrade::sample(self.clock.now(), &mut self.node, call.track)
            }
            // An older config's `health` may no longer work.
            Output::Sample(call) if self.upgrader.is_looking_back() => {
                self.node.handle_no_sample(self.clock.now(), call.track)
            }
            Output::Sample(call) => {
                self.tracks.of(call.track).start_sample(self.clock.now(), &mut self.node, call)
            }
            Output::AbortDetector(track) if kind_of(track).is_some() => {
                self.upgrader.abort(&mut self.node, track)
            }
            Output::AbortDetector(track) => self.tracks.of(track).abort_command(),
            Output::Submitted { ticket, result } => {
                self.operator.confirm(ticket, result, &mut self.node, self.clock.now())
            }
            Output::Event(track, event) if needs_operator(&event) => log::alert(track, &event),
            Output::Event(track, event) => log::event(track, &event),
        }
    }
}

fn needs_operator(event: &shore::Event) -> bool {
    match event {
        shore::Event::Audit { entry } => match &entry.action {
            AuditAction::Judged { finding, .. } => finding.alert || finding.verdict == Verdict::Sick,
            action => matches!(action, AuditAction::Alerted(_)),
        },
        shore::Event::Node(event) => matches!(
            event,
            Event::NothingToRun { .. }
                | Event::StopFailed { .. }
                | Event::Unproven { .. }
                | Event::SecondPlaceFailed { .. }
                | Event::SlowerThanRate { .. }
        ),
        event => matches!(event, shore::Event::CannotSign { .. }),
    }
}

fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Monotonic: setting the wall clock changes nothing but the log's timestamps.
pub struct Clock(Instant, BootId);

impl Clock {
    /// If the kernel does not name its boot, this run's uptimes are compared with no other's.
    pub fn start() -> Result<Self> {
        let boot = boot_clock::this_boot().map(|name| Hash::of(name.as_bytes()).short() as u32);
        Ok(Self(Instant::now(), BootId(boot.or_else(|_| getrandom::u32())?)))
    }

    fn of_host(&self) -> HostClocks {
        HostClocks { boot: self.1, uptime: boot_clock::since_boot(), unix_s: unix_s() }
    }

    pub fn now(&self) -> Time {
        Time(0) + self.0.elapsed()
    }

    fn until(&self, time: Time) -> Duration {
        time - self.now()
    }
}
