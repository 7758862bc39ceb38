//! How one of several shores answers a question: after a read of the shared log that began later, or else with a mark.

use driftnet_base::Time;
use serde::{Deserialize, Serialize};

use super::Cluster;
use crate::{
    context::Context,
    findings::Unproven,
    timers::{MAJORITY_TIMEOUT, QUESTION_TIMEOUT},
};

/// How long a question waits for that read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum Patience {
    /// For a question that stands before a rollback.
    None,
    #[default]
    Brief,
    /// As long as an order would.
    Full,
}

impl Cluster {
    pub fn may_answer(&self, cx: &Context, now: Time, asked_at: Time, patience: Patience) -> bool {
        let log = &self.log;
        log.is_read_since(asked_at)
            || match patience {
                Patience::None => true,
                Patience::Brief => {
                    log.failure.is_some()
                        || log.current_as_of >= Some(asked_at)
                        || now - asked_at >= QUESTION_TIMEOUT
                }
                Patience::Full => now >= self.deadline_for_a_read(cx, asked_at),
            }
    }

    /// A shore that has long been without a majority gives up at the first request that fails.
    pub(super) fn deadline_for_a_read(&self, cx: &Context, asked_at: Time) -> Time {
        let has_failed = self.log.failure.as_ref().is_some_and(|(at, _)| *at >= asked_at);
        let since =
            if has_failed { asked_at.min(self.log.current_as_of.unwrap_or(cx.started)) } else { asked_at };
        since + MAJORITY_TIMEOUT
    }

    /// No other shore has confirmed anything before this time that this one has not read.
    pub fn knows_all_until(&self) -> Option<Time> {
        self.log.current_as_of
    }

    pub fn unread_log(&self, asked_at: Time) -> Option<Unproven> {
        (!self.log.is_read_since(asked_at)).then(|| Unproven::CutOff { why: self.why_no_majority() })
    }
}
