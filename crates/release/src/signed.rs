//! Signed statements: `kind ‖ body ‖ signature`.
//!
//! The signature covers a format label, the fleet's identity and the kind, so a statement means nothing
//! in another fleet or as another kind.
//!
//! A statement has exactly one encoding, and so one name. Whoever holds a key cannot pad what it signs, or say one
//! thing in many ways.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::{FleetId, Hash, Public, Role, Secret, SigningKey, TrackName};

const LABEL: &[u8] = b"driftnet statement 1";
pub(crate) const PREFIX_SIZE: usize = LABEL.len() + size_of::<FleetId>();
pub(crate) const SIGNATURE_SIZE: usize = 64;

pub type Signature = [u8; SIGNATURE_SIZE];

/// A value that passed its signature or hash check. Only this crate can make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error("it is damaged, or not in a format that this program knows")]
    Malformed,
    #[error("it is not signed by this fleet's {0} key")]
    WrongKey(&'static str),
    #[error("it follows a change of keys that is not known here; import the fleet's amendments first")]
    Early,
    #[error("it is of the track {0}, which is not known here; import the fleet's amendments first")]
    UnknownTrack(TrackName),
    #[error("it was signed before the keys were rotated, and the rotation did not keep it; sign it again")]
    Outdated,
    #[error("it is a label or a track that a rotation did not keep")]
    Lapsed,
    #[error("it contradicts an amendment known here; the root key is stolen, or its folder is an old copy")]
    Fork,
    #[error("{0}")]
    Invalid(&'static str),
}

/// The first byte of each kind of statement. Never reuse one, nor 20, which is retired.
pub(crate) mod kind {
    pub const CHARTER: u8 = 1;
    pub const ROSTER: u8 = 2;
    pub const MANIFEST: u8 = 3;
    pub const PLAIN_STAGE: u8 = 4;
    pub const ROLLBACK: u8 = 5;
    pub const AMENDMENT: u8 = 16;
    // 17 was the first kind of report.
    pub const LICENCE: u8 = 18;
    // 19 was a voucher for symbols.
    pub const TALK: u8 = 21;
    pub const SUMMARY: u8 = 22;
    pub const QUESTION: u8 = 23;
    pub const STAGE: u8 = 24;
    pub const REPORT: u8 = 25;
    pub const MISSING_LIST: u8 = 30;
    pub const TESTIMONY: u8 = 31;
    pub const DECLARATION: u8 = 40;
    pub const TRACK_MANIFEST: u8 = 41;
    pub const SCOPED_STAGE: u8 = 42;
    pub const TRACK_ROLLBACK: u8 = 43;
    pub const TRACK_REPORT: u8 = 44;
    pub const TRACK_SUMMARY: u8 = 49;
    pub const WARRANT: u8 = 50;
    pub const LOG_PIECE: u8 = 51;
    pub const JOURNAL_PIECE: u8 = 52;
    pub const CHECKPOINT: u8 = 60;
    pub const ECHO: u8 = 61;
    pub const UNIQUE_CHARTER: u8 = 70;
    pub const CROSSING: u8 = 71;
    pub const SPLIT_REPORT: u8 = 72;
    pub const AIR_ORDER: u8 = 80;
    pub const PAUSE: u8 = 90;
    pub const PAUSE_RECEIPT: u8 = 91;
    pub const VOIDED_PAUSE: u8 = 92;
    pub const POSTSCRIPT: u8 = 100;
    pub const LAST_WORDS: u8 = 110;
    pub const SLOW_RADIO: u8 = 120;
}

pub(crate) trait Statement: Serialize + DeserializeOwned {
    const KIND: u8;
    type Signer: Role;
}

/// A statement that can be about any track. Under its own kind it is about the default track. For any other it is signed
/// as a second kind, behind the track's name, so that no program can take one track's for another's.
pub(crate) trait Tracked: Statement + Clone {
    const TRACK_KIND: u8;

    fn sign_on<K: SigningKey<Self::Signer>>(
        self,
        track: TrackName,
        key: &K,
        fleet: FleetId,
    ) -> Result<Bytes, K::Error> {
        if track.is_default() { sign_with(&self, key, fleet) } else { sign_with(&(track, self), key, fleet) }
    }

    /// Reads a statement of either kind without believing it.
    fn peek_on(bytes: &[u8]) -> Result<(TrackName, Self), VerifyError> {
        if bytes.first() == Some(&Self::KIND) {
            return Ok((TrackName::DEFAULT, peek(bytes)?));
        }
        let (track, statement) = peek::<(TrackName, Self)>(bytes)?;
        if track.is_default() { Err(VerifyError::Malformed) } else { Ok((track, statement)) }
    }

    /// Checks what [`peek_on`](Self::peek_on) has read, and returns its name.
    fn verify_on(bytes: &[u8], key: &Public<Self::Signer>, fleet: FleetId) -> Result<Hash, VerifyError> {
        if bytes.first() == Some(&Self::KIND) {
            Ok(verify::<Self>(bytes, key, fleet)?.1)
        } else {
            Ok(verify::<(TrackName, Self)>(bytes, key, fleet)?.1)
        }
    }
}

impl<T: Tracked> Statement for (TrackName, T) {
    const KIND: u8 = T::TRACK_KIND;
    type Signer = T::Signer;
}

pub(crate) fn sign<T: Statement>(statement: &T, key: &Secret<T::Signer>, fleet: FleetId) -> Bytes {
    sign_with(statement, key, fleet).expect("a secret always signs")
}

pub(crate) fn sign_with<T: Statement, K: SigningKey<T::Signer>>(
    statement: &T,
    key: &K,
    fleet: FleetId,
) -> Result<Bytes, K::Error> {
    let mut bytes = encode(statement);
    bytes.extend(key.sign_name(name(&bytes, fleet))?);
    Ok(bytes.into())
}

/// In bytes, once it is signed.
pub(crate) fn size<T: Statement>(statement: &T) -> usize {
    encode(statement).len() + SIGNATURE_SIZE
}

/// Returns the statement and its name, which is the hash that was signed.
pub(crate) fn verify<T: Statement>(
    bytes: &[u8],
    key: &Public<T::Signer>,
    fleet: FleetId,
) -> Result<(T, Hash), VerifyError> {
    let (signed, signature) = bytes.split_last_chunk::<SIGNATURE_SIZE>().ok_or(VerifyError::Malformed)?;
    let name = name(signed, fleet);
    if !key.signed(&name.0, signature) {
        return Err(VerifyError::WrongKey(T::Signer::NAME));
    }
    let statement = peek(signed)?;
    if encode(&statement) != signed {
        return Err(VerifyError::Malformed);
    }
    Ok((statement, name))
}

/// Reads a statement without believing it.
pub(crate) fn peek<T: Statement>(bytes: &[u8]) -> Result<T, VerifyError> {
    let body = bytes.strip_prefix(&[T::KIND]).ok_or(VerifyError::Malformed)?;
    postcard::from_bytes(body).map_err(|_| VerifyError::Malformed)
}

pub(crate) fn encode<T: Statement>(statement: &T) -> Vec<u8> {
    postcard::to_extend(statement, vec![T::KIND]).expect("a Vec always has room")
}

fn name(signed: &[u8], fleet: FleetId) -> Hash {
    Hash(blake3::Hasher::new().update(&prefix(fleet)).update(signed).finalize().into())
}

/// What is hashed before a statement to make its name.
pub(crate) fn prefix(fleet: FleetId) -> Vec<u8> {
    [LABEL, &fleet.0.0].concat()
}
