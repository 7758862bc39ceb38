//! The URI of a key, as RFC 7512 defines it: `pkcs11:token=fleet;object=release?module-path=/usr/lib/libhsm.so`.
//!
//! No error quotes a value or an unknown name, since a mistyped URI may hold a PIN.

use std::{collections::BTreeMap, path::PathBuf, str::FromStr};

use anyhow::{Context, Error, Result, ensure};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// The attributes that pick a token, in the order of [`Uri::picks`].
const OF_A_TOKEN: [&str; 10] = [
    "token",
    "manufacturer",
    "serial",
    "model",
    "slot-id",
    "slot-description",
    "slot-manufacturer",
    "library-description",
    "library-manufacturer",
    "library-version",
];
const OTHERS: [&str; 6] = ["object", "id", "type", "module-path", "module-name", "pin-source"];

/// This module stands for every module that is registered with p11-kit, so it also serves for any `module-name`.
const REGISTERED_MODULES: &str = "p11-kit-proxy.so";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Uri(BTreeMap<String, Vec<u8>>);

impl FromStr for Uri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let rest = text.strip_prefix(Self::SCHEME).context("a PKCS#11 URI begins with `pkcs11:`")?;
        ensure!(
            !rest.contains("pin-value"),
            "a PIN in a URI would be seen by other users and kept in files; name a file with pin-source, or set DRIFTNET_PIN"
        );
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let parts = path.split(';').chain(query.split('&')).map(str::trim).filter(|part| !part.is_empty());
        let mut attributes = BTreeMap::new();
        for (part, place) in parts.zip(1..) {
            let known =
                part.split_once('=').filter(|(name, _)| OF_A_TOKEN.contains(name) || OTHERS.contains(name));
            let (name, value) = known.with_context(|| {
                format!("part {place} of the URI is not NAME=VALUE with a name of RFC 7512, such as token, object or module-path")
            })?;
            let earlier = attributes.insert(name.to_owned(), percent_decode_str(value).collect());
            ensure!(earlier.is_none(), "the URI has `{name}` twice");
        }
        Ok(Self(attributes))
    }
}

impl Uri {
    pub const SCHEME: &str = "pkcs11:";

    /// The file that holds the PIN.
    pub fn pin_file(&self) -> Option<PathBuf> {
        let source = self.text("pin-source")?;
        Some(source.strip_prefix("file://").or(source.strip_prefix("file:")).unwrap_or(&source).into())
    }

    pub(super) fn module(&self) -> String {
        self.text("module-path").unwrap_or(REGISTERED_MODULES.into())
    }

    /// Whether the URI picks a token with these values for the attributes in [`OF_A_TOKEN`].
    pub(super) fn picks(&self, values: [&str; OF_A_TOKEN.len()]) -> bool {
        OF_A_TOKEN
            .iter()
            .zip(values)
            .all(|(name, value)| self.text(name).is_none_or(|wanted| wanted == value))
    }

    pub(super) fn bytes(&self, name: &str) -> Option<Vec<u8>> {
        self.0.get(name).cloned()
    }

    fn text(&self, name: &str) -> Option<String> {
        Some(String::from_utf8_lossy(self.0.get(name)?).into_owned())
    }
}
