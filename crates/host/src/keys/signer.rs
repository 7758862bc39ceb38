//! A signer is named `pkcs11:...`, by the URI of a key on a token, or `command:...`, by a line for the shell.

use std::{
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_release::Signature;
use driftnet_signer::{pkcs11::Uri, read_signature};

use super::{
    process,
    token::{Operation, TokenKey},
};

const COMMAND: &str = "command:";
/// A guess: room for a cloud's command line to start and log in, or for a person to touch a token.
const USUAL_LIMIT: Duration = Duration::from_secs(30);

pub struct OutsideSigner {
    /// The signer as the operator wrote it. No message quotes this, since a command may hold a secret.
    pub(super) text: String,
    pub(super) limit: Duration,
    /// Where relative paths in `text` begin.
    folder: PathBuf,
    kind: Kind,
}

enum Kind {
    Token(TokenKey),
    Command(String),
}

impl OutsideSigner {
    /// Whether this value of `--key` names a signer, and not a file.
    pub fn is_named_by(key: &Path) -> bool {
        [Uri::SCHEME, COMMAND].iter().any(|scheme| key.to_string_lossy().starts_with(scheme))
    }

    pub fn new(text: &str, folder: &Path, limit: Option<Duration>) -> Result<Self> {
        let kind = match text.strip_prefix(COMMAND) {
            Some(line) => Kind::Command(line.into()),
            None if text.starts_with(Uri::SCHEME) => Kind::Token(TokenKey::new(text.parse()?)),
            None => bail!("a signer begins with `{}` or `{COMMAND}`", Uri::SCHEME),
        };
        let limit = limit.unwrap_or(USUAL_LIMIT);
        ensure!(!limit.is_zero(), "a signer's `limit` cannot be zero");
        Ok(Self { text: text.into(), limit, folder: std::path::absolute(folder.join("."))?, kind })
    }

    /// The caller must check the signature.
    pub(super) fn sign(&self, message: [u8; 32]) -> Result<Signature> {
        match &self.kind {
            Kind::Token(key) => {
                read_signature(&key.ask(Operation::Sign(message), &self.folder, self.limit)?)
            }
            Kind::Command(line) => {
                let mut shell = Command::new("/bin/sh");
                let printed =
                    process::run(shell.args(["-c", line]).current_dir(&self.folder), &message, self.limit);
                printed.and_then(|printed| read_signature(&printed)).context("the signing command failed")
            }
        }
    }

    pub(super) fn public_key(&self) -> Result<Vec<u8>> {
        match &self.kind {
            Kind::Token(key) => key.ask(Operation::PublicKey, &self.folder, self.limit),
            Kind::Command(_) => bail!("a command cannot tell it"),
        }
    }
}
