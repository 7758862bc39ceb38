//! Upgrades the daemon's own program and config.
//!
//! The node treats [those two tracks](driftnet_host::own_tracks) as it does any other: it downloads, builds, stages and reports
//! them, and calls for a detector's commands. This module answers those calls in a detector's place.
//!
//! | Call | Meaning here |
//! |---|---|
//! | `check` | Wait for an answer from shore, ask the launcher for a trial, and end. It fails once the attempts are used up. |
//! | `activate` of what runs | Succeeds once the launcher has kept the slot, for which `proof` gathers the evidence. |
//! | `activate` of an older version | Have the launcher forget the slot that runs, and end. A kept config that is only damaged stays. |
//! | `health` | Gives 1 while the boat's detectors run, and 0 while one is down. |

mod detectors;
mod handover;
mod history;
mod launcher;
mod limits;
mod proof;
mod silence;

use std::{collections::BTreeMap, io, sync::mpsc::Sender, time::Duration};

use driftnet_host::{
    config::Config,
    data::RESTORE_TIMEOUT,
    kept_slots::{self, KeptSlot},
    own_tracks::{kind_of, slot_of, track_of},
    timed,
};
use driftnet_launcher::{
    Attempts, Kind, Slot,
    protocol::{CANNOT_SAVE, ToDaemon, ToLauncher, Trial},
};
use driftnet_node::{Activity, DetectorCall, Hook, Node, Time};
use driftnet_release::{BoatId, Content, Release, TrackName};
use driftnet_store::{Contents, Mark, version_folder};

use self::{
    detectors::Detectors,
    history::{Control, TrialHistory},
    proof::SlotProof,
    silence::ShoreSilence,
};
pub use self::{handover::Handover, launcher::Launcher};
use super::{detector::Exit, timers, tracks::Tracks};
use crate::supervisor::Failure;

const NO_LAUNCHER: &str = "the daemon was not started by driftnet-launcher";
/// The wait after a trial that failed for a fault of the boat's own.
const REST_AFTER_EXCUSE: Duration = Duration::from_secs(100);
/// A run puts off a repeated trial for this long at most, since the release may mend what it is waiting for. It is longer
/// than a model waits for its baseline.
const LONGEST_REST: Duration = Duration::from_secs(600);

pub struct Upgrader {
    launcher: Option<Launcher>,
    /// The releases in the launcher's slots, whether running or fallbacks.
    in_slots: Vec<Release>,
    /// The good releases that the launcher has dropped, since it remembers only two of each kind.
    displaced: Vec<Release>,
    boat: BoatId,
    config: Config,
    /// This, `silence` and `history` are there only under the launcher.
    kept_slots: Option<Sender<Vec<KeptSlot>>>,
    /// Set until the launcher has kept the slot on trial.
    proof: Option<SlotProof>,
    /// The calls that have yet to be answered.
    calls: BTreeMap<Kind, DetectorCall>,
    silence: Option<ShoreSilence>,
    history: Option<TrialHistory>,
    detectors: Detectors,
    rests_until: Time,
    is_ending: bool,
}

