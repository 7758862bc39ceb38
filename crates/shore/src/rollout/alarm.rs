//! When the verdict's alert wakes somebody.
//!
//! The verdict looks at one moment, and reports arrive one by one, so at the edge of a storm it can alert for a few seconds.
//! A restart of shore does the opposite: it loses the reports that an alert rested on.

use std::time::Duration;

use driftnet_base::{Time, seconds};

use super::{Finding, Verdict};
use crate::LATELY;

/// An alert must last this long, in which every boat that is being watched reports again.
const MUST_LAST: Duration = seconds(60);
/// Shore looks at a stage that has passed for ever, so chance alone raises a doubt now and then. Such a doubt must outlast
/// the five minutes of measurements that it began with.
const LATE_DOUBT_MUST_LAST: Duration = seconds(300);
/// By this long after a start, the verdict has noticed again which boats are missing.
const RELEARNT_AFTER: Duration = seconds(2 * LATELY.as_secs());

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Alarm {
    Quiet,
    Pending {
        since: Time,
    },
    Raised,
    /// The alarm was raised before shore started, and nothing has settled it since.
    Inherited,
}

impl Alarm {
    /// `logged` is the last finding on the stage in the audit log.
    pub fn after(logged: Option<&Finding>) -> Self {
        if logged.is_some_and(|finding| finding.alert) { Self::Inherited } else { Self::Quiet }
    }

    /// `is_late_doubt` is whether the alert is only for odds that fall short of a recall, after the stage has passed.
    pub fn updated(self, finding: &Finding, is_late_doubt: bool, now: Time, since_start: Duration) -> Self {
        let must_last = if is_late_doubt { LATE_DOUBT_MUST_LAST } else { MUST_LAST };
        let hears_all = finding.evidence.staged.boats >= finding.evidence.included;
        let is_settled = finding.verdict == Verdict::Healthy && hears_all || since_start >= RELEARNT_AFTER;
        match self {
            Self::Inherited if !is_settled && finding.verdict != Verdict::Sick => self,
            _ if !finding.alert => Self::Quiet,
            Self::Quiet => Self::Pending { since: now },
            Self::Pending { since } if now - since < must_last => self,
            _ => Self::Raised,
        }
    }

    pub fn is_raised(self) -> bool {
        matches!(self, Self::Raised | Self::Inherited)
    }
}
