//! What the protocol loop does for the operator. Anything that changes the fleet is confirmed only by the node,
//! once it is synced.

use std::{collections::BTreeMap, time::Duration};

use driftnet_node::{Bundle, Ledger, Node, Ticket, Time, shore::Shore};
use driftnet_release::{Content, Record, Verified, Version};

use super::desk::{Call, Caller, Errand};
use crate::control::Reply;

pub struct Operator {
    name: String,
    /// `None` on a boat.
    shore: Option<Shore>,
    /// At most one for each clerk, with the reply to give if the save succeeds.
    waiting: BTreeMap<Ticket, (Caller, Reply)>,
}

impl Operator {
    pub fn new(name: String, shore: Option<Shore>) -> Self {
        Self { name, shore, waiting: BTreeMap::new() }
    }

    pub fn serve(&mut self, Call { errand, caller }: Call, node: &mut Node, now: Time) {
        let ledger = node.ledger();
        let (bundle, reply) = match errand {
            Errand::Status => {
                return caller.reply(Reply::Status { name: self.name.clone(), status: node.status() });
            }
            Errand::Records => return caller.reply(records(ledger, ledger.records())),
            Errand::Amendments => return caller.reply(records(ledger, ledger.amendments())),
            Errand::Hold(lease) => return caller.reply(hold(node, now, lease)),
            Errand::Stage { version, percent } => match self.stage(ledger, version, percent) {
                Ok(signed) => signed,
                Err(reason) => return caller.reply(Reply::Refused(reason)),
            },
            Errand::Submit(bundle) => (bundle, Reply::Done),
        };
        self.waiting.insert(node.submit(now, bundle), (caller, reply));
    }

    pub fn confirm(&mut self, ticket: Ticket, result: Result<(), String>) {
        let (caller, reply) = self.waiting.remove(&ticket).expect("the node answers each ticket once");
        caller.reply(result.map_or_else(Reply::Refused, |()| reply));
    }

    fn stage(&self, ledger: &Ledger, version: Version, percent: f64) -> Result<(Bundle, Reply), String> {
        let shore = self.shore.as_ref().ok_or("only shore can stage; name its config with --config")?;
        let record = shore.stage(ledger, version, percent).map_err(|refusal| refusal.to_string())?;
        let Content::Stage(stage) = &record.content else { unreachable!("shore signed a stage") };
        let included = shore.roster(ledger).boats.into_iter().filter(|boat| stage.includes(boat.id));
        let reply = Reply::Staged(included.map(|boat| boat.name).collect());
        Ok((Bundle { records: vec![record], chunks: Vec::new() }, reply))
    }
}

fn records<'a>(ledger: &Ledger, records: impl IntoIterator<Item = &'a Verified<Record>>) -> Reply {
    let records = records.into_iter().map(|record| record.bytes.clone()).collect();
    Reply::Records { charter: ledger.trust().bytes().clone(), records }
}

fn hold(node: &mut Node, now: Time, lease: Duration) -> Reply {
    match node.hold(now, lease) {
        Ok(()) => Reply::Done,
        Err(version) => {
            Reply::Refused(format!("version {version} is being activated; try again in a moment"))
        }
    }
}
