//! Keeps shore's [`Countdowns`] in step with its holds and stages, its disk and the other shores.

use driftnet_base::Time;
use driftnet_node::{Ledgers, Outputs};
use driftnet_release::Stage;
use driftnet_store::Job;

use crate::{
    countdowns::{Countdowns, Counts, Wait},
    log::State,
    view::Event,
};

pub(crate) struct Counting {
    countdowns: Countdowns,
    /// One save is under way at most, so that a disk which hangs piles none up.
    is_saving: bool,
    counted_at: Time,
}

impl Counting {
    pub(super) fn resume(now: Time, saved: Option<&[u8]>) -> Self {
        let counts = saved.and_then(Counts::decode).unwrap_or_default();
        Self { countdowns: Countdowns::resume(now, counts), is_saving: false, counted_at: now }
    }

    /// Returns the counts, if it is time to save them and to tell the other shores. The `idle` waits have stood still since
    /// the last call.
    pub fn count_down(
        &mut self,
        now: Time,
        state: &State,
        (ledgers, idle): (&Ledgers, &[Wait]),
        out: &mut Outputs<Event>,
    ) -> Option<Counts> {
        let holds = state
            .instructions
            .all_holds()
            .filter_map(|it| it.wait())
            .chain(state.air_order.map(|it| it.wait()));
        let stages = ledgers.iter().flat_map(|ledger| ledger.staged());
        self.countdowns.follow(now, holds.chain(stages.filter_map(|(_, stage)| holdback_of(stage))));
        let since = std::mem::replace(&mut self.counted_at, now);
        idle.iter().for_each(|&wait| self.countdowns.stand_still(now, wait, since));
        let counts = self.countdowns.poll_counts(now)?;
        if !std::mem::replace(&mut self.is_saving, true) {
            out.job(Job::SaveCountdowns(counts.encode()));
        }
        Some(counts)
    }

    pub fn handle_saved(&mut self) {
        self.is_saving = false;
    }

    /// Takes another shore's counts.
    pub fn merge(&mut self, now: Time, counts: Counts) {
        self.countdowns.merge(now, counts);
    }

    pub fn spent_s(&self, now: Time, wait: Wait) -> u32 {
        self.countdowns.spent_s(now, wait)
    }

    /// How much longer a release's newest stage holds boats back. `None` if it holds none.
    pub fn hold_back_left_s(&self, now: Time, stage: &Stage) -> Option<u32> {
        holdback_of(stage).map(|wait| self.countdowns.left_s(now, wait))
    }
}

pub(crate) fn holdback_of(stage: &Stage) -> Option<Wait> {
    (!stage.plan.lots.held.is_empty()).then_some(Wait::Holdback {
        release: stage.release,
        signed_at: stage.plan.signed_at.0,
        length_s: stage.hold_back_s,
    })
}
