//! The options by which `new-fleet`, `new-track` and `rotate` take on an outside key in place of making a secret.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_release::{Public, Role, SigningKey, Trust, role};

use super::{Key, OutsideSigner, read_public};

const HEADING: &str = "Keys that are kept outside Driftnet";
/// Far more than any form of a public key takes.
const LARGEST_PUBLIC_KEY: u64 = 64 << 10;

#[derive(Args)]
pub struct NewKeys {
    /// What signs with the root key: a pkcs11: URI, or command: and a line for the shell
    #[arg(long, value_name = "SIGNER", help_heading = HEADING)]
    root_signer: Option<String>,
    /// The root key's public half. It needs the signer too, since a root key that cannot sign can never be replaced
    #[arg(long, value_name = "FILE", help_heading = HEADING, requires = "root_signer")]
    root_public: Option<PathBuf>,
    #[command(flatten)]
    release: NewReleaseKey,
    /// What signs with the rollout key
    #[arg(long, value_name = "SIGNER", help_heading = HEADING)]
    rollout_signer: Option<String>,
    /// The rollout key's public half. Without the signer, name that later in shore's key file
    #[arg(long, value_name = "FILE", help_heading = HEADING)]
    rollout_public: Option<PathBuf>,
}

#[derive(Args)]
pub struct NewReleaseKey {
    /// What signs with the release key: a pkcs11: URI, or command: and a line for the shell
    #[arg(long, value_name = "SIGNER", help_heading = HEADING)]
    release_signer: Option<String>,
    /// The release key's public half. Without the signer, name that later with `publish --key`
    #[arg(long, value_name = "FILE", help_heading = HEADING)]
    release_public: Option<PathBuf>,
}

/// What the options say of one key.
pub struct Choice<'a> {
    signer: Option<&'a str>,
    public: Option<&'a Path>,
}

impl NewKeys {
    pub fn of<R: Role>(&self) -> Choice<'_> {
        match R::NAME {
            role::Root::NAME => Choice::new(&self.root_signer, &self.root_public),
            role::Release::NAME => self.release.choice(),
            _ => Choice::new(&self.rollout_signer, &self.rollout_public),
        }
    }
}

impl NewReleaseKey {
    pub fn choice(&self) -> Choice<'_> {
        Choice::new(&self.release_signer, &self.release_public)
    }
}

/// The public keys that a fleet has, or has had. A key in two roles would give its holder both, and a retired one may be stolen.
#[derive(Default)]
pub struct UsedKeys(Vec<[u8; 32]>);

impl UsedKeys {
    pub fn of(trust: &Trust) -> Self {
        Self(trust.every_key())
    }
}

impl<'a> Choice<'a> {
    fn new(signer: &'a Option<String>, public: &'a Option<PathBuf>) -> Self {
        Self { signer: signer.as_deref(), public: public.as_deref() }
    }

    pub fn is_outside(&self) -> bool {
        self.signer.is_some() || self.public.is_some()
    }

    /// The key that was named, or else a new secret. A signer must show that it works from `folder`, where its key file will be.
    pub fn key<R: Role>(&self, folder: &Path, used: &mut UsedKeys) -> Result<Key<R>> {
        let role = R::NAME;
        let signer = self.signer.map(|signer| OutsideSigner::new(signer, folder, None)).transpose();
        let signer = signer.with_context(|| format!("cannot use --{role}-signer"))?;
        let public = match (self.public, &signer) {
            (None, None) => return Ok(Key::random()),
            (Some(file), _) => read_file(file).with_context(|| format!("cannot use {}", file.display()))?,
            (None, Some(signer)) => signer
                .public_key()
                .and_then(|bytes| read_public(&bytes))
                .with_context(|| format!("without --{role}-public, the signer must tell the public key"))?,
        };
        let key = Key::outside(public, signer);
        ensure!(
            !used.0.contains(key.public().as_bytes()),
            "the fleet has used that key already, so it cannot be the new {role} key; make another"
        );
        used.0.push(*public.as_bytes());
        if !key.lacks_signer() {
            key.try_out().with_context(|| {
                format!("--{role}-signer was tried in the fleet's folder, where any relative path begins")
            })?;
        }
        Ok(key)
    }
}

fn read_file<R: Role>(path: &Path) -> Result<Public<R>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(LARGEST_PUBLIC_KEY).read_to_end(&mut bytes)?;
    read_public(&bytes)
}