impl Upgrader {
    /// Also corrects `contents`, so that the node starts from the versions that really run.
    pub fn new(
        launcher: Option<Launcher>,
        config: &Config,
        boat: BoatId,
        contents: &mut Contents,
    ) -> io::Result<Self> {
        let briefing = launcher.as_ref().map(|launcher| launcher.briefing.clone()).unwrap_or_default();
        let among =
            |slots: &[Slot], release: &Release| slot_of(release).is_some_and(|it| slots.contains(&it));
        let (running, kept) = (&briefing.launch.slots, &briefing.slots.kept);
        contents.is_planned_start = briefing.is_planned;
        contents.tracks.iter_mut().for_each(|track| track.is_planned_start = briefing.is_planned);
        let built = Vec::from_iter(contents.tracks.iter().flat_map(|it| it.built.clone()));
        let known = contents.records.iter().filter_map(|record| record.content.release());
        let slots = Vec::from_iter(known.chain(&built).filter_map(slot_of));
        let mut history = launcher.as_ref().map(|_| TrialHistory::resume(config, &slots)).transpose()?;
        let is_displaced = |slot| history.as_ref().is_some_and(|it| it.is_displaced(&slot));
        let displaced = Vec::from_iter(built.into_iter().filter(|it| slot_of(it).is_some_and(is_displaced)));
        let mut in_slots = Vec::new();
        for track in contents.tracks.iter_mut().filter(|it| kind_of(it.factory.track()).is_some()) {
            let known = track.records.iter().filter_map(|record| record.content.release());
            let known = known.filter(|it| !track.built.contains(it)).chain(&track.built);
            let is_in_a_slot = |it: &&Release| {
                [running, kept, &briefing.slots.set_aside].iter().any(|slots| among(slots, it))
            };
            in_slots.extend(known.filter(is_in_a_slot).cloned());
            track.runs_from_memory = kind_of(track.factory.track()) == Some(Kind::Config);
            let release = track.built.iter().find(|it| among(running, it)).unwrap_or(&track.factory).clone();
            if !release.is_factory() {
                let (second, data, release) = (config.second.clone(), config.data.clone(), release.clone());
                // If this fails, the node finds the damage and fetches the repair.
                let _ = timed::within(RESTORE_TIMEOUT, move || kept_slots::mend(&second, &data, &release));
            }
            let has_a_new_chance =
                |slot| history.as_ref().is_some_and(|it| it.was_tried_under_another(&slot, running));
            track.marks.retain(|(release, mark)| {
                !matches!(mark, Mark::Failed | Mark::FailedAfter(_))
                    || !slot_of(release).is_some_and(has_a_new_chance)
            });
            start_from(track, release, |release| among(kept, release) || displaced.contains(release));
        }
        let control = history.as_mut().and_then(TrialHistory::take_control);
        let control = control.filter(|_| briefing.launch.trial.is_some()).unwrap_or_default();
        let (dependants, metrics) = (control.dependants(), control.metrics);
        let proof = briefing.launch.trial.map(|trial| SlotProof::new(&trial, dependants));
        let charter = contents.trust.bytes().clone();
        Ok(Self {
            kept_slots: launcher.as_ref().map(|_| kept_slots::keep(config, charter)).transpose()?,
            silence: launcher.as_ref().map(|_| ShoreSilence::resume(config)).transpose()?,
            launcher,
            in_slots,
            displaced,
            history,
            boat,
            config: config.clone(),
            proof,
            detectors: Detectors::new(config, metrics),
            calls: BTreeMap::new(),
            rests_until: Time(0) + timers::TRIAL_DELAY,
            is_ending: false,
        })
    }

    /// Has the second place keep a copy of each release that the launcher has kept.
    fn copy_slots(&self, node: &Node) {
        let Some((copies, Launcher { briefing, .. })) = self.kept_slots.as_ref().zip(self.launcher.as_ref())
        else {
            return;
        };
        let slots = briefing.slots.kept.iter().chain(&briefing.slots.set_aside);
        let with_records = |slot: &Slot| {
            let release = self.in_slots.iter().find(|it| slot_of(it).as_ref() == Some(slot))?;
            let records = || node.ledger_of(release.track()).records();
            let manifest = records().find(|it| it.content.release() == Some(release))?;
            let stages = records().filter(|it| matches!(&it.content, Content::Stage(it) if it.release == release.id() && it.includes(self.boat)));
            Some((release.clone(), stages.chain([manifest]).map(|record| record.bytes.clone()).collect()))
        };
        let kept: Option<Vec<_>> = slots.map(with_records).collect();
        // Records that could not be read must not cost the copies.
        if let Some(kept) = kept {
            copies.send(kept).expect("a panic ends the daemon");
        }
    }

    /// Call once the daemon has started. Logs each live release that the boat has gone back from, and has the boat's
    /// reports say why.
    pub fn tell_of_returns(&self, node: &Node, tracks: &mut Tracks) {
        // With none, the launcher may only have failed to read its slots.
        if !self.in_slots.is_empty() {
            self.copy_slots(node);
        }
        let Some(Launcher { briefing, .. }) = &self.launcher else { return };
        for release in node.ledgers().iter().flat_map(|ledger| ledger.live()) {
            let left = slot_of(release)
                .filter(|slot| !briefing.launch.slots.contains(slot) && !briefing.slots.kept.contains(slot));
            let Some(attempts) = left.and_then(|slot| briefing.slots.attempts_on(&slot)) else { continue };
            let (track, version, gave_up) = (release.track(), release.version, attempts.are_used_up());
            tracing::warn!(
                event = "went_back",
                track = track.as_str(),
                version = version.0,
                reason = attempts.reason,
                gave_up
            );
            let call = DetectorCall { track, hook: Hook::Check, version, folder: version_folder(release) };
            tracks.of(track).note(call, Some(failure_of(attempts)));
        }
    }

