//! When the verdict's alert wakes somebody.
//!
//! The verdict looks at one moment, and reports arrive one by one, so at the edge of a storm it can alert for a few seconds.
//! A restart of shore does the opposite: it loses the reports that an alert rested on.

use std::time::Duration;

use driftnet_base::Time;

use super::{Finding, Verdict};
use crate::timers::{ALERT_DELAY, INHERITED_ALERT_TIMEOUT, LATE_ALERT_DELAY};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Alarm {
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
        let must_last = if is_late_doubt { LATE_ALERT_DELAY } else { ALERT_DELAY };
        let hears_all = finding.evidence.staged.boats >= finding.evidence.included;
        let is_settled =
            finding.verdict == Verdict::Healthy && hears_all || since_start >= INHERITED_ALERT_TIMEOUT;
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
