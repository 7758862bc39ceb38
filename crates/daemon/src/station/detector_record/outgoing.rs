//! Commands whose place others have taken, and whose detector may still be running.
//!
//! A boat cannot tell whether two `activate`s reach one service or two. So it leaves the outgoing one alone for as long as
//! that has the same model as the detector, and runs its `stop` when the model is replaced anyway.
//!
//! ```text
//!          the model is replaced           a load passes
//! Waiting ───────────────────────→ Due ──────────────────→ forgotten
//!                                  ↑ │ its `stop` has failed,
//!         its model is rolled back │ ↓ and its model is still live
//!                                 Failed
//! ```
//!
//! Commands that a second try has started again go back to waiting. Those that are withdrawn or have never worked could not
//! start a shared service again, and so are due only if their model is rolled back.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use driftnet_host::config::{CommandLine, Detector};
use driftnet_node::{DetectorCall, Node};
use driftnet_release::{Release, TrackName, Trust};
use driftnet_store::version_folder;
use serde::{Deserialize, Serialize};

use super::{DetectorRecord, Given, LeftBehind, State};

/// No more than this many commands run side by side. A boat that has more forgets the oldest.
const MOST_STARTED: usize = 16;

/// Commands whose `activate` has been begun. They are outgoing unless that is the `activate` in use.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Started {
    commands: Given,
    has_worked: bool,
    /// What they have last loaded, and all that they have been given since. An earlier release did not record that.
    folders: BTreeSet<PathBuf>,
    /// `None` while they are in use.
    left: Option<LeftBehind>,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    Waiting,
    Due,
    Failed,
}

/// What must run beside a command that changes the model.
pub struct Outgoing {
    pub stop: CommandLine,
    /// What starts that service again, if the `activate` in use turns out to need it.
    pub restart: Option<CommandLine>,
}

/// What came of a command beside which an outgoing `stop` ran.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequel {
    Loaded,
    /// The load passed only after the outgoing `activate`s had run, so their detectors have its model too.
    LoadedAfterRestart,
    NotLoaded,
}

impl Started {
    fn new(commands: Given, has_worked: bool) -> Self {
        Self { commands, has_worked, folders: BTreeSet::new(), left: None, phase: Phase::Waiting }
    }

    fn is(&self, commands: &Detector) -> bool {
        self.commands.detector.activate == commands.activate
    }

    fn may_restart(&self, trust: &Trust) -> bool {
        self.has_worked && trust.withdrawn(&self.commands.source).is_none()
    }

    fn rolled_back(&mut self, node: &Node) -> Option<Vec<Release>> {
        self.left.as_mut()?.rolled_back(node)
    }
}

impl State {
    fn started(&mut self, track: TrackName) -> &mut [Started] {
        self.add_last_used(track);
        self.entries.started.get_mut(&track).map_or(&mut [], Vec::as_mut_slice)
    }

    /// A record that an earlier release wrote has only the commands that it last used.
    fn add_last_used(&mut self, track: TrackName) {
        if !self.entries.started.contains_key(&track) {
            let proven = self.proven(track).map(|it| Started::new(it.clone(), true));
            let unproven = self.entries.unproven.get(&track).map(|it| Started::new(it.clone(), false));
            proven.into_iter().chain(unproven).for_each(|it| self.add_started(track, it));
        }
    }

    /// Does nothing if these commands are known.
    pub(super) fn add_started(&mut self, track: TrackName, new: Started) {
        let all = self.entries.started.entry(track).or_default();
        if !all.iter().any(|it| it.is(&new.commands.detector)) {
            all.push(new);
            all.drain(..all.len().saturating_sub(MOST_STARTED));
        }
    }

    /// The record is saved with this if the commands are new, and otherwise once the load has passed.
    fn note_begun(&mut self, track: TrackName, commands: &Detector, folder: &Path) {
        let new = Started::new(self.with_source(track, commands.clone().as_recorded()), false);
        self.add_last_used(track);
        self.add_started(track, new.clone());
        for known in self.started(track).iter_mut().filter(|it| it.is(commands)) {
            known.folders.insert(folder.to_owned());
            (known.commands, known.left, known.phase) = (new.commands.clone(), None, Phase::Waiting);
        }
    }

    /// Call when these commands have loaded a model, or are known to have it loaded.
    pub(super) fn note_worked(&mut self, track: TrackName, commands: &Detector, folder: &Path) {
        let mut new = Started::new(self.with_source(track, commands.clone().as_recorded()), true);
        new.folders.insert(folder.to_owned());
        if let Some(known) = self.started(track).iter_mut().find(|it| it.is(commands) && **it != new) {
            *known = new;
            self.save();
        }
    }

