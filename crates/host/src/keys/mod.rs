//! The root, release and rollout keys. Each is a secret in a file, or is kept outside: on a token, or behind a command.
//!
//! An outside key has a key file too. That file holds the public key, and says how to reach the signer. So both kinds are
//! found, copied, rotated and backed up in the same way.
//!
//! - `signer`: asking a token or a command for a signature.
//! - `token`, `process`: the child process in which that happens, so that a time limit can end it.
//! - `new`: the options by which a command is told which key to take on.

mod new;
mod process;
mod signer;
mod token;

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use driftnet_release::{Hash, Public, Role, Secret, Signature, SigningKey};
use serde::{Deserialize, Serialize};

pub use self::{
    new::{NewKeys, NewReleaseKey, UsedKeys},
    signer::OutsideSigner,
    token::{never_ask_for_pins, serve as serve_token},
};
use crate::{quantities::duration, random_seed};

const HEADING: &str =
    "# This file holds no secret. It names a key that is kept elsewhere: see docs/keys.md.\n";

#[derive(Clone)]
pub enum Key<R> {
    Secret(Box<Secret<R>>),
    Outside(OutsideKey<R>),
}

#[derive(Clone)]
pub struct OutsideKey<R> {
    public: Public<R>,
    /// `None` where only the public key was given.
    signer: Option<Arc<OutsideSigner>>,
}

/// The key file of an [`OutsideKey`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Reference {
    public: String,
    signer: Option<String>,
    limit: Option<String>,
}

impl<R: Role> Key<R> {
    pub fn random() -> Self {
        Secret::from_seed(random_seed()).into()
    }

    pub fn outside(public: Public<R>, signer: Option<OutsideSigner>) -> Self {
        Self::Outside(OutsideKey { public, signer: signer.map(Arc::new) })
    }

    /// Reads a key file that lies in `folder`.
    pub fn from_text(text: &str, folder: &Path) -> Result<Self> {
        if !text.lines().any(|line| line.trim_start_matches(['\u{feff}', ' ']).starts_with("public")) {
            return Ok(Secret::from_text(text)?.into());
        }
        // The parser's whole error quotes the line, in which someone may have written a PIN.
        let Reference { public, signer, limit } =
            toml::from_str(text).map_err(|error| anyhow!("{}", error.message()))?;
        let limit = limit.as_deref().map(duration).transpose().context("cannot use its `limit`")?;
        let signer = signer.map(|signer| OutsideSigner::new(&signer, folder, limit)).transpose()?;
        Ok(Self::outside(read_public(public.as_bytes()).context("cannot use its `public`")?, signer))
    }

    pub fn to_text(&self) -> String {
        match self {
            Self::Secret(secret) => secret.to_text(),
            Self::Outside(OutsideKey { public, signer }) => {
                let (signer, limit) = signer
                    .as_ref()
                    .map(|it| (it.text.clone(), humantime::format_duration(it.limit).to_string()))
                    .unzip();
                let reference = Reference { public: hex::encode(public.as_bytes()), signer, limit };
                HEADING.to_owned() + &toml::to_string(&reference).expect("it is plain data")
            }
        }
    }

    pub fn is_outside(&self) -> bool {
        matches!(self, Self::Outside(_))
    }

    /// Whether only the public key is known.
    pub fn lacks_signer(&self) -> bool {
        matches!(self, Self::Outside(OutsideKey { signer: None, .. }))
    }

    /// Has the key sign a random name, which no statement has, to show that its signer works.
    pub fn try_out(&self) -> Result<()> {
        self.sign_name(Hash(random_seed())).map(drop)
    }
}

impl<R> From<Secret<R>> for Key<R> {
    fn from(secret: Secret<R>) -> Self {
        Self::Secret(secret.into())
    }
}

impl<R: Role> SigningKey<R> for Key<R> {
    type Error = anyhow::Error;

    fn public(&self) -> Public<R> {
        match self {
            Self::Secret(secret) => secret.public(),
            Self::Outside(key) => key.public,
        }
    }

    fn sign_name(&self, name: Hash) -> Result<Signature> {
        match self {
            Self::Secret(secret) => Ok(secret.sign_name(name)?),
            Self::Outside(key) => {
                key.sign(name).with_context(|| format!("cannot sign with the {} key", R::NAME))
            }
        }
    }
}

impl<R: Role> OutsideKey<R> {
    fn sign(&self, name: Hash) -> Result<Signature> {
        let signer = self.signer.as_ref().context(
            "its key file has only the public key; add a line such as signer = \"pkcs11:...\" or signer = \"command:...\"",
        )?;
        let signature = signer.sign(name.0)?;
        ensure!(
            self.public.has_signed(name, &signature),
            "the signer's answer is no signature by {:?}; see that it uses that key, and signs the 32 bytes as they are",
            self.public
        );
        Ok(signature)
    }
}

fn read_public<R: Role>(bytes: &[u8]) -> Result<Public<R>> {
    Public::from_bytes(driftnet_signer::read_public_key(bytes)?)
        .context("it is not a valid Ed25519 public key")
}
