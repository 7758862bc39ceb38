//! What each caller may do. The protocol loop keeps a copy of the valid tokens here, so that checking one never waits
//! for the loop, and no stranger can give the loop any work.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use driftnet_shore::{Caller, Refusal, Role, Token, TokenHash, Unproven, WITNESS_TIMEOUT};

use crate::requests::{Denied, Who};

/// The most characters of a name that the audit log takes.
const LONGEST_NAME: usize = 80;

type Tokens = BTreeMap<TokenHash, Token>;

#[derive(Clone, Default)]
pub struct Access(Arc<Mutex<Known>>, Arc<Condvar>);

#[derive(Default)]
struct Known {
    /// `None` on a boat, and until the protocol loop runs.
    tokens: Option<Tokens>,
    /// See [`Station::takes_tokens`](driftnet_shore::Station::takes_tokens).
    is_ready: bool,
    /// See [`Station::revoked_if_cut_off`](driftnet_shore::Station::revoked_if_cut_off).
    only_revoked: Option<VecDeque<TokenHash>>,
    revoked_at_sea: Vec<TokenHash>,
    /// See [`Station::awaited_witnesses`](driftnet_shore::Station::awaited_witnesses).
    awaited_witnesses: Option<Unproven>,
}

impl Access {
    pub fn update(
        &self,
        tokens: &Tokens,
        is_ready: bool,
        only_revoked: Option<&VecDeque<TokenHash>>,
        revoked_at_sea: Vec<TokenHash>,
    ) {
        let mut known = self.lock();
        (known.is_ready, known.revoked_at_sea) = (is_ready, revoked_at_sea);
        if known.only_revoked.as_ref() != only_revoked {
            known.only_revoked = only_revoked.cloned();
        }
        if known.tokens.as_ref() != Some(tokens) {
            known.tokens = Some(tokens.clone());
        }
    }

    /// Call after [`update`](Self::update), since the boats' answers may have suspended tokens.
    pub fn set_awaited_witnesses(&self, why: Option<Unproven>) {
        if std::mem::replace(&mut self.lock().awaited_witnesses, why).is_some() {
            self.1.notify_all();
        }
    }

    /// Blocks until the boats have confirmed that shore lacks no revocation, or an order would have been refused.
    pub fn wait_for_witnesses(&self) -> Result<(), Refusal> {
        let waited =
            self.1.wait_timeout_while(self.lock(), WITNESS_TIMEOUT, |it| it.awaited_witnesses.is_some());
        let why = waited.expect("a panic ends the daemon").0.awaited_witnesses.clone();
        why.map_or(Ok(()), |why| Err(Refusal::Unproven(why)))
    }

    pub fn is_ready(&self) -> bool {
        self.lock().is_ready
    }

    /// Returns once shore takes tokens, or after longer than a start takes if etcd answers.
    pub async fn wait_until_ready(&self) {
        let until = Instant::now() + Duration::from_secs(8);
        while !self.is_ready() && Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn token(&self, hash: &TokenHash) -> Result<Token, Denied> {
        let known = self.lock();
        match known.tokens.as_ref().filter(|_| known.is_ready).ok_or(Denied::NotReady)?.get(hash) {
            Some(token) if !token.is_suspended && !known.revoked_at_sea.contains(hash) => Ok(token.clone()),
            None if known.only_revoked.as_ref().is_some_and(|it| !it.contains(hash)) => Err(Denied::NotReady),
            _ => Err(Denied::UnknownToken),
        }
    }

    /// The tokens that are not revoked, in the order of their names.
    pub fn tokens(&self) -> Option<Vec<Token>> {
        let mut tokens = Vec::from_iter(self.lock().tokens.as_ref()?.values().cloned());
        tokens.sort_by(|a, b| a.name.cmp(&b.name));
        Some(tokens)
    }

    /// `needed` is as [`Request::role`](crate::requests::Request::role) gives it. Returns the caller as the audit log will name them.
    pub fn permit(&self, who: &Who, needed: Option<Role>) -> Result<Caller, Denied> {
        let (caller, role) = match who {
            Who::User(name) => return Ok(self_declared(name)),
            Who::Dashboard(name) => {
                let name = if name.is_empty() { "someone" } else { name };
                (self_declared(&format!("{name}, on the dashboard")), Role::Release)
            }
            Who::Token(hash) => {
                let Token { name, role, .. } = self.token(hash)?;
                (Caller { name: format!("token {name}"), token: Some(hash.clone()) }, role)
            }
        };
        match needed {
            Some(needed) if role.includes(needed) => Ok(caller),
            Some(needed @ (Role::Publish | Role::Approve)) => Err(Denied::Forbidden(format!(
                "this needs a token with the role release or {needed}, and yours has the role {role}"
            ))),
            Some(needed) => Err(Denied::Forbidden(format!(
                "this needs a token with the role {needed}, and yours has the role {role}"
            ))),
            None => {
                Err(Denied::Forbidden("no token can do this; run the command on the station itself".into()))
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

/// Makes one short line of whatever was sent. Only a name that shore has verified may begin as a token's does.
fn self_declared(name: &str) -> Caller {
    let name: String = name.chars().filter(|it| !it.is_control()).take(LONGEST_NAME).collect();
    let is_like_a_tokens = name.split_whitespace().next().is_some_and(|it| it.eq_ignore_ascii_case("token"));
    Caller { name: if is_like_a_tokens { format!("\"{name}\"") } else { name }, token: None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_local_order_cannot_be_put_down_to_a_token() {
        let logged = |name: &str| Access::default().permit(&Who::User(name.into()), None).unwrap().name;
        assert_eq!(["ana", "token ci", "to\nken ci"].map(logged), ["ana", "\"token ci\"", "\"token ci\""]);
    }

    #[test]
    fn a_token_is_called_wrong_only_by_a_shore_that_can_tell() {
        let token = |is_suspended| {
            let stored = serde_json::json!({ "name": "ci", "role": "view", "made_unix_s": 0, "is_suspended": is_suspended });
            serde_json::from_value::<Token>(stored).unwrap()
        };
        let hashes = ["valid", "suspended", "revoked", "unknown"].map(|it| TokenHash(it.into()));
        let tokens = Tokens::from([(hashes[0].clone(), token(false)), (hashes[1].clone(), token(true))]);
        let statuses = |is_ready, only_revoked| {
            let access = Access::default();
            access.update(&tokens, is_ready, only_revoked, Vec::new());
            hashes.clone().map(|hash| match access.permit(&Who::Token(hash), Some(Role::View)) {
                Ok(_) => 200,
                Err(Denied::NotReady) => 503,
                Err(_) => 401,
            })
        };
        let revoked = VecDeque::from([hashes[2].clone()]);
        assert_eq!(statuses(true, None), [200, 401, 401, 401]);
        assert_eq!(statuses(true, Some(&revoked)), [200, 401, 401, 503]);
        assert_eq!(statuses(false, None), [503; 4]);
    }

    /// A known limit: any other local name is the caller's own word.
    #[test]
    #[should_panic(expected = "the name is taken on trust")]
    fn nor_to_another_person() {
        let caller = Access::default().permit(&Who::User("someone else".into()), None).unwrap();
        assert!(caller.name != "someone else", "the name is taken on trust");
    }
}
