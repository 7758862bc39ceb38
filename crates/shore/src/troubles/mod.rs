//! The causes of some alerts, and what shore holds in memory to find them.

mod no_fallback;
mod recalls;
mod stranded;

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::Version;

pub use self::no_fallback::WithoutFallback;
use crate::Alert;

#[derive(Default)]
pub(crate) struct Troubles {
    /// The alerts that this run has put in the log, and that have not ended.
    pub alerted: Vec<Alert>,
    /// When the boats with no fallback were last written down.
    no_fallback_logged_at: Option<Time>,
    /// The versions that shore should have, and that no station is known to, and since when.
    lacking: BTreeMap<Version, Time>,
}