    /// Takes a call for a command on one of Driftnet's own tracks.
    pub fn start_command(&mut self, now: Time, node: &mut Node, tracks: &mut Tracks, call: DetectorCall) {
        let slot = slot_for(&call);
        let running = Vec::from_iter(self.running(Kind::Program));
        if call.hook == Hook::Check
            && self.failed_attempts(&slot).is_some()
            && self.history.as_ref().is_some_and(|it| it.was_tried_under_another(&slot, &running))
        {
            self.forget(now, node, &slot);
        }
        let attempts = self.launcher.as_ref().and_then(|it| it.briefing.slots.attempts_on(&slot));
        if let Some(failure) = attempts
            .filter(|it| it.are_used_up() && !it.reason.starts_with(CANNOT_SAVE) && call.hook == Hook::Check)
            .map(failure_of)
        {
            // The node now remembers the failure. If the operator orders a retry, the count begins again.
            self.forget(now, node, &slot);
            self.history.iter_mut().for_each(|history| history.note_tried(&slot));
            return tracks.of(call.track).answer(now, node, call, Some(failure));
        }
        self.calls.insert(slot.kind, call);
        self.review(now, node, tracks);
    }

    pub fn abort(&mut self, node: &mut Node, track: TrackName) {
        self.calls.retain(|_, call| call.track != track);
        node.ask_shore(track, false);
    }

    pub fn handle_launcher(&mut self, now: Time, node: &mut Node, tracks: &mut Tracks, message: ToDaemon) {
        match message {
            ToDaemon::Ping => self.tell(ToLauncher::Alive),
            ToDaemon::Kept => {
                self.proof = None;
                if let Some(Launcher { briefing, .. }) = &mut self.launcher {
                    if let Some((trial, history)) = briefing.launch.trial.as_ref().zip(self.history.as_mut())
                    {
                        briefing.slots.keep(&trial.slot);
                        history.note_tried(&trial.slot);
                    }
                    self.in_slots
                        .retain(|it| slot_of(it).is_some_and(|it| briefing.slots.kept.contains(&it)));
                }
                self.copy_slots(node);
            }
        }
        self.review(now, node, tracks);
    }

    /// Takes the end of each of the real detectors' commands. Returns whether a fault that it shows may be the trial's, and
    /// so must not count against the model.
    pub fn note_exit(&mut self, now: Time, node: &mut Node, exit: &Exit) -> bool {
        self.detectors.note(exit);
        if let Some(Err(reason)) = self.proof.as_ref().map(|proof| proof.note(exit)) {
            self.tell(ToLauncher::Failing(reason));
            self.end(now, node);
        }
        self.proof.is_some() && (exit.result.is_err() || !self.detectors.is_scored(exit.call.track))
    }

    pub fn note_rollback(&mut self, now: Time) {
        self.rests_until = now + timers::TRIAL_DELAY;
    }

    /// The node finishes any revert of a model first.
    pub fn end(&mut self, now: Time, node: &mut Node) {
        self.is_ending = true;
        node.end(now);
    }

    fn review(&mut self, now: Time, node: &mut Node, tracks: &mut Tracks) {
        let rolled_back = self.in_slots.extract_if(.., |release| node.ledgers().is_rolled_back(release));
        for slot in Vec::from_iter(rolled_back.filter_map(|release| slot_of(&release))) {
            self.return_if_need_be(now, node, slot.kind);
            self.forget(now, node, &slot);
            self.copy_slots(node);
        }
        if let (Some(proof), Some(launcher), false) = (&mut self.proof, &self.launcher, self.is_ending) {
            proof.review(node, launcher, self.detectors.all_run(node));
        }
        // One thing changes at a time, so that a model is never judged by a config or program that is itself in doubt.
        let is_in_doubt = self.proof.is_some() || self.is_looking_back();
        node.bar_moves_forward(model_tracks(node).filter(|_| is_in_doubt).collect());
        self.due_return(now, node).into_iter().for_each(|slot| self.return_to(now, node, slot));
        self.review_silence(now, node);
        self.review_look_back(now, node);
        // The program goes before the config, which may have keys that only the new program knows.
        for (kind, call) in std::mem::take(&mut self.calls) {
            match self.advance(now, node, &call) {
                Some(result) => tracks.of(call.track).answer(now, node, call, result.err()),
                None => _ = self.calls.insert(kind, call),
            }
        }
    }

