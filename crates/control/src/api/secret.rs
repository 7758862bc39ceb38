//! A token as its holder has it: `driftnet-token-SECRET-PIN`, with both parts in hexadecimal.
//!
//! The secret proves the holder to shore, and the [`Pin`] proves shore to the holder. So a pipeline needs this one
//! string, and no certificate file.

use std::{fmt, str::FromStr};

use anyhow::{Context, Error, Result};
use driftnet_host::random_seed;
use driftnet_shore::TokenHash;

use crate::certificate::Pin;

pub struct TokenSecret {
    secret: blake3::Hash,
    pub pin: Pin,
}

impl TokenSecret {
    pub const PREFIX: &str = "driftnet-token-";

    pub fn random(pin: Pin) -> Self {
        Self { secret: random_seed().into(), pin }
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(blake3::hash(self.to_string().as_bytes()).to_string())
    }
}

impl fmt::Display for TokenSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}-{}", Self::PREFIX, self.secret, blake3::Hash::from(self.pin.0))
    }
}

/// The error never quotes the text, which may be most of a secret.
impl FromStr for TokenSecret {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let text = text.trim_start_matches('\u{feff}').trim();
            let (secret, pin) = text.strip_prefix(Self::PREFIX)?.split_once('-')?;
            Some(Self { secret: secret.parse().ok()?, pin: Pin(blake3::Hash::from_hex(pin).ok()?.into()) })
        };
        parse().context(
            "it is not a token; use the whole line that `driftnet token create` printed, and nothing else",
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_read_as_editors_save_it_and_never_when_cut_short() {
        let token = TokenSecret::random(Pin([7; 32]));
        for saved in [format!("{token}\n"), format!("\u{feff}{token}\r\n"), format!(" {token} ")] {
            assert_eq!(saved.parse::<TokenSecret>().unwrap().hash(), token.hash());
        }
        assert!(token.to_string()[..100].parse::<TokenSecret>().is_err());
    }
}
