//! Making and revoking the API's tokens.
//!
//! A revocation only takes rights away. So, like a rollback, it waits for neither a disk nor a majority.

use std::collections::BTreeMap;

use driftnet_node::Ticket;

use crate::{
    findings::Alert,
    log::{AuditAction, Token},
    orders::{Refusal, Role, TokenHash},
    shore::Shore,
};

const MOST_TOKENS: usize = 100;
const LONGEST_NAME: usize = 48;

impl Shore {
    pub(crate) fn tokens(&self) -> &BTreeMap<TokenHash, Token> {
        &self.state.tokens.valid
    }

    pub(crate) fn token_alert(&self) -> Option<Alert> {
        (self.knows_of_revocations() && !self.state.tokens.suspended().is_empty())
            .then_some(Alert::TokensSuspended)
    }

    pub(super) fn confirm_tokens(&mut self, ticket: Ticket) -> Result<(), Refusal> {
        let hashes = self.state.tokens.suspended();
        if hashes.is_empty() {
            return Err(Refusal::NoSuspendedToken);
        }
        self.audit(self.newest_version(), AuditAction::TokensConfirmed { hashes }, Some(ticket));
        Ok(())
    }

    pub(super) fn make_token(
        &mut self,
        ticket: Ticket,
        name: String,
        role: Role,
        hash: TokenHash,
    ) -> Result<(), Refusal> {
        let valid = &self.state.tokens.valid;
        if !is_name(&name) {
            return Err(Refusal::BadTokenName { longest: LONGEST_NAME });
        }
        if valid.values().any(|token| token.name == name) {
            return Err(Refusal::TokenExists(name));
        }
        if valid.len() >= MOST_TOKENS {
            return Err(Refusal::TooManyTokens(MOST_TOKENS));
        }
        self.audit(self.newest_version(), AuditAction::TokenMade { name, role, hash }, Some(ticket));
        Ok(())
    }

    pub(super) fn revoke_token(&mut self, ticket: Ticket, name: String) -> Result<(), Refusal> {
        let hashes = self.state.tokens.named(&name);
        if hashes.is_empty() {
            return Err(Refusal::NoSuchToken(name));
        }
        self.audit(self.newest_version(), AuditAction::TokenRevoked { name, hashes }, Some(ticket));
        Ok(())
    }

    /// Refuses an order whose token was revoked while the order waited, at this shore or another.
    pub(crate) fn check_caller(&self, ticket: Ticket) -> Result<(), Refusal> {
        match self.desk.callers.get(&ticket).and_then(|caller| caller.token.as_ref()) {
            Some(hash) if !self.state.tokens.valid.contains_key(hash) => Err(Refusal::TokenRevoked),
            Some(hash) if self.state.tokens.valid[hash].is_suspended => Err(Refusal::TokenSuspended),
            _ => Ok(()),
        }
    }
}

fn is_name(name: &str) -> bool {
    name.len() <= LONGEST_NAME
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(|it| it.is_alphanumeric() || "-_.@".contains(it))
}
