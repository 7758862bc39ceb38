//! Whether the neighbours' digests suggest that this station lacks some record. Activation waits while they do. A digest is
//! only a claim, so every such wait is bounded.

use std::collections::BTreeMap;

use driftnet_base::{Neighbour, Recent, Time};
use driftnet_release::{BoatId, Content, Epoch, Record, Release, TrackName};

use super::{rollbacks, timers};
use crate::{
    air::{Interface, Interfaces},
    context::Context,
    ledger::Ledgers,
    wire::Digest,
};

const DIGESTS_KEPT: usize = 16;

pub(super) struct Doubt {
    /// This station's recent digests. A neighbour with one of them has no record that this station lacks.
    own_digests: Recent<Digest, DIGESTS_KEPT>,
    /// The recent hashes of its rollbacks.
    own_hashes: Recent<u64, DIGESTS_KEPT>,
    /// Until when some neighbour is taken to have a rollback that its digest hides. No later hello can end this.
    hidden_until: Time,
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
        let mut own_hashes = Recent::default();
        own_hashes.push(rollbacks::hash(ledgers));
        Self {
            own_digests,
            own_hashes,
            hidden_until: Time(0),
            behind_until: BTreeMap::new(),
            amended_until: Time(0),
        }
    }

    /// Call once the ledger holds the record.
    pub fn learnt(&mut self, now: Time, ledgers: &Ledgers, record: &Record) {
        self.own_digests.push(ledgers.digest());
        self.own_hashes.push(rollbacks::hash(ledgers));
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

    /// Takes in the hash of a neighbour's rollbacks. Returns whether it shows a difference that its digest does not.
    pub fn reveals_a_rollback(
        &mut self,
        cx: &Context,
        interface: &Interface,
        ledgers: &Ledgers,
        sender: BoatId,
        hash: u64,
    ) -> bool {
        let Some(neighbour) = interface.neighbours.get(sender).filter(|it| !self.differs(it)) else {
            return false;
        };
        if !self.own_hashes.contains(&hash) {
            self.hidden_until = cx.now + timers::DOUBT_TIMEOUT;
            return true;
        }
        // With one of this station's earlier hashes, it is the neighbour that lacks a rollback.
        Digest(neighbour.digest) == ledgers.digest() && hash != rollbacks::hash(ledgers)
    }

    pub fn any_differs_lately(&self, cx: &Context, interfaces: &Interfaces) -> bool {
        cx.now < self.hidden_until
            || interfaces
                .iter()
                .flat_map(|it| it.neighbours.iter())
                .any(|(_, it)| cx.now - it.greeted_at < timers::DOUBT_TIMEOUT && self.differs(it))
    }

    /// The digests that suggest a record which this station lacks. The empty one stands for a hidden rollback.
    pub fn claims(&self, now: Time, interfaces: &Interfaces) -> Vec<Digest> {
        let differing = interfaces.neighbours().filter(|(_, it)| self.differs(it));
        differing
            .map(|(_, it)| Digest(it.digest))
            .chain((now < self.hidden_until).then(Digest::default))
            .collect()
    }

    /// Whether new rollbacks or amendments arrived recently and a neighbour still differs, so that the rollback of `next` may be missing.
    pub fn is_behind(&self, cx: &Context, interfaces: &Interfaces, next: &Release) -> bool {
        cx.now < self.expects_rollbacks_until(cx.now, next.track(), next.epoch).max(self.amended_until)
            && (cx.now < self.hidden_until || interfaces.neighbours().any(|(_, it)| self.differs(it)))
    }

    fn expects_rollbacks_until(&self, now: Time, track: TrackName, epoch: Epoch) -> Time {
        let since = self.behind_until.range((track, epoch)..).take_while(|((of, _), _)| *of == track);
        since.map(|(_, &until)| until).fold(now, Time::max)
    }
}
