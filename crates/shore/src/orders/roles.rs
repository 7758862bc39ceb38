//! The roles of the API's tokens, and the hashes by which shore knows the tokens.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// What a token's holder may do. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    View,
    Release,
    Admin,
}

/// The hash of a token's secret, in hexadecimal. The secret is 256 random bits, so its hash may be shown.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(pub String);

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::View => "view",
            Self::Release => "release",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::View, Self::Release, Self::Admin].into_iter();
        let role = roles.find(|role| role.to_string().eq_ignore_ascii_case(text.trim()));
        role.ok_or("the roles are view, release and admin")
    }
}
