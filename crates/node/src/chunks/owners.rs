//! A thief with the release key can make two releases share a stream's number. Whatever is remembered under a number
//! assumes one layout, so the first keeps it until long after its last use.

use std::collections::BTreeMap;

use driftnet_base::{StreamId, Time};
use driftnet_release::ReleaseId;

use super::timers::OWNER_LIFETIME;

/// Each stream's release, and the time since which the stream has not been in use.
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
            unused_since.is_none_or(|since| now - since < OWNER_LIFETIME)
        });
    }
}
