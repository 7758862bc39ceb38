//! The roles of the API's tokens, and the hashes by which shore knows the tokens.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// What a token's holder may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    View,
    Publish,
    Approve,
    Release,
    Admin,
}

impl Role {
    pub const ALL: [Self; 5] = [Self::View, Self::Publish, Self::Approve, Self::Release, Self::Admin];

    pub fn includes(self, other: Self) -> bool {
        match self {
            Self::View | Self::Publish | Self::Approve => other == self || other == Self::View,
            Self::Release => other != Self::Admin,
            Self::Admin => true,
        }
    }

    /// What 0.3.0 reads in place of a role that it lacks.
    pub(crate) fn stand_in(self) -> Option<Self> {
        matches!(self, Self::Publish | Self::Approve).then_some(Self::View)
    }
}

/// The hash of a token's secret, in hexadecimal. The secret is 256 random bits, so its hash may be shown.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(pub String);

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::View => "view",
            Self::Publish => "publish",
            Self::Approve => "approve",
            Self::Release => "release",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let role = Self::ALL.into_iter().find(|role| role.to_string().eq_ignore_ascii_case(text.trim()));
        role.ok_or("the roles are view, publish, approve, release and admin")
    }
}
