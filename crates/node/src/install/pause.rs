//! What a station still asks for while the operator has paused deliveries: only the bytes by which it, or a boat that it
//! relays a model for, gets a sound model. It keeps every chunk that it has, and serves whoever asks.

use driftnet_release::{BitSet, Part, Release};

use super::{Installed, builder::BuildPlan};
use crate::{chunks::Want, context::Context, ledger::Ledger};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pause {
    None,
    InForce,
    /// The boat has no model of this track to run, so its own goals go on.
    WithoutAModel,
}

impl Pause {
    pub fn of(cx: &Context, ledger: &Ledger, installed: &Installed, detector_is_stopped: bool) -> Self {
        let can_run =
            |it: &Release| (it.is_factory() || ledger.allows(it, cx.id)) && !installed.did_not_load(it);
        let has_a_model = || ledger.factory().is_blank() || installed.sound().any(can_run);
        match cx.is_paused {
            false => Self::None,
            true if cx.id.is_shore() || !detector_is_stopped && has_a_model() => Self::InForce,
            true => Self::WithoutAModel,
        }
    }

    /// Whether nothing is to be fetched towards one of the station's own goals. A damaged version may be its fallback.
    pub fn withholds(self, goal: &Release, installed: &Installed) -> bool {
        self == Self::InForce && !installed.is_damaged(goal)
    }

    /// For a delta that the station fetches only because every boat does.
    pub fn applied_to(self, want: Want) -> Want {
        if self == Self::None { want } else { Want { chunks: BitSet::default(), ..want } }
    }
}

impl BuildPlan {
    /// Takes back what was asked for since there were so many wants and searches. A delta stays listed, and so on the disk.
    pub(super) fn ask_for_nothing_since(&mut self, (wants, sought): (usize, usize)) {
        let deltas = self.wants.split_off(wants).into_iter().filter(|it| it.part == Part::Delta);
        self.wants.extend(deltas.map(|it| Pause::InForce.applied_to(it)));
        self.sought.truncate(sought);
    }
}
