//! What the daemon keeps for each track: the threads that run its commands, and its notes on the disk.

use std::{collections::BTreeMap, io};

use driftnet_host::{boot_notes::BootNotes, config::Config, no_model};
use driftnet_node::{Answer, DetectorCall, Hook, Node, Time};
use driftnet_release::{TrackName, Version};
use driftnet_store::Done;

use super::{
    Role,
    detector::{Exit, HookRunner, changes_model},
    detector_record::{DetectorRecord, Sequel},
    diagnosis::{Symptom, Symptoms},
    inbox::Post,
    last_load,
    stop_deadline::StopDeadline,
    upgrade::Handover,
};
use crate::supervisor::{Failure, Witness};

pub struct Tracks {
    all: BTreeMap<TrackName, TrackThreads>,
    setup: TrackSetup,
}

/// What is needed to start a track's threads.
struct TrackSetup {
    config: Config,
    role: Role,
    is_planned_start: bool,
    station: String,
    record: DetectorRecord,
    notes: BootNotes,
    post: Post,
}

pub struct TrackThreads {
    pub detector: HookRunner,
    record: DetectorRecord,
    /// Runs the `health` command, which must never stand in a revert's way.
    sampler: HookRunner,
    /// The load of [no model](no_model), while `stop` runs in its place.
    unloading: Option<Hook>,
    symptoms: Symptoms,
    pub stop_deadline: StopDeadline,
}

impl Tracks {
    pub fn start(
        config: &Config,
        role: Role,
        is_planned_start: bool,
        station: &str,
        known: &[TrackName],
        record: DetectorRecord,
        post: Post,
    ) -> io::Result<Self> {
        let (notes, config, station) = (BootNotes::of(config), config.clone(), station.to_owned());
        let setup = TrackSetup { config, role, is_planned_start, station, record, notes, post };
        let all = known.iter().map(|&track| Ok((track, setup.start(track)?))).collect::<io::Result<_>>()?;
        Ok(Self { all, setup })
    }

    /// Starts the track's threads if it has been declared since the daemon started.
    pub fn of(&mut self, track: TrackName) -> &mut TrackThreads {
        let start = || self.setup.start(track).expect("a daemon that can start no thread must start again");
        self.all.entry(track).or_insert_with(start)
    }

    /// The tracks share one disk.
    pub fn note_disk_error(&self, error: &str) {
        self.all.values().for_each(|track| track.symptoms.note(Symptom::DiskError(error.to_owned())));
    }

    pub fn note_done(&mut self, node: &Node, done: &Done) {
        if let Done::RemoveVersion(release, Ok(())) = done
            && node.ledgers().is_rolled_back(release)
            && node.suspicion(release.track()).is_none()
        {
            self.of(release.track()).stop_deadline.forget_load();
        }
    }

    /// Tells the node what the record of the detectors says, which a slow place may add to at any time, and notes the
    /// node's deadlines.
    pub fn follow(&mut self, node: &mut Node) {
        node.ledgers().iter().for_each(|ledger| _ = self.of(ledger.track()));
        self.setup.record.follow(node.ledgers().trust());
        for (&track, threads) in &mut self.all {
            if self.setup.record.has(track) {
                node.mind(track);
            }
            threads.recall_commands(node, track);
            threads.mind_outgoing(node, track);
            threads.stop_deadline.follow(node, threads.detector.commands(), &threads.record);
        }
    }

    pub fn finish(self) {
        self.all.into_values().for_each(|track| track.stop_deadline.finish());
    }
}

impl TrackSetup {
    fn start(&self, track: TrackName) -> io::Result<TrackThreads> {
        let Self { station, record, post, .. } = self;
        let (config, loads) = (&self.config.on_track(track), last_load::notes(&self.notes, track));
        Ok(TrackThreads {
            stop_deadline: StopDeadline::start(config, station, loads.clone(), post.clone())?,
            symptoms: match self.role {
                Role::Boat => Symptoms::start(config, self.is_planned_start, post.clone())?,
                Role::Shore => Symptoms::default(),
            },
            unloading: None,
            record: record.clone(),
            detector: HookRunner::new(config, station, record, Some(loads), post.clone())?,
            sampler: HookRunner::new(config, station, record, None, post.clone())?,
        })
    }
}

impl TrackThreads {
    /// Whatever was confirmed under other commands is no proof.
    fn recall_commands(&mut self, node: &mut Node, track: TrackName) {
        let to_take_off = self.record.to_take_off(node, track);
        if self.detector.commands().activate.is_none() {
            to_take_off.iter().flatten().for_each(|release| node.add_to_detector(release));
        }
        if self.detector.recall_commands(to_take_off.is_some()) {
            node.doubt_detector(track);
            self.symptoms
                .note(Symptom::Commands { has_activate: self.detector.commands().activate.is_some() });
        }
    }

