//! What each caller may do. The protocol loop keeps a copy of the valid tokens here, so that checking one never waits
//! for the loop, and no stranger can give the loop any work.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use driftnet_shore::{Caller, Role, Token, TokenHash};

use crate::control::{Denied, Who};

/// The most characters of a name that the audit log takes.
const LONGEST_NAME: usize = 80;

type Tokens = BTreeMap<TokenHash, Token>;

/// Holds `None` on a boat, and until shore has read its log.
#[derive(Clone, Default)]
pub struct Access(Arc<Mutex<Option<Tokens>>>);

impl Access {
    pub fn update(&self, valid: &Tokens) {
        let mut tokens = self.lock();
        if tokens.as_ref() != Some(valid) {
            *tokens = Some(valid.clone());
        }
    }

    pub fn is_ready(&self) -> bool {
        self.lock().is_some()
    }

    /// Returns once shore has its tokens, or after longer than a shore that is cut off takes to fall back on its own.
    pub async fn wait_until_ready(&self) {
        let until = Instant::now() + Duration::from_secs(8);
        while !self.is_ready() && Instant::now() < until {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn token(&self, hash: &TokenHash) -> Result<Token, Denied> {
        self.lock().as_ref().and_then(|tokens| tokens.get(hash).cloned()).ok_or(Denied::UnknownToken)
    }

    /// The valid tokens, in the order of their names.
    pub fn tokens(&self) -> Option<Vec<Token>> {
        let mut tokens = Vec::from_iter(self.lock().as_ref()?.values().cloned());
        tokens.sort_by(|a, b| a.name.cmp(&b.name));
        Some(tokens)
    }

    /// `needed` is as [`Request::role`](crate::Request::role) gives it. Returns the caller as the audit log will name them.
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
            Some(needed) if role >= needed => Ok(caller),
            Some(needed) => Err(Denied::Forbidden(format!(
                "this needs a token with the role {needed}, and yours has the role {role}"
            ))),
            None => {
                Err(Denied::Forbidden("no token can do this; run the command on the station itself".into()))
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Tokens>> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

/// Makes one short line of whatever was sent.
fn self_declared(name: &str) -> Caller {
    Caller { name: name.chars().filter(|it| !it.is_control()).take(LONGEST_NAME).collect(), token: None }
}
