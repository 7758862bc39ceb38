//! The API's tokens. Shore knows each only by the hash of its secret.
//!
//! A pipeline may make and revoke a token for every job, so a snapshot cannot list all that were ever revoked. It says
//! instead how far it knows of the tokens that were made. One that it knows of and does not list is revoked.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    log::{AuditAction, Entry, Position},
    orders::{Role, TokenHash},
};

/// How many of the latest revocations are listed one by one.
const MOST_REVOKED: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Token {
    pub name: String,
    pub role: Role,
    pub made_unix_s: u64,
    pub made_by: Option<String>,
    /// Shore was restored, and may have lost the token's revocation. It refuses the token until the operator confirms it.
    pub is_suspended: bool,
    /// The position of its entry, or else of the first snapshot that is known to list it.
    made_at: Option<Position>,
    /// The name of the first token in the line of those that made it, which may since have been revoked.
    forebear: Option<String>,
}

/// A token in a form that 0.3.0 can read.
#[derive(Serialize, Deserialize)]
struct Stored {
    name: String,
    role: Role,
    /// Replaces `role`, which is then a stand-in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    later_role: Option<Role>,
    made_unix_s: u64,
    made_by: Option<String>,
    #[serde(default)]
    is_suspended: bool,
    made_at: Option<Position>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forebear: Option<String>,
}

impl From<Stored> for Token {
    fn from(stored: Stored) -> Self {
        let Stored { name, role, later_role, made_unix_s, made_by, is_suspended, made_at, forebear } = stored;
        Self { name, role: later_role.unwrap_or(role), made_unix_s, made_by, is_suspended, made_at, forebear }
    }
}

impl From<Token> for Stored {
    fn from(Token { name, role, made_unix_s, made_by, is_suspended, made_at, forebear }: Token) -> Self {
        let (role, later_role) = role.stand_in().map_or((role, None), |older| (older, Some(role)));
        Self { name, role, later_role, made_unix_s, made_by, is_suspended, made_at, forebear }
    }
}

