//! Each kind of key is its own type, so that one can never be used in another's place.
//!
//! A key file is one line, `driftnet-<role>-key <hex>`: handing over the wrong file is a clear error.

use std::{fmt, marker::PhantomData};

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{Hash, VerifyError, signature_cache};

pub trait Role: Copy + Eq {
    const NAME: &'static str;
}

/// Who holds a signing key.
pub mod role {
    macro_rules! roles {
        ($($(#[$doc:meta])* $role:ident = $name:literal,)*) => {$(
            $(#[$doc])*
            #[derive(Clone, Copy, PartialEq, Eq)]
            pub enum $role {}

            impl super::Role for $role {
                const NAME: &'static str = $name;
            }
        )*};
    }

    roles! {
        /// Offline. Says which other keys are valid.
        Root = "root",
        /// Offline, or on the build machine. Signs manifests.
        Release = "release",
        /// At shore. Signs stages and rollbacks, never a model.
        Rollout = "rollout",
        /// On one station. Signs what it says of itself, and opens the frame keys that are sent to it.
        Boat = "boat",
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    #[error("this is a {found} key, but the {wanted} key is needed")]
    WrongRole { wanted: &'static str, found: String },
    #[error("this is not a Driftnet key file")]
    Malformed,
}

/// Whatever signs for a role: a [`Secret`], or a signer outside this process, which can fail.
pub trait SigningKey<R: Role> {
    /// This also carries the refusal of a statement that boats would not believe.
    type Error: From<VerifyError>;

    fn public(&self) -> Public<R>;

    /// Signs the name of a statement, in plain Ed25519. A signature from outside must be checked before it is returned.
    fn sign_name(&self, name: Hash) -> Result<crate::Signature, Self::Error>;
}

impl<R: Role> SigningKey<R> for Secret<R> {
    type Error = VerifyError;

    fn public(&self) -> Public<R> {
        self.public()
    }

    fn sign_name(&self, name: Hash) -> Result<crate::Signature, VerifyError> {
        Ok(self.sign(&name.0))
    }
}

#[derive(Clone)]
pub struct Secret<R>(ed25519_dalek::SigningKey, PhantomData<R>);

impl<R: Role> Secret<R> {
    /// `seed` must come from the operating system's random source, outside of tests.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed), PhantomData)
    }

    pub fn from_text(text: &str) -> Result<Self, KeyError> {
        parse(R::NAME, text).map(Self::from_seed)
    }

    pub fn to_text(&self) -> String {
        format(R::NAME, self.0.as_bytes())
    }

    pub fn public(&self) -> Public<R> {
        Public(self.0.verifying_key().to_bytes(), PhantomData)
    }

    /// A number that only the key's holder can work out, and that tells nothing of the key.
    pub fn lottery(&self, subject: &[u8]) -> [u8; 32] {
        blake3::derive_key("driftnet 2027-01 lottery", &[self.0.as_bytes(), subject].concat())
    }

    pub(crate) fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }

    /// X25519 on the same key pair, which Thormarker (2021) shows to be safe beside signing.
    pub(crate) fn agree(&self, other: &Public<R>) -> Option<[u8; 32]> {
        let other = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        Some(other.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).to_bytes())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Public<R>([u8; 32], PhantomData<R>);

impl<R: Role> Public<R> {
    /// `None` for bytes under which no signature would ever be believed.
    pub fn from_bytes(bytes: [u8; 32]) -> Option<Self> {
        VerifyingKey::from_bytes(&bytes).is_ok_and(|key| !key.is_weak()).then_some(Self(bytes, PhantomData))
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Enough for people to tell keys apart.
    pub fn fingerprint(&self) -> String {
        hex::encode(&self.0[..4])
    }

    pub fn has_signed(&self, name: Hash, signature: &crate::Signature) -> bool {
        self.signed(&name.0, signature)
    }

    pub(crate) fn signed(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        signature_cache::check(&self.0, signature, message, || {
            VerifyingKey::from_bytes(&self.0)
                .is_ok_and(|key| key.verify_strict(message, &Signature::from_bytes(signature)).is_ok())
        })
    }
}

impl<R: Role> fmt::Debug for Public<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} key {}", R::NAME, self.fingerprint())
    }
}

/// The secret that the whole fleet shares and that frames travel under. It keeps outsiders out; it
/// vouches for nothing, since any captured boat has it.
#[derive(Clone, PartialEq, Eq)]
pub struct FrameKey(pub [u8; 32]);

/// How many times the frame key has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

impl Generation {
    pub const FOUNDING: Self = Self(0);
}

impl FrameKey {
    const NAME: &str = "frame";

    pub fn from_text(text: &str) -> Result<Self, KeyError> {
        parse(Self::NAME, text).map(Self)
    }

    pub fn to_text(&self) -> String {
        format(Self::NAME, &self.0)
    }
}

fn format(role: &str, secret: &[u8; 32]) -> String {
    format!("driftnet-{role}-key {}\n", hex::encode(secret))
}

fn parse(wanted: &'static str, text: &str) -> Result<[u8; 32], KeyError> {
    let line = text.trim().strip_prefix("driftnet-");
    let (found, secret) = line.and_then(|line| line.split_once("-key ")).ok_or(KeyError::Malformed)?;
    if found != wanted {
        return Err(KeyError::WrongRole { wanted, found: found.to_owned() });
    }
    hex::FromHex::from_hex(secret).map_err(|_| KeyError::Malformed)
}