    pub fn is_looking_back(&self) -> bool {
        self.launcher.as_ref().is_some_and(|launcher| launcher.briefing.launch.look_back.is_some())
    }

    /// Once shore has answered a look back, the slots that it left out must pass their trials again. A request for a trial
    /// sees to that. If a hold or anything else has kept this run from making one for half of its time, it drops them itself.
    fn review_look_back(&mut self, now: Time, node: &mut Node) {
        let Some(Launcher { briefing, .. }) = self.launcher.as_ref().filter(|_| !self.is_ending) else {
            return;
        };
        let Some(look_back) = &briefing.launch.look_back else { return };
        let left_out =
            Vec::from_iter(look_back.without.iter().filter(|it| briefing.slots.kept.contains(it)).cloned());
        let is_late = now >= Time(0) + Duration::from_secs(look_back.limit_s.into()) / 2;
        let asking = left_out.iter().find(|slot| is_late && !self.calls.contains_key(&slot.kind));
        let Some(track) = asking.map(|slot| track_of(slot.kind)) else { return };
        node.ask_shore(track, node.hops_to_shore().is_some());
        if node.has_answer(track) {
            node.ask_shore(track, false);
            left_out.iter().for_each(|slot| self.forget(now, node, slot));
            self.copy_slots(node);
        }
    }

    fn review_silence(&mut self, now: Time, node: &mut Node) {
        let (may_switch, is_looking_back) = (self.may_switch(now, node), self.is_looking_back());
        let Some((silence, launcher)) = self.silence.as_mut().zip(self.launcher.as_ref()) else { return };
        let kept = &launcher.briefing.slots.kept;
        let Some(newest) = kept.first().filter(|_| !is_looking_back && !self.is_ending) else { return };
        silence.review(now, node);
        if self.proof.is_none() && !self.calls.contains_key(&newest.kind) {
            node.ask_shore(track_of(newest.kind), silence.is_long() && node.hops_to_shore().is_some());
        }
        if silence.is_too_long() && may_switch {
            tracing::warn!(
                event = "looking_back",
                "shore has long been silent; trying older releases for a moment"
            );
            launcher.tell(ToLauncher::LookBack(silence.look_back(
                node,
                kept,
                launcher.has_released_commands,
            )));
            self.end(now, node);
        }
    }

    /// Call when a slot is rolled back, before the launcher is told. If the boat's last good release is one that the
    /// launcher has dropped, the way back to it is a trial that needs no shore.
    fn return_if_need_be(&mut self, now: Time, node: &mut Node, kind: Kind) {
        let live = self
            .displaced
            .iter()
            .chain(&self.in_slots)
            .filter(|it| it.track() == track_of(kind) && !node.ledgers().is_rolled_back(it));
        let dropped = live.max_by_key(|release| release.version).filter(|it| !self.in_slots.contains(it));
        if let Some(slot) = dropped.and_then(slot_of)
            && self.proof.is_none()
            && !(self.is_ending || self.is_looking_back())
        {
            self.return_to(now, node, slot);
        }
    }

    fn return_to(&mut self, now: Time, node: &mut Node, slot: Slot) {
        let limit_s = timers::TRIAL_TIMEOUT.as_secs() as u32;
        self.tell(ToLauncher::Try(Trial { slot, contact_s: Trial::NO_CONTACT, limit_s }));
        self.end(now, node);
    }

