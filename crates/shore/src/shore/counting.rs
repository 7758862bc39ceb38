//! Keeps shore's [`Countdowns`] in step with its holds and stages, its disk and the other shores.

use driftnet_base::Time;
use driftnet_release::Stage;
use driftnet_store::Job;

use super::Shore;
use crate::{
    backhaul::Body,
    countdowns::{Countdowns, Counts, Wait},
};

pub(super) struct Counting {
    pub countdowns: Countdowns,
    /// One save is under way at most, so that a disk which hangs piles none up.
    pub is_saving: bool,
}

impl Counting {
    pub fn resume(now: Time, saved: Option<&[u8]>) -> Self {
        let counts = saved.and_then(Counts::decode).unwrap_or_default();
        Self { countdowns: Countdowns::resume(now, counts), is_saving: false }
    }
}

impl Shore {
    pub(super) fn count_down(&mut self) {
        let holds = self.state.instructions.all_holds().filter_map(|it| it.wait());
        let stages = self.node.ledgers().iter().flat_map(|ledger| ledger.staged());
        let Counting { countdowns, is_saving } = &mut self.counting;
        countdowns.follow(self.now, holds.chain(stages.filter_map(|(_, stage)| holdback_of(stage))));
        let Some(counts) = countdowns.poll_counts(self.now) else { return };
        if !std::mem::replace(is_saving, true) {
            self.out.job(Job::SaveCountdowns(counts.encode()));
        }
        if self.cluster.is_some() {
            self.backhaul.tell_shores(&Body::Countdowns(counts));
        }
    }

    /// How much longer a release's newest stage holds boats back. `None` if it holds none.
    pub(crate) fn hold_back_left_s(&self, stage: &Stage) -> Option<u32> {
        holdback_of(stage).map(|wait| self.counting.countdowns.left_s(self.now, wait))
    }
}

fn holdback_of(stage: &Stage) -> Option<Wait> {
    (!stage.plan.lots.held.is_empty()).then_some(Wait::Holdback {
        release: stage.release,
        signed_at: stage.plan.signed_at.0,
        length_s: stage.hold_back_s,
    })
}