/// The token in a name from the audit log. No other name can begin like that.
fn token_in(who: Option<&str>) -> Option<&str> {
    who?.strip_prefix("token ")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Tokens {
    pub valid: BTreeMap<TokenHash, Token>,
    /// The latest revocations, oldest first. These count even if the token's own entry is missing, or comes later.
    pub revoked: VecDeque<TokenHash>,
    /// By the ID of each term, the last entry in it that made a token.
    last_made: BTreeMap<u32, Position>,
    /// The last snapshot that had no `last_made`. It is taken to know of every token before it.
    all_known_to: Option<Position>,
}

impl Tokens {
    pub(super) fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// An entry `is_blind` unless its writer knew of every restore.
    pub(super) fn apply(&mut self, entry: &Entry, is_blind: bool) {
        match &entry.action {
            AuditAction::TokenMade { name, role, hash } => {
                let (name, made_by, at) = (name.clone(), entry.who.clone(), entry.position());
                self.note_made(at);
                if !self.revoked.contains(hash) {
                    let token = Token {
                        name,
                        role: *role,
                        made_unix_s: entry.unix_s,
                        made_by,
                        is_suspended: is_blind,
                        made_at: Some(at),
                        forebear: token_in(entry.who.as_deref()).map(|maker| self.forebear_of(maker).into()),
                    };
                    self.valid.insert(hash.clone(), token);
                }
            }
            // The operator revokes a name, and the shore that was asked may not have known its newest token.
            AuditAction::TokenRevoked { name, hashes } => {
                hashes.iter().chain(&self.named(name)).for_each(|hash| self.revoke(hash));
            }
            AuditAction::Restored if entry.suspends_tokens() => {
                self.valid.values_mut().for_each(|token| token.is_suspended = true);
            }
            AuditAction::TokensConfirmed { hashes } if !is_blind => {
                self.valid.iter_mut().for_each(|(hash, token)| token.is_suspended &= !hashes.contains(hash));
            }
            _ => {}
        }
    }

    /// Whom a name in the audit log stands for. A token and those that it made count as one person. So do all who have
    /// no token, since their names are their own word.
    pub fn person(&self, who: Option<&str>) -> String {
        token_in(who).map_or("shore's own user".into(), |name| format!("token {}", self.forebear_of(name)))
    }

    /// A token that 0.3.0 has listed knows only its maker. Names can be used again, so that line may be a circle.
    fn forebear_of<'a>(&'a self, name: &'a str) -> &'a str {
        let find = |name: &str| self.valid.values().find(|it| it.name == name);
        let mut name = name;
        for _ in 0..self.valid.len() {
            let Some(token) = find(name) else { break };
            match (&token.forebear, token_in(token.made_by.as_deref())) {
                (Some(forebear), _) => return forebear,
                (None, Some(maker)) => name = maker,
                (None, None) => break,
            }
        }
        name
    }

    /// Two tokens that were made at the same moment can share a name.
    pub fn named(&self, name: &str) -> Vec<TokenHash> {
        self.valid.iter().filter(|(_, token)| token.name == name).map(|(hash, _)| hash.clone()).collect()
    }

    pub fn suspended(&self) -> Vec<TokenHash> {
        self.valid.iter().filter(|(_, token)| token.is_suspended).map(|(hash, _)| hash.clone()).collect()
    }

    /// Whether the entry revokes a token that is valid here.
    pub fn has_missed(&self, entry: &Entry) -> bool {
        let AuditAction::TokenRevoked { hashes, .. } = &entry.action else { return false };
        hashes.iter().any(|hash| self.valid.contains_key(hash))
    }

    /// The tokens that either side has made, and that neither has revoked. `at` is the snapshot's position.
    pub(super) fn merged_with(&self, snapshot: &Self, at: Position) -> Self {
        let mut merged = snapshot.clone();
        if !snapshot.is_unused() && snapshot.last_made.is_empty() {
            merged.all_known_to.get_or_insert(at);
        }
        let missed = Vec::from_iter(self.valid.iter().filter(|(hash, token)| !merged.rules_out(hash, token)));
        merged.valid.retain(|hash, token| !self.rules_out(hash, token));
        merged.valid.values_mut().for_each(|token| _ = token.made_at.get_or_insert(at));
        for (hash, token) in missed {
            merged.valid.entry(hash.clone()).or_insert_with(|| token.clone());
        }
        merged.all_known_to = merged.all_known_to.max(self.all_known_to);
        self.last_made.values().for_each(|&made| merged.note_made(made));
        let older = self.revoked.iter().rev().filter(|hash| !snapshot.revoked.contains(hash));
        let room = MOST_REVOKED.saturating_sub(snapshot.revoked.len());
        older.take(room).for_each(|hash| merged.revoked.push_front(hash.clone()));
        merged
    }

    /// Whether a token that another state lists has been revoked here.
    fn rules_out(&self, hash: &TokenHash, token: &Token) -> bool {
        let is_known =
            |made: Position| Some(made) <= self.all_known_to.max(self.last_made.get(&made.term_id).copied());
        let may_be_unlisted = self.revoked.len() >= MOST_REVOKED && token.made_at.is_some_and(is_known);
        !self.valid.contains_key(hash) && (may_be_unlisted || self.revoked.contains(hash))
    }

    fn note_made(&mut self, at: Position) {
        if Some(at) > self.all_known_to {
            let last = self.last_made.entry(at.term_id).or_default();
            *last = at.max(*last);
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
    use crate::log::{State, Term};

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
    fn a_token_is_the_person_who_made_it_even_once_its_makers_are_revoked() {
        let by = |maker: &str, name| Entry { who: Some(format!("token {maker}")), ..made(name) };
        let log = [made("ana"), by("ana", "b"), by("b", "c"), revoked("ana"), revoked("b"), made("dov")];
        let tokens = State::of(&[snapshot(&log)]).tokens;
        let people = ["token c", "token dov", "dov"].map(|who| tokens.person(Some(who)));
        assert_eq!(people, ["token ana", "token dov", "shore's own user"]);
    }

    #[test]
    fn a_shore_on_0_3_0_takes_the_later_roles_for_view() {
        let action =
            AuditAction::TokenMade { name: "a".into(), role: Role::Approve, hash: TokenHash("a".into()) };
        let log = [Entry::new(0, Version::FACTORY, action)];
        for entry in [log[0].clone(), snapshot(&log)] {
            let note: serde_json::Value = serde_json::from_slice(&entry.to_note()).unwrap();
            let token = note.pointer("/action/token_made").or(note.pointer("/basis/snapshot/tokens/valid/a"));
            assert_eq!(token.unwrap()["role"], "view");
            let read = State::of(&[Entry::from_note(&entry.to_note())]).tokens.valid;
            assert_eq!(Vec::from_iter(read.values().map(|it| it.role)), [Role::Approve]);
        }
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

    /// More tokens are made and revoked than a snapshot lists.
    fn jobs(batch: u32) -> Vec<Entry> {
        let names = (0..=MOST_REVOKED).map(|job| format!("job {batch}.{job}"));
        names.flat_map(|name| [made(&name), revoked(&name)]).collect()
    }

    fn numbered(term: u32, parts: &[&[Entry]]) -> Vec<Entry> {
        let number = |(serial, mut entry): (u64, Entry)| {
            entry.basis.term = Term { number: term, id: term, parents: Vec::new() };
            Entry { serial, ..entry }
        };
        (1..).zip(parts.concat()).map(number).collect()
    }

    #[test]
    fn no_old_part_of_the_log_revives_a_token_or_ends_one() {
        let log = numbered(0, &[&[made("a"), made("b")], &jobs(1), &[revoked("a"), made("c")], &jobs(2)]);
        let newest = Entry { serial: 9999, ..snapshot(&log) };
        let mut of_0_2_0 = newest.clone();
        let tokens = &mut of_0_2_0.basis.snapshot.as_mut().unwrap().tokens;
        tokens.last_made.clear();
        tokens.valid.values_mut().for_each(|token| token.made_at = None);
        for heading in [[newest], [of_0_2_0]] {
            for len in [1, 3, 516, 517, 700] {
                assert_eq!(valid(&[&log[..len], &heading].concat()), ["b", "c"], "after {len} entries");
            }
        }
    }

    #[test]
    fn nor_does_a_snapshot_that_missed_hundreds_of_revocations() {
        let first = numbered(0, &[&[made("a"), revoked("a"), made("b")], &jobs(1)]);
        let blind = numbered(1, &[&[made("c")], &jobs(2)]);
        assert_eq!(valid(&[&first[..], &[snapshot(&[&first[..1], &blind].concat())]].concat()), ["b", "c"]);
    }
}
