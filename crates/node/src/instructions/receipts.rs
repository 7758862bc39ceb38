//! When a boat tells shore that it obeys a pause. Shore does not answer, so the boat repeats itself, ever more seldom.

use std::collections::BTreeMap;

use driftnet_base::{Time, backoff};
use driftnet_release::{Epoch, PauseOrder, ReleaseId};

use crate::{timers, wire::Priority};

#[derive(Default)]
pub(crate) struct Receipts(BTreeMap<(Epoch, ReleaseId), Sent>);

#[derive(Default)]
struct Sent {
    number: u32,
    times: u32,
    last_at: Time,
    prompts: u32,
}

impl Receipts {
    /// The pauses among those `obeyed` whose receipts are to leave now. `prompts` rises when shore may have lost track of
    /// the boat.
    pub fn take_due(
        &mut self,
        now: Time,
        epoch: Epoch,
        obeyed: &[PauseOrder],
        prompts: u32,
    ) -> Vec<(PauseOrder, Priority)> {
        self.0.retain(|&key, sent| {
            obeyed.iter().any(|it| ((epoch, it.release), it.number) == (key, sent.number))
        });
        let if_due = |&order: &PauseOrder| {
            let sent = self.0.entry((epoch, order.release)).or_default();
            let repeats = if prompts == sent.prompts { sent.times.saturating_sub(1) } else { 0 };
            let wait = backoff(timers::MIN_RECEIPT_RETRY, repeats, timers::MAX_RECEIPT_RETRY);
            (sent.times == 0 || now - sent.last_at >= wait).then(|| {
                // The operator is waiting for the first, even while a release moves.
                let priority = if sent.times == 0 { Priority::Urgent } else { Priority::Soon };
                *sent = Sent { number: order.number, times: sent.times + 1, last_at: now, prompts };
                (order, priority)
            })
        };
        obeyed.iter().filter_map(if_due).collect()
    }
}
