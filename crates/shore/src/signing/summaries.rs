//! Signs each track's [summary](driftnet_release::Summary), by which one hello proves all of its rollbacks.
//! Also signs the record of a rollback that has come only in a summary.

use std::time::Duration;

use driftnet_base::seconds;

use super::Signing;
use crate::context::Context;

/// A summary waits this long, so that it keeps no rollback from the signer or the air. So does a missing record, which
/// may be on its way.
const DELAY: Duration = seconds(10);

impl Signing {
    pub fn review_summaries(&mut self, cx: &mut Context) {
        let ledgers = cx.node.ledgers();
        let rollback = ledgers.iter().find_map(|ledger| ledger.rollback_due());
        let summary =
            ledgers.iter().find_map(|ledger| ledger.summary_due()).filter(|_| ledgers.need_summaries());
        let is_due = rollback.is_some() || summary.is_some();
        self.summary_due_since = is_due.then(|| self.summary_due_since.unwrap_or(cx.now));
        // The signer's own check tries it again, and reports it.
        if self.failed_last_time() || self.summary_due_since.is_none_or(|since| cx.now - since < DELAY) {
            return;
        }
        if let Some(rollback) = rollback {
            if let Ok(record) = self.sign(cx, |key, trust| rollback.sign(key, trust)) {
                cx.node.record_summarys_rollback(record);
            }
        } else if let Some(summary) = summary
            && let Ok(signed) = self.sign(cx, |key, trust| summary.sign(key, trust))
        {
            cx.node.hear_summary(&signed);
        }
    }
}