    /// A slot that has passed its trial here, was dropped through no fault of its own, and is again the newest that the
    /// boat may run. The boat may need it to hear any station. But a trial makes the launcher drop whatever a look back has
    /// left out, or crashes have set aside, and only shore's answer justifies that.
    fn due_return(&self, now: Time, node: &Node) -> Option<Slot> {
        let (history, launcher) = self.history.as_ref().zip(self.launcher.as_ref())?;
        let due = node.ledgers().iter().filter_map(|ledger| {
            let newest = || ledger.live().find(|release| ledger.allows(release, self.boat));
            let held = ledger.live().find(|release| node.is_held_on(release));
            let due = held.or_else(|| newest().filter(|_| node.has_move_due(ledger.track())))?;
            slot_of(due).filter(|slot| history.is_displaced(slot) && node.has_built(due))
        });
        let slots = &launcher.briefing.slots;
        due.filter(|slot| {
            !slots.attempts_on(slot).is_some_and(Attempts::are_used_up) && !slots.kept.contains(slot)
        })
        .find(|_| self.may_switch(now, node) && slots.set_aside.is_empty() && !self.is_looking_back())
    }

    /// Whether the slot's last trial says nothing against it: the disk refused its result, or a detector is down without
    /// the slot too.
    fn is_excused(&self, now: Time, node: &Node, slot: &Slot) -> bool {
        self.failed_attempts(slot).is_some_and(|attempts| attempts.reason.starts_with(CANNOT_SAVE))
            || self.failed_for_a_detector(slot)
                && model_tracks(node).any(|track| node.activity(track) == Activity::Down)
                && !self.awaits_recovery(now, node, slot)
    }

    /// A detector that ran until the slot's trial may have been knocked out by it, and is given time to come back. If it
    /// does, the trial counts. A reboot ends the wait.
    fn awaits_recovery(&self, now: Time, node: &Node, slot: &Slot) -> bool {
        self.failed_for_a_detector(slot)
            && self.history.as_ref().is_some_and(|it| now < Time(0) + it.patience(slot))
            && self.launcher.as_ref().is_some_and(|it| it.briefing.is_planned)
            && !self.detectors.all_run(node)
    }

    fn failed_for_a_detector(&self, slot: &Slot) -> bool {
        self.failed_attempts(slot).is_some_and(|attempts| proof::blames_a_detector(&attempts.reason))
    }

    /// Returns the call's answer, once it has one.
    fn advance(&mut self, now: Time, node: &mut Node, call: &DetectorCall) -> Option<Result<(), Failure>> {
        let wanted = slot_for(call);
        match (call.hook, self.running(wanted.kind)) {
            // A slot that is rolled back has been forgotten by now, and the daemon is ending.
            (Hook::Stop, _) => {}
            (_, Some(running)) if running == wanted => {
                return self.proof.as_ref().is_none_or(|proof| proof.track != call.track).then_some(Ok(()));
            }
            (Hook::Check, _) if self.launcher.is_none() => return Some(Err(NO_LAUNCHER.to_owned().into())),
            (Hook::Check, _) => {
                self.try_when_ready(now, node, call);
                return None;
            }
            // The config was sound when this run read it, and the boat may need it to fetch the repair.
            (_, Some(running)) if self.proof.is_none() && self.is_live(&running) => {
                if running.kind == Kind::Config {
                    return Some(Err("the config's file is being repaired".to_owned().into()));
                }
                self.history.iter_mut().for_each(|history| history.note_damaged(&running));
                self.forget(now, node, &running);
            }
            (_, running) => running.iter().for_each(|running| self.forget(now, node, running)),
        }
        Some(Ok(()))
    }

    /// Shore's answer to this daemon is the control for the trial: if the next gets none, the slot is the likely cause.
    fn try_when_ready(&mut self, now: Time, node: &mut Node, call: &DetectorCall) {
        let slot = slot_for(call);
        if self.may_switch(now, node) && self.is_excused(now, node, &slot) {
            self.forget(now, node, &slot);
            self.rests_until = now + REST_AFTER_EXCUSE;
        }
        let is_ready = self.may_switch(now, node)
            && !self.awaits_recovery(now, node, &slot)
            && !self.puts_off_repeat(now, node, &slot);
        node.ask_shore(call.track, is_ready && node.hops_to_shore().is_some());
        if node.has_answer(call.track) {
            tracing::info!(event = "switching", track = call.track.as_str(), version = call.version.0);
            self.note_trial(node, &slot);
            self.tell(ToLauncher::Try(limits::trial_of(slot, &call.folder, &self.config)));
            self.end(now, node);
        }
    }

