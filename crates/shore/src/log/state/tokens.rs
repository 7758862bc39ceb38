//! The API's tokens. Shore knows each only by the hash of its secret.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    log::{AuditAction, Entry},
    orders::{Role, TokenHash},
};

/// How many revoked tokens are remembered. The limit bounds the size of a snapshot.
const MOST_REVOKED: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub role: Role,
    pub made_unix_s: u64,
    pub made_by: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Tokens {
    pub valid: BTreeMap<TokenHash, Token>,
    /// The revoked tokens, oldest first. A snapshot whose writer had not heard of a revocation must not bring the
    /// token back.
    revoked: VecDeque<TokenHash>,
}

impl Tokens {
    pub(super) fn is_unused(&self) -> bool {
        self.valid.is_empty() && self.revoked.is_empty()
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match &entry.action {
            AuditAction::TokenMade { name, role, hash } => {
                let (name, made_by) = (name.clone(), entry.who.clone());
                self.admit(hash, Token { name, role: *role, made_unix_s: entry.unix_s, made_by });
            }
            AuditAction::TokenRevoked { hashes, .. } => hashes.iter().for_each(|hash| self.revoke(hash)),
            _ => {}
        }
    }

    /// The tokens that either side has made, and that neither has revoked.
    pub(super) fn merged_with(&self, snapshot: &Self) -> Self {
        let mut merged = snapshot.clone();
        self.valid.iter().for_each(|(hash, token)| merged.admit(hash, token.clone()));
        self.revoked.iter().for_each(|hash| merged.revoke(hash));
        merged
    }

    fn admit(&mut self, hash: &TokenHash, token: Token) {
        if !self.revoked.contains(hash) {
            self.valid.insert(hash.clone(), token);
        }
    }

    fn revoke(&mut self, hash: &TokenHash) {
        self.valid.remove(hash);
        if !self.revoked.contains(hash) {
            self.revoked.push_back(hash.clone());
            self.revoked.drain(..self.revoked.len().saturating_sub(MOST_REVOKED));
        }
    }
}

#[cfg(test)]
mod tests {
    use driftnet_release::Version;

    use super::*;
    use crate::log::State;

    fn made(name: &str) -> Entry {
        let action =
            AuditAction::TokenMade { name: name.into(), role: Role::View, hash: TokenHash(name.into()) };
        Entry::new(0, Version::FACTORY, action)
    }

    fn revoked(name: &str) -> Entry {
        let action = AuditAction::TokenRevoked { name: name.into(), hashes: vec![TokenHash(name.into())] };
        Entry::new(0, Version::FACTORY, action)
    }

    /// An entry that sums up these, as it is read back from the disk.
    fn snapshot(entries: &[Entry]) -> Entry {
        let mut entry = Entry::new(0, Version::FACTORY, AuditAction::CaughtUp);
        entry.basis.snapshot = Some(State::of(entries).into());
        Entry::from_note(&entry.to_note())
    }

    fn valid(entries: &[Entry]) -> Vec<String> {
        State::of(entries).tokens.valid.into_values().map(|token| token.name).collect()
    }

    #[test]
    fn a_token_outlasts_the_archiving_of_its_entry() {
        assert_eq!(valid(&[snapshot(&[made("a"), made("b"), revoked("a")])]), ["b"]);
    }

    #[test]
    fn entries_that_came_too_late_for_a_snapshot_still_count() {
        let unaware = snapshot(&[made("a"), made("b"), made("c")]);
        assert_eq!(valid(&[revoked("a"), made("d"), unaware]), ["b", "c", "d"]);
    }

    #[test]
    fn a_revocation_counts_wherever_it_stands_in_the_log() {
        assert!(valid(&[revoked("a"), made("a")]).is_empty());
    }
}
