//! A thief with the release key can make two releases share a stream's number. Whatever is remembered under a number
//! assumes one layout, so the first keeps it until long after its last use.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{StreamId, Time, seconds};
use driftnet_release::ReleaseId;

/// Longer than any download, upload or schedule outlasts its stream.
const KEPT_FOR: Duration = seconds(600);

/// Each with the time since which it has not been in use.
#[derive(Default)]
pub(super) struct Owners(BTreeMap<StreamId, (ReleaseId, Option<Time>)>);

impl Owners {
    /// Returns whether the number is this release's.
    pub fn claim(&mut self, stream: StreamId, release: ReleaseId) -> bool {
        self.0.entry(stream).or_insert((release, None)).0 == release
    }

    pub fn has(&self, stream: StreamId) -> bool {
        self.0.contains_key(&stream)
    }

    pub fn review(&mut self, now: Time, is_in_use: impl Fn(StreamId) -> bool) {
        self.0.retain(|&stream, (_, unused_since)| {
            *unused_since = unused_since.or(Some(now)).filter(|_| !is_in_use(stream));
            unused_since.is_none_or(|since| now - since < KEPT_FOR)
        });
    }
}
