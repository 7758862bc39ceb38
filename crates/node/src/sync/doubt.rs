//! Whether the neighbours' digests suggest that this station lacks some record. Activation waits while they do. A digest is
//! only a claim, so every such wait is bounded.

use std::collections::BTreeMap;

use driftnet_base::{Neighbour, Recent, Time};
use driftnet_release::{Content, Epoch, Record, Release, TrackName};

use super::timers;
use crate::{ledger::Ledgers, link::Link, wire::Digest};

const DIGESTS_KEPT: usize = 16;

pub(super) struct Doubt {
    /// This station's recent digests. A neighbour with one of them has no record that this station lacks.
    own_digests: Recent<Digest, DIGESTS_KEPT>,
    /// Until when more rollbacks are expected, for each track and epoch. A retired key can still sign rollbacks, and must not
    /// delay a later key's release.
    behind_until: BTreeMap<(TrackName, Epoch), Time>,
    /// Until when an amendment, which may be the key to a rollback on any track, counts as a new rollback does.
    amended_until: Time,
}

impl Doubt {
    pub fn new(ledgers: &Ledgers) -> Self {
        let mut own_digests = Recent::default();
        own_digests.push(Digest::default());
        own_digests.push(ledgers.digest());
        Self { own_digests, behind_until: BTreeMap::new(), amended_until: Time(0) }
    }

    /// Call once the ledger holds the record.
    pub fn learnt(&mut self, now: Time, ledgers: &Ledgers, record: &Record) {
        self.own_digests.push(ledgers.digest());
        if let Content::Amendment(_) = record.content {
            self.amended_until = now + timers::BEHIND_PER_ROLLBACK;
        }
        if let Content::Rollback(rollback) = &record.content {
            let until = self.expects_rollbacks_until(now, rollback.track, rollback.epoch)
                + timers::BEHIND_PER_ROLLBACK;
            self.behind_until.retain(|_, until| *until > now);
            self.behind_until.insert((rollback.track, rollback.epoch), until.min(now + timers::MAX_BEHIND));
        }
    }

    pub fn is_own(&self, digest: &Digest) -> bool {
        self.own_digests.contains(digest)
    }

    /// Whether the neighbour's last hello suggests a record that this station lacks.
    pub fn differs(&self, neighbour: &Neighbour) -> bool {
        !self.is_own(&Digest(neighbour.digest))
    }

    pub fn any_differs_lately(&self, link: &Link) -> bool {
        link.neighbours
            .iter()
            .any(|(_, it)| link.now - it.greeted_at < timers::DOUBT_TIMEOUT && self.differs(it))
    }

    /// Whether new rollbacks or amendments arrived recently and a neighbour still differs, so that the rollback of `next` may be missing.
    pub fn is_behind(&self, link: &Link, next: &Release) -> bool {
        link.now < self.expects_rollbacks_until(link.now, next.track(), next.epoch).max(self.amended_until)
            && link.neighbours.iter().any(|(_, neighbour)| self.differs(neighbour))
    }

    fn expects_rollbacks_until(&self, now: Time, track: TrackName, epoch: Epoch) -> Time {
        let since = self.behind_until.range((track, epoch)..).take_while(|((of, _), _)| *of == track);
        since.map(|(_, &until)| until).fold(now, Time::max)
    }
}
