//! Making, listing and revoking the tokens of shore's API.

use std::{
    fmt,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use clap::Args;
use driftnet_node::Unconfirmed;
use driftnet_release::TrackName;
use driftnet_shore::{AuditAction, Order, Role};
use serde::{Deserialize, Serialize};
use utoipa::{
    ToSchema,
    openapi::{ObjectBuilder, Type},
};

use super::status::Marked;
use crate::{api::TokenSecret, client::Client, status::words::shown};

#[derive(Args, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// The name that the audit log will give, such as nightly-ci or ana
    name: String,
    /// `view` looks. `publish` and `approve` also do just that. `release` does both, stages and rolls back. `admin` also
    /// manages tokens and keys
    #[arg(long, value_name = "view|publish|approve|release|admin")]
    #[schema(schema_with = role_schema)]
    role: Role,
}

#[derive(Serialize, ToSchema)]
pub struct Created {
    pub name: String,
    #[schema(schema_with = role_schema)]
    pub role: Role,
    /// The secret.
    pub token: String,
}

#[derive(Serialize, ToSchema)]
pub struct Tokens {
    tokens: Vec<Listed>,
}

#[derive(Serialize, ToSchema)]
struct Listed {
    name: String,
    #[schema(schema_with = role_schema)]
    role: Role,
    made_unix_s: u64,
    made_by: Option<String>,
    /// Shore was restored, and refuses the token until `driftnet token confirm`.
    suspended: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Revoked {
    pub revoked: String,
    /// The shores that have not said that they heard of it. They may honour the token until they do.
    pub out_of_touch: Vec<String>,
    /// The shore is cut off, and has not heard of the name. It revokes whichever token has it, if any does.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub is_unknown: bool,
}

fn role_schema() -> ObjectBuilder {
    let roles = Role::ALL.map(|role| role.to_string());
    ObjectBuilder::new().schema_type(Type::String).enum_values(Some(roles))
}

impl NewToken {
    /// The secret is drawn here, and only its hash goes into the order. A token that some place lacks works, so it comes
    /// with that error.
    pub fn create(self, shore: &Client) -> Result<(Created, Result<()>)> {
        let (Self { name, role }, shore) = (self, shore.on_track(TrackName::DEFAULT));
        let token = TokenSecret::random(shore.about()?.pin.context(driftnet_shore::Refusal::NotShore)?);
        match shore.order(Order::MakeToken { name: name.clone(), role, hash: token.hash() }) {
            Err(error) if !error.is::<Unconfirmed>() => Err(error),
            synced => Ok((Created { name, role, token: token.to_string() }, synced.map(drop))),
        }
    }
}

pub fn list(shore: &Client) -> Result<Marked<Tokens>> {
    let status = shore.on_track(TrackName::DEFAULT).status()?;
    let listed = |driftnet_shore::Token { name, role, made_unix_s, made_by, is_suspended, .. }| Listed {
        name,
        role,
        made_unix_s,
        made_by,
        suspended: is_suspended,
    };
    Ok(Marked::by(&status, Tokens { tokens: shore.tokens()?.into_iter().map(listed).collect() }))
}

pub fn revoke(shore: &Client, name: String) -> Result<Revoked> {
    let fleet = shore.on_track(TrackName::DEFAULT).order(Order::RevokeToken(name.clone()))?;
    let is_unknown = fleet.audit.iter().rev().find_map(|entry| match &entry.action {
        AuditAction::TokenRevoked { name: revoked, hashes } if *revoked == name => Some(hashes.is_empty()),
        _ => None,
    });
    let unheard = fleet.shores.into_iter().filter(|it| !it.is_here && !it.has_revoked.contains(&name));
    Ok(Revoked {
        out_of_touch: unheard.map(|it| it.name).collect(),
        is_unknown: is_unknown == Some(true),
        revoked: name,
    })
}

impl fmt::Display for Tokens {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(width) = self.tokens.iter().map(|token| token.name.chars().count().max(4)).max() else {
            return write!(f, "There are no tokens. `driftnet token create` makes one.");
        };
        write!(f, "{:width$}  ROLE     MADE                  BY", "NAME")?;
        self.tokens.iter().try_for_each(|Listed { name, role, made_unix_s, made_by, suspended }| {
            let made = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(*made_unix_s));
            let (by, mark) = (
                shown(made_by.as_deref().unwrap_or_default()),
                if *suspended { "  (suspended)" } else { "" },
            );
            write!(f, "\n{name:width$}  {role:7}  {made}  {by}{mark}")
        })
    }
}