    /// There are none on a boat that controls no detector, since nothing would start that again.
    fn outgoing(&mut self, track: TrackName, in_use: &Detector) -> impl Iterator<Item = &mut Started> {
        self.started(track).iter_mut().filter(move |it| is_in_control(in_use) && !it.is(in_use))
    }
}

impl DetectorRecord {
    /// `None` unless an outgoing detector has a rolled-back model, and its `stop` has yet to be begun. Otherwise the
    /// versions that are known by name.
    pub fn left_running(&self, node: &Node, track: TrackName, in_use: &Detector) -> Option<Vec<Release>> {
        let state = &mut *self.state();
        let (mut is_news, mut rolled_back) = (false, None::<Vec<_>>);
        for it in state.outgoing(track, in_use).filter(|it| it.phase != Phase::Due) {
            is_news |= it.left.is_none();
            let has_had =
                |release: &&Release| it.folders.is_empty() || it.folders.contains(&version_folder(release));
            it.left.get_or_insert_with(|| {
                LeftBehind::among(node, track, node.detector_may_have(track).filter(has_had))
            });
            it.rolled_back(node).into_iter().for_each(|all| rolled_back.get_or_insert_default().extend(all));
        }
        if is_news {
            state.save();
        }
        rolled_back
    }

    /// Call before a load or `stop`. Returns the outgoing commands that are due with it.
    pub fn note_call(&self, node: &Node, call: &DetectorCall, in_use: &Detector) -> Vec<Outgoing> {
        let (state, track) = (&mut *self.state(), call.track);
        if call.hook.loads() && in_use.activate.is_some() {
            state.note_begun(track, in_use, &call.folder);
        }
        let (trust, mut due) = (node.ledgers().trust(), Vec::new());
        let own = state.started(track).iter().find(|it| it.is(in_use));
        // An outgoing detector whose model is unknown goes with the first that the commands in use replace.
        let offered = own.filter(|it| it.has_worked).map(|it| it.folders.clone()).unwrap_or_default();
        for it in state.outgoing(track, in_use) {
            let may_restart = it.may_restart(trust);
            let had = if it.folders.is_empty() { &offered } else { &it.folders };
            let replaces_model = !call.hook.loads() || had.iter().any(|it| *it != call.folder);
            let is_due = it.phase == Phase::Due || it.phase == Phase::Waiting && replaces_model;
            if is_due && may_restart || it.rolled_back(node).is_some() {
                it.phase = Phase::Due;
                let Detector { activate, stop, .. } = it.commands.detector.clone();
                let restart = activate.filter(|_| may_restart);
                due.extend(stop.map(|stop| Outgoing { stop, restart }));
            }
        }
        if !due.is_empty() {
            state.save();
        }
        due
    }

    /// Call when a command has ended, with each `stop` that ran beside it and whether that succeeded.
    pub fn note_stopped(
        &self,
        node: &Node,
        call: &DetectorCall,
        stop: &CommandLine,
        has_succeeded: bool,
        sequel: Sequel,
    ) {
        let state = &mut *self.state();
        state.entries.started.entry(call.track).or_default().retain_mut(|it| {
            if it.phase != Phase::Due || it.commands.detector.stop.as_ref() != Some(stop) {
                return true;
            }
            let may_restart = it.may_restart(node.ledgers().trust());
            match sequel {
                // The next load may need the `activate`. Without one, to repeat the `stop` could only do harm.
                Sequel::NotLoaded => may_restart || !has_succeeded,
                Sequel::LoadedAfterRestart if may_restart => {
                    if has_succeeded {
                        *it = Started::new(it.commands.clone(), true);
                    }
                    it.folders.insert(call.folder.clone());
                    it.phase = Phase::Waiting;
                    true
                }
                Sequel::Loaded | Sequel::LoadedAfterRestart => {
                    it.phase = Phase::Failed;
                    !has_succeeded && it.rolled_back(node).is_none()
                }
            }
        });
        state.save();
    }

    /// The outgoing commands whose `stop` runs beside that of those `in_use`, if there is no node to ask.
    pub fn others_to_stop(&self, track: TrackName, in_use: &Detector) -> Vec<Detector> {
        let state = &mut *self.state();
        let mut all = Vec::from_iter(state.outgoing(track, in_use).map(|it| it.commands.clone()));
        all.retain(|it| state.trust.as_ref().is_none_or(|trust| trust.withdrawn(&it.source).is_none()));
        all.into_iter().map(|it| it.detector).filter(|it| it.stop != in_use.stop).collect()
    }
}

/// The manual has an owner give up control by setting both commands to `true`.
fn is_in_control(commands: &Detector) -> bool {
    let does_something = |line: &CommandLine| {
        !matches!(line.script().unwrap_or(&line.program).trim().rsplit('/').next(), Some("true" | ":"))
    };
    commands.activate.iter().chain(&commands.stop).any(does_something)
}