    /// Begins a revert if only the detector of outgoing commands still has a rolled-back model.
    fn mind_outgoing(&self, node: &mut Node, track: TrackName) {
        let rolled_back = self.record.left_running(node, track, self.detector.commands());
        if let Some(releases) = rolled_back.filter(|_| node.suspicion(track).is_none()) {
            releases.iter().for_each(|release| node.add_to_detector(release));
            node.doubt_detector(track);
        }
    }

    fn start_detector(
        &mut self,
        node: &Node,
        call: DetectorCall,
        witness: Option<Witness>,
    ) -> Option<Answer> {
        let due = || self.record.note_call(node, &call, self.detector.commands());
        let outgoing = changes_model(call.hook).then(due).unwrap_or_default();
        self.detector.start(call, witness, &outgoing)
    }

    pub fn start_command(
        &mut self,
        now: Time,
        node: &mut Node,
        handover: Option<&mut Handover>,
        call: DetectorCall,
    ) {
        self.recall_commands(node, call.track);
        let unloads = call.hook.loads()
            && self.detector.commands().activate.is_some()
            && no_model::is_meant_by(node, call.track, call.version);
        self.unloading = unloads.then_some(call.hook);
        let hook = if unloads { Hook::Stop } else { call.hook };
        let witness = last_load::witness(&self.stop_deadline.loads, node, &call);
        if let Some(handover) = handover
            && handover.skips(&call, self.detector.commands())
        {
            let track = call.track;
            if !unloads {
                self.detector.take_charge();
            }
            self.record.note_loaded(track, self.detector.commands(), &call.folder);
            self.answer(now, node, call, None);
            node.resume_silence(track, handover.silence(track));
        } else if let Some(answer) = self.start_detector(node, DetectorCall { hook, ..call.clone() }, witness)
        {
            node.handle_detector(now, call.track, call.hook, answer);
            let failure = (answer != Answer::Passed)
                .then(|| "it is not set, or could not be started".to_owned().into());
            self.note(call, failure);
        }
    }

    /// The command may just have succeeded, with a version that is now forbidden. So the deputy makes way for one that
    /// does not go by that.
    pub fn abort_command(&mut self) {
        self.detector.abort();
        self.stop_deadline.dismiss_deputy();
    }

    /// Answers a call for which no command was run.
    pub fn answer(&self, now: Time, node: &mut Node, call: DetectorCall, failure: Option<Failure>) {
        node.handle_detector(
            now,
            call.track,
            call.hook,
            failure.as_ref().map_or(Answer::Passed, Failure::answer),
        );
        self.note(call, failure);
    }

    /// Has the boat's reports tell of the failure, or stop telling of an earlier one.
    pub fn note(&self, call: DetectorCall, failure: Option<Failure>) {
        self.symptoms.note(Symptom::Ended(call, failure));
    }

    pub fn start_sample(&mut self, now: Time, node: &mut Node, call: DetectorCall) {
        if no_model::is_meant_by(node, call.track, call.version) {
            node.handle_no_sample(now, call.track);
        } else if self.sampler.start(call.clone(), None, &[]).is_some() {
            node.handle_unrunnable_sample(now, call.track);
            let failure = "it could not be started".to_owned().into();
            self.note(call, Some(failure));
        }
    }

    /// A sample that `is_excused` says nothing of the model.
    pub fn finish_command(&mut self, now: Time, node: &mut Node, exit: Exit, is_excused: bool) {
        let call = exit.call.clone();
        let failure = if call.hook == Hook::Health {
            let answer = self.sampler.finish(&exit);
            let failure = exit.failure_of_health(node.wanted_metrics(call.track, call.version));
            let metrics = exit.health.as_ref().map(|output| output.sample()).unwrap_or_default();
            match answer {
                Some(Answer::DidNotRun) => node.handle_unrunnable_sample(now, call.track),
                _ if is_excused && metrics.is_empty() => node.handle_unrunnable_sample(now, call.track),
                _ if is_excused => node.handle_no_sample(now, call.track),
                _ => node.handle_sample(now, call.track, &metrics),
            }
            failure
        } else if let Some(answer) = self.detector.finish(&exit) {
            let hook = self.unloading.unwrap_or(call.hook);
            let sequel = match call.hook.loads() && answer == Answer::Passed {
                true if exit.outgoing.were_restarted => Sequel::LoadedAfterRestart,
                true => Sequel::Loaded,
                false => Sequel::NotLoaded,
            };
            for (stop, failure) in &exit.outgoing.stops {
                self.record.note_stopped(node, &call, stop, failure.is_none(), sequel);
            }
            if hook.loads() && answer == Answer::Passed {
                self.record.note_loaded(call.track, self.detector.commands(), &call.folder);
            }
            node.handle_detector(now, call.track, hook, answer);
            exit.result.err()
        } else {
            return;
        };
        let outgoing = exit.outgoing.stops.into_iter().find_map(|(_, it)| it).filter(|_| failure.is_none());
        self.note(call.clone(), failure);
        if outgoing.is_some() {
            self.note(DetectorCall { hook: Hook::Stop, version: Version::UNKNOWN, ..call }, outgoing);
        }
    }
}
