//! What a boat says of the group mates that its report names as lost. A report has one encoding, so this goes just ahead of
//! it, and travels as a report does. Earlier releases pass it on, and ignore it.

use bytes::Bytes;
use driftnet_verdict::{LastWord, MOST_LOST};
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Roster, Secret, Stamp, TrackName, Trust, Verified, VerifyError, role,
    signed::{self, Statement, kind},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWords {
    pub track: TrackName,
    pub witness: BoatId,
    /// That of the report, so that no replay of an older one counts.
    pub stamp: Stamp,
    pub words: Vec<LastWord>,
}

impl Statement for LastWords {
    const KIND: u8 = kind::LAST_WORDS;
    type Signer = role::Boat;
}

impl LastWords {
    pub fn sign(&self, key: &Secret<role::Boat>, trust: &Trust) -> Bytes {
        signed::sign(self, key, trust.fleet())
    }

    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let Self { track, witness, words, .. } = signed::peek(bytes)?;
        let is_repeated = |at: usize| words[..at].iter().any(|it| it.boat == words[at].boat);
        if words.len() > MOST_LOST || (0..words.len()).any(is_repeated) {
            return Err(VerifyError::Malformed);
        }
        trust.factory_of(track).ok_or(VerifyError::UnknownTrack(track))?;
        let member = roster.member(trust, witness).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &member.key, trust.fleet())?.0))
    }
}
