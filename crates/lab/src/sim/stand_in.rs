//! The stand-in for a simulated boat's detector, which outlives the daemon as a real detector does.

use std::{collections::BTreeMap, sync::Arc};

use driftnet_node::{Answer, DetectorCall, Hook};
use driftnet_release::TrackName;
use driftnet_store::current_link;

use super::{daemon::Work, disk::MemoryDisk, world::World};
use crate::{
    history::Happening,
    misbehaviour::{Misbehaviour, SLOWNESS},
    model::MODEL_FILE,
    moment::Reply,
    scenario::Version,
    units::{Micros, SECOND},
};

/// The daemon's default `activate_limit`.
const ACTIVATE_LIMIT: Micros = 20 * SECOND;
/// And its default `may_switch_limit`.
const MAY_SWITCH_LIMIT: Micros = 10 * SECOND;

#[derive(Default)]
pub(super) struct StandIn {
    /// `None` unless the scenario has named this boat's detector.
    pub misbehaviour: Option<Misbehaviour>,
    pub reply: Reply,
    /// The versions that the detector fails to load.
    pub duds: Vec<Version>,
    /// What the detector has loaded on each track.
    pub has: BTreeMap<TrackName, Version>,
}

impl StandIn {
    /// The effects of a command, each with its delay. To load a model, the stand-in hashes what it finds on the disk.
    pub fn call(&self, call: DetectorCall, disk: &Arc<MemoryDisk>, world: &World) -> Vec<(Micros, Work)> {
        let DetectorCall { track, hook, version, folder } = call;
        let load = world.load_times[&track];
        let answer = |after, ok| (after, Work::Answer { track, hook, answer: Answer::of(ok) });
        let (loads_after, answers_after) = match (hook, self.misbehaviour.unwrap_or_default()) {
            (_, Misbehaviour::Unstartable) => {
                return vec![(0, Work::Answer { track, hook, answer: Answer::DidNotRun })];
            }
            (Hook::Stop | Hook::Activate | Hook::ActivateFolder, Misbehaviour::Deaf) => {
                return vec![answer(ACTIVATE_LIMIT, false)];
            }
            (Hook::Stop, _) => return vec![(0, Work::Seen(track, Happening::Stopped)), answer(0, true)],
            (Hook::Check, Misbehaviour::Spoils) => {
                return vec![answer(0, disk.flip(&folder.join(MODEL_FILE), 0).is_ok())];
            }
            (Hook::MaySwitch, _) => {
                let failure = |after| (after, Work::Answer { track, hook, answer: Answer::DidNotRun });
                let yes = (0, Work::Seen(track, Happening::SaidYes { version: version.0 }));
                return match self.reply {
                    Reply::Yes => vec![yes, answer(0, true)],
                    Reply::No => vec![answer(0, false)],
                    Reply::Fails => vec![failure(0)],
                    Reply::Hangs => vec![failure(MAY_SWITCH_LIMIT)],
                };
            }
            (Hook::Check | Hook::Health, _) => return vec![answer(0, true)],
            (Hook::ActivateFolder, Misbehaviour::OnlyCurrent) => {
                return vec![(0, Work::Answer { track, hook, answer: Answer::unset(hook) })];
            }
            (_, Misbehaviour::Refuses) => return vec![answer(load, false)],
            (_, Misbehaviour::Hangs) => return vec![answer(ACTIVATE_LIMIT, false)],
            (_, Misbehaviour::ConfirmsLate) => (load, load.max(SLOWNESS)),
            (_, Misbehaviour::Escapes) => (load.max(SLOWNESS), load.max(SLOWNESS)),
            _ => (load, load),
        };
        let opened = disk.model_hash(&if hook == Hook::Activate { current_link(track) } else { folder });
        let Some(index) = opened.filter(|_| !self.duds.contains(&version.0)) else {
            return vec![answer(load, false)];
        };
        let hash = world.hashes.get(&index).cloned().unwrap_or_else(|| index.to_string());
        let running = Happening::Running { version: version.0, hash };
        let late = (answers_after > loads_after).then_some(Happening::WillConfirmLate);
        let seen = [running].into_iter().chain(late).map(|line| (loads_after, Work::Seen(track, line)));
        seen.chain([answer(answers_after, true)]).collect()
    }
}
