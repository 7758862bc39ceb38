//! How the root moves stations from one [branch](crate::Branch) of the amendments to another.
//!
//! Invariants, for a station that crosses:
//! - The root key in force at the end of its own branch has signed that. A retired key can move no station.
//! - The other branch has repeated each revocation, each retirement of a key and each rollback of the station's own.
//! - It changes branches in one step, and so never believes a key that either branch has retired.
//!
//! journal/434-crossing-between-branches.md has the argument.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Branch, Change, Declared, Epoch, Hash, Keys, Public, Record, RecordId, Rollback, Roster,
    SigningKey, TrackName, Trust, Verified, Version, role,
    signed::{self, Statement, Tracked, kind},
};

/// The root's order to the stations on one branch that they follow another.
///
/// Programs that do not know crossings must pass them on, and must go on following the chain. So a crossing is no record of
/// its own. It rides in a [roll call](Change::roll_call) of the branch that it leads to, in the place of shore's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    /// It is for the stations whose last amendment is one of these.
    pub leaves: BTreeSet<RecordId>,
    /// The amendment before the roll call, whose name vouches for all of that branch.
    pub joins: Hash,
    /// Signed under that branch's keys, in the place of those that the station's own keys signed.
    pub rollbacks: Vec<Bytes>,
}

impl Statement for Crossing {
    const KIND: u8 = kind::CROSSING;
    type Signer = role::Root;
}

/// Something that one branch has taken away, and that another has not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Omission {
    Revocation(BoatId),
    /// The frame key has not been replaced.
    FrameKey,
    /// The key of this role is still in force.
    Key(&'static str),
    TrackKey(TrackName),
    /// The other branch must have closed every epoch that this one has begun, since their keys may differ. So must it the one in
    /// which this branch founded a track whose name the other uses too.
    Rotation,
    Rollback(TrackName, Version),
}

impl Crossing {
    /// For the stations whose last amendment is one of `leaves`, to the chain of `target` and its next amendment.
    pub fn new(leaves: BTreeSet<RecordId>, target: &Trust, rollbacks: Vec<Bytes>) -> Self {
        Self { leaves, joins: target.next_link().1, rollbacks }
    }

    pub fn sign<K: SigningKey<role::Root>>(&self, root: &K, trust: &Trust) -> Result<Bytes, K::Error> {
        signed::sign_with(self, root, trust.fleet())
    }

    /// The amendment that carries these signed crossings.
    pub fn carrier(signed: &[Bytes], fleet: &Roster, shore: Public<role::Boat>) -> Change {
        let mut roll_call = Change::roll_call(fleet, shore);
        if let Change::Enrol { boats, .. } = &mut roll_call {
            boats[0].name = Vec::from_iter(signed.iter().map(hex::encode)).join(" ");
        }
        roll_call
    }

    fn carried_by(change: &Change) -> impl Iterator<Item = Vec<u8>> {
        let text = match change {
            Change::Enrol { boats, .. } if change.is_roll_call() => &boats[0].name,
            _ => "",
        };
        text.split_whitespace().filter_map(|word| hex::decode(word).ok())
    }
}

impl Trust {
    /// The rule. Returns the crossing by which a station with this chain, and these `rollbacks`, must follow `other` instead.
    pub fn crossing_to(&self, other: &Self, rollbacks: &[Rollback]) -> Option<Crossing> {
        self.fork_with(other)?;
        let ((own_last, _), (_, carrier)) = (self.chain.last()?, other.chain.last()?);
        let signed = Crossing::carried_by(&carrier.change)
            .filter_map(|bytes| signed::verify::<Crossing>(&bytes, &self.keys().root, self.fleet()).ok());
        signed.map(|(crossing, _)| crossing).find(|crossing| {
            crossing.leaves.contains(own_last)
                && crossing.joins == carrier.previous
                && self.omitted_by(other, rollbacks, &crossing.rollbacks).is_empty()
        })
    }

    /// What a station with this chain and these `rollbacks` would lose, if it followed `other` and took the `repeated` ones.
    pub fn omitted_by(&self, other: &Self, rollbacks: &[Rollback], repeated: &[Bytes]) -> Vec<Omission> {
        let Some(place) = self.fork_with(other) else { return Vec::new() };
        let shared = self.before(place);
        let mut omitted = Vec::from_iter(self.revocations_omitted_by(other, place).map(Omission::Revocation));
        let keeps_frame_key =
            self.generation() > shared.generation() && other.generation() == shared.generation();
        omitted.extend(keeps_frame_key.then_some(Omission::FrameKey));
        omitted.extend(self.retirements_omitted_by(other));
        let has_own_epoch = self.epoch() > shared.epoch() && other.epoch() <= self.epoch();
        omitted.extend((has_own_epoch || self.has_a_rival_track_in(other)).then_some(Omission::Rotation));
        // A rollback under the shared keys verifies on both branches.
        let repeated = Vec::from_iter(repeated.iter().filter_map(|bytes| other.signed_rollback(bytes)));
        let lost = rollbacks.iter().filter(|own| {
            let is_repeated = |it: &Rollback| (it.track, it.version) == (own.track, own.version);
            own.epoch > shared.epoch()
                && other.has_kept(own.track, own.version)
                && !repeated.iter().any(is_repeated)
        });
        omitted.extend(lost.map(|own| Omission::Rollback(own.track, own.version)));
        omitted
    }