    fn note_trial(&mut self, node: &Node, slot: &Slot) {
        let (Some(history), Some(Launcher { briefing, .. })) = (&mut self.history, &self.launcher) else {
            return;
        };
        // A trial that follows a look back drops what that left out.
        let mut kept = briefing.slots.kept.clone();
        kept.retain(|slot| briefing.launch.look_back.as_ref().is_none_or(|it| !it.without.contains(slot)));
        let control = Control::new(node.dependants(), self.detectors.watched(node));
        history.note_program(slot, &briefing.launch.slots);
        history.note_trial(slot, &kept, self.detectors.all_run(node), control);
    }

    /// A trial bars the models, so one that it has kept waiting goes before the slot's next trial.
    fn puts_off_repeat(&self, now: Time, node: &Node, slot: &Slot) -> bool {
        self.failed_attempts(slot).is_some()
            && now < Time(0) + LONGEST_REST
            && model_tracks(node).any(|track| node.has_move_due(track))
    }

    fn failed_attempts(&self, slot: &Slot) -> Option<&Attempts> {
        let slots = &self.launcher.as_ref()?.briefing.slots;
        slots.attempts_on(slot).filter(|_| !slots.kept.contains(slot))
    }

    fn may_switch(&self, now: Time, node: &Node) -> bool {
        let is_calm = model_tracks(node).all(|track| node.activity(track) != Activity::Changing);
        is_calm && now >= self.rests_until && self.proof.is_none() && !self.is_ending
    }

    /// Ends the daemon if it runs from that slot.
    fn forget(&mut self, now: Time, node: &mut Node, slot: &Slot) {
        self.launcher.iter_mut().for_each(|launcher| launcher.briefing.slots.forget(slot));
        self.tell(ToLauncher::Forget(slot.clone()));
        if self.running(slot.kind).as_ref() == Some(slot) {
            self.end(now, node);
        }
    }

    fn is_live(&self, slot: &Slot) -> bool {
        self.in_slots.iter().any(|release| slot_of(release).as_ref() == Some(slot))
    }

    fn running(&self, kind: Kind) -> Option<Slot> {
        self.launcher.as_ref()?.briefing.launch.slots.iter().find(|slot| slot.kind == kind).cloned()
    }

    fn tell(&self, message: ToLauncher) {
        if let Some(launcher) = &self.launcher {
            launcher.tell(message);
        }
    }
}

/// Stands in for the `health` command of one of Driftnet's own tracks.
pub fn sample(now: Time, node: &mut Node, track: TrackName) {
    let any_is = |activity| model_tracks(node).any(|track| node.activity(track) == activity);
    if any_is(Activity::Changing) {
        return node.handle_no_sample(now, track);
    }
    let score = if any_is(Activity::Down) { 0.0 } else { 1.0 };
    node.handle_sample(now, track, &[("score", score)]);
}

fn model_tracks(node: &Node) -> impl Iterator<Item = TrackName> {
    node.ledgers().iter().map(|ledger| ledger.track()).filter(|&track| kind_of(track).is_none())
}

fn failure_of(attempts: &Attempts) -> Failure {
    Failure { ran: true, ..format!("went back: {}", attempts.reason).into() }
}

fn slot_for(call: &DetectorCall) -> Slot {
    let kind = kind_of(call.track).expect("only calls on Driftnet's own tracks come here");
    Slot { kind, name: call.folder.file_name().unwrap_or_default().to_string_lossy().into() }
}

/// The data folder's marks say what an earlier daemon believed, but the launcher has chosen what runs. So that release
/// counts as the last good one, and any newer one must be tried anew. The launcher counts the attempts.
fn start_from(track: &mut Contents, running: Release, is_kept: impl Fn(&Release) -> bool) {
    track.marks.retain(|(release, mark)| match mark {
        Mark::Failed | Mark::FailedAfter(_) => *release != running,
        _ => release.version < running.version,
    });
    (track.current_fallback, track.is_the_daemons_own) = (None, true);
    track.detector_may_have.clear();
    if track.built.contains(&running) {
        track.marks.push((running.clone(), Mark::Loaded));
        // The launcher may yet return to a newer slot that it has kept or displaced, so the node must not clear that away.
        let newer = track.built.iter().filter(|it| it.version > running.version && is_kept(it));
        track.marks.extend(newer.map(|release| (release.clone(), Mark::PassedOver(0))));
        track.detector_may_have.push(running);
    }
}
