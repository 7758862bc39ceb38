//! Promise 1: a boat never activates or relays corrupt or forged bytes.

use super::{Breach, Log, log::Signed};
use crate::history::Happening;

pub(super) fn check(log: &Log, signed: &Signed) -> Vec<Breach> {
    let breaches = log.entries.iter().filter_map(|entry| {
        let what = match entry.event {
            Happening::Running { version, hash } => match signed.models.get(version) {
                Some(&(at, true_hash)) if at <= entry.t && true_hash == hash => return None,
                Some(_) => format!("ran other bytes than were published as version {version}"),
                None => format!("ran version {version}, which was never published"),
            },
            Happening::SentBad { version } => format!("sent a wrong symbol of version {version}"),
            Happening::FalseDelivery { version } => {
                format!("said that it held version {version}, which is not verified and synced on its disk")
            }
            _ => return None,
        };
        Some((entry.t, what))
    });
    breaches.collect()
}