    /// Whether the boat was enrolled by the amendment at this place, or by a later one.
    pub fn has_enrolled_since(&self, place: u32, boat: BoatId) -> bool {
        self.changes().skip(place as usize).any(|change| {
            matches!(change, Change::Enrol { boats, .. } if !change.is_roll_call() && boats.iter().any(|it| it.id == boat))
        })
    }

    /// A boat that only this branch has enrolled is none of the other's, where its number may be another boat's.
    fn revocations_omitted_by(&self, other: &Self, place: u32) -> impl Iterator<Item = BoatId> {
        let revoked = self.changes().filter_map(|change| match change {
            Change::Revoke { boats, .. } => Some(boats),
            _ => None,
        });
        revoked
            .flatten()
            .copied()
            .filter(move |&boat| !other.is_revoked(boat) && !self.has_enrolled_since(place, boat))
    }

    fn retirements_omitted_by(&self, other: &Self) -> Vec<Omission> {
        let earlier =
            Vec::from_iter((Epoch::FIRST.0..self.epoch().0).filter_map(|it| self.keys_of(Epoch(it))));
        let revives = |key: fn(&Keys) -> &[u8; 32]| {
            let (own, others) = (self.keys(), other.keys());
            key(&others) != key(&own) && earlier.iter().any(|old| key(old) == key(&others))
        };
        let roles = [
            ("root", revives(|keys| keys.root.as_bytes())),
            ("release", revives(|keys| keys.release.as_bytes())),
            ("rollout", revives(|keys| keys.rollout.as_bytes())),
        ];
        let is_retired = |trust: &Self, key| trust.rotations().any(|rotation| rotation.retires(key));
        // A key that only this branch has declared needs no retiring, since the other's rotation leaves that declaration out.
        let reaches_other = |own: &&Arc<Declared>| {
            other.closing(own.declaration.epoch).is_some_and(|closing| closing.stages.contains(&own.id))
                || other.declared.iter().any(|it| it.key() == own.key())
        };
        let of_tracks = Vec::from_iter(self.declared.iter().filter(reaches_other).filter_map(|it| it.key()));
        let of_tracks = of_tracks.iter().filter(|(_, key)| is_retired(self, key) && !is_retired(other, key));
        let roles =
            roles.into_iter().filter_map(|(role, is_revived)| is_revived.then_some(Omission::Key(role)));
        roles.chain(of_tracks.map(|&(track, _)| Omission::TrackKey(track))).collect()
    }

    /// Whether both branches have founded a track of one name, and no rotation of the other's has left this one's out. A
    /// station would then keep its own for good. It fetches no declarations before it crosses, so only the root can tell.
    fn has_a_rival_track_in(&self, other: &Self) -> bool {
        let mut standing =
            self.declared.iter().filter(|it| other.is_open_or_lists(it.declaration.epoch, it.id));
        standing.any(|it| other.is_founded_otherwise(it))
    }

    /// Unlike [`verify`](Self::verify), this needs no declaration of the rollback's track.
    fn signed_rollback(&self, bytes: &[u8]) -> Option<Rollback> {
        let (track, rollback) = Rollback::peek_on(bytes).ok()?;
        Rollback::verify_on(bytes, &self.keys_of(rollback.epoch)?.rollout, self.fleet()).ok()?;
        Some(Rollback { track, ..rollback }).filter(|it| self.upholds_rollback(it))
    }

    /// A station that was stopped as it crossed has both branches on its disk. Returns the chain to follow instead of this
    /// one, under which the `standing` records verified and the `refused` did not.
    pub(crate) fn crossed_among(
        &self,
        standing: &[Verified<Record>],
        refused: &[Bytes],
    ) -> Option<(Self, Crossing)> {
        let rollbacks = || Vec::from_iter(standing.iter().filter_map(|it| it.content.rollback().cloned()));
        let mut followed = None;
        refused.iter().find_map(|bytes| {
            let is_new = Branch::follow(&mut followed, self, bytes);
            let other = followed.as_ref().filter(|_| is_new)?.trust();
            Some((other.clone(), self.crossing_to(other, &rollbacks())?))
        })
    }
}
