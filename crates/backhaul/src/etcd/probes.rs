//! Asks each of etcd's members in turn whether it could serve the log. A shore uses only one of them, so it would not
//! otherwise notice that another is gone until the next fault takes the majority.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use serde::de::IgnoredAny;
use serde_json::json;
use ureq::Agent;

use super::{SLOW_REQUEST_TIMEOUT, post};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Each member's address, and whether it failed its last probe. The probing ends when this is dropped.
pub struct Probes(Arc<Vec<(String, AtomicBool)>>);

impl Probes {
    pub fn start(agent: Agent, members: impl Iterator<Item = String>, key: String) -> Result<Self> {
        let members = Arc::new(Vec::from_iter(members.map(|address| (address, AtomicBool::new(false)))));
        let (wanted, read) = (Arc::downgrade(&members), json!({ "key": key }));
        thread::Builder::new().name("etcd probes".into()).spawn(move || {
            while let Some(members) = wanted.upgrade() {
                for (address, is_silent) in &*members {
                    let answer = post::<IgnoredAny>(&agent, address, "kv/range", &read, SLOW_REQUEST_TIMEOUT);
                    is_silent.store(answer.is_err(), Ordering::Relaxed);
                }
                thread::sleep(PROBE_INTERVAL);
            }
        })?;
        Ok(Self(members))
    }

    pub fn silent(&self) -> Vec<String> {
        let silent = self.0.iter().filter(|(_, is_silent)| is_silent.load(Ordering::Relaxed));
        silent.map(|(address, _)| address.clone()).collect()
    }
}
