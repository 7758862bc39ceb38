//! Signs each track's [summary](driftnet_release::Summary), by which one hello proves all of its rollbacks.

use std::time::Duration;

use driftnet_base::seconds;

use super::Shore;

/// A summary waits this long, so that it keeps no rollback from the signer or the air.
const DELAY: Duration = seconds(10);

impl Shore {
    pub(super) fn review_summaries(&mut self) {
        let ledgers = self.node.ledgers();
        let due = ledgers.iter().find_map(|ledger| ledger.summary_due()).filter(|_| ledgers.need_summaries());
        self.summary_due_since = due.as_ref().map(|_| self.summary_due_since.unwrap_or(self.now));
        // The signer's own check tries it again, and reports it.
        let signer_fails = self.outside_key.as_ref().is_some_and(|key| key.failed_last_time());
        if let Some((summary, since)) = due.zip(self.summary_due_since)
            && self.now - since >= DELAY
            && !signer_fails
            && let Ok(signed) = self.sign(|key, trust| summary.sign(key, trust))
        {
            self.node.hear_summary(&signed);
        }
    }
}
