//! Making and revoking the API's tokens.
//!
//! A revocation only takes rights away. So, like a rollback, it waits for neither a disk nor a majority.

use crate::{
    context::Context,
    log::{AuditAction, State},
    orders::{Refusal, Role, TokenHash},
    recovery::has_lost_revocation_of,
};

const MOST_TOKENS: usize = 100;
const LONGEST_NAME: usize = 48;

/// A token that the boats know to have been revoked stays suspended.
pub(super) fn confirm(cx: &Context) -> Result<AuditAction, Refusal> {
    let name = |hash: &TokenHash| &cx.state.tokens.valid[hash].name;
    let (revoked, hashes): (Vec<_>, Vec<_>) =
        cx.state.tokens.suspended().into_iter().partition(|it| has_lost_revocation_of(cx, name(it)));
    if hashes.is_empty() {
        return Err(revoked
            .first()
            .map_or(Refusal::NoSuspendedToken, |it| Refusal::WasRevoked(name(it).clone())));
    }
    Ok(AuditAction::TokensConfirmed { hashes })
}

pub(super) fn make(state: &State, name: String, role: Role, hash: TokenHash) -> Result<AuditAction, Refusal> {
    let valid = &state.tokens.valid;
    if !is_name(&name) {
        return Err(Refusal::BadTokenName { longest: LONGEST_NAME });
    }
    if valid.values().any(|token| token.name == name) {
        return Err(Refusal::TokenExists(name));
    }
    if valid.len() >= MOST_TOKENS {
        return Err(Refusal::TooManyTokens(MOST_TOKENS));
    }
    Ok(AuditAction::TokenMade { name, role, hash })
}

pub(super) fn revoke(state: &State, name: String) -> Result<AuditAction, Refusal> {
    let hashes = state.tokens.named(&name);
    if hashes.is_empty() {
        return Err(Refusal::NoSuchToken(name));
    }
    Ok(AuditAction::TokenRevoked { name, hashes })
}

/// For a shore that cannot show that it knows every token.
pub(crate) fn revoke_unknown(name: String) -> Result<AuditAction, Refusal> {
    if !is_name(&name) {
        return Err(Refusal::NoSuchToken(name));
    }
    Ok(AuditAction::TokenRevoked { name, hashes: Vec::new() })
}

fn is_name(name: &str) -> bool {
    name.len() <= LONGEST_NAME
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(|it| it.is_alphanumeric() || "-_.@".contains(it))
}
