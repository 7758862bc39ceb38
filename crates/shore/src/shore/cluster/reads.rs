//! How one of several shores answers a question: after a read of the shared log that began later, or else with a mark.

use driftnet_base::Time;
use serde::{Deserialize, Serialize};

use crate::{
    findings::Unproven,
    shore::Shore,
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

impl Shore {
    pub(crate) fn begin_question(&mut self, now: Time) {
        self.listen();
        self.node.set_time(now);
        self.now = now;
        self.read_shared_log_now();
    }

    pub(crate) fn may_answer(&self, now: Time, asked_at: Time, patience: Patience) -> bool {
        let unread = self.cluster.as_ref().map(|it| &it.log).filter(|log| !log.is_read_since(asked_at));
        unread.is_none_or(|log| match patience {
            Patience::None => true,
            Patience::Brief => {
                log.failure.is_some()
                    || log.current_as_of >= Some(asked_at)
                    || now - asked_at >= QUESTION_TIMEOUT
            }
            Patience::Full => now >= self.deadline_for_a_read(asked_at),
        })
    }

    /// A shore that has long been without a majority gives up at the first request that fails.
    pub(super) fn deadline_for_a_read(&self, asked_at: Time) -> Time {
        let log = self.cluster.as_ref().map(|it| &it.log);
        let failed = log.filter(|log| log.failure.as_ref().is_some_and(|(at, _)| *at >= asked_at));
        failed.map_or(asked_at, |log| asked_at.min(log.current_as_of.unwrap_or(self.started)))
            + MAJORITY_TIMEOUT
    }

    /// No other shore has confirmed anything before this time that this one has not read.
    pub(crate) fn knows_all_until(&self) -> Option<Time> {
        self.cluster.as_ref().map_or(Some(Time::NEVER), |it| it.log.current_as_of)
    }

    pub(crate) fn unread_log(&self, asked_at: Time) -> Option<Unproven> {
        let cluster = self.cluster.as_ref()?;
        (!cluster.log.is_read_since(asked_at)).then(|| Unproven::CutOff { why: cluster.why_no_majority() })
    }
}
