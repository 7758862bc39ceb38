//! What the protocol loop does for the operator. Anything that changes the fleet is confirmed only by the node,
//! once it is synced.

use std::{collections::BTreeMap, time::Duration};

use driftnet_node::{Ledger, Ticket, Time, Unconfirmed};
use driftnet_release::{Record, Verified};
use driftnet_shore::Station;

use super::server::{Call, Caller, VerifiedRequest};
use crate::control::{Reply, Traffic};

pub struct Operator {
    name: String,
    /// At most one for each of the server's threads, with the reply to give if the save succeeds.
    waiting: BTreeMap<Ticket, (Caller, Confirmation)>,
}

type Confirmation = fn(&Station, Time) -> Reply;

impl Operator {
    pub fn new(name: String) -> Self {
        Self { name, waiting: BTreeMap::new() }
    }

    pub fn serve(&mut self, Call { request, caller }: Call, node: &mut Station, traffic: Traffic, now: Time) {
        let ledger = node.ledger();
        let (ticket, confirmation): (_, Confirmation) = match request {
            VerifiedRequest::Status => {
                let (name, status, fleet) = (self.name.clone(), node.status(), node.fleet(now));
                return caller.reply(Reply::Status { name, status, traffic, fleet });
            }
            VerifiedRequest::Records => return caller.reply(records(ledger, ledger.records())),
            VerifiedRequest::Outline => return caller.reply(records(ledger, ledger.outline())),
            VerifiedRequest::Amendments => return caller.reply(records(ledger, ledger.amendments())),
            VerifiedRequest::Hold(lease) => return caller.reply(hold(node, now, lease)),
            VerifiedRequest::Doubt(version) => {
                node.doubt(version);
                return caller.reply(Reply::Done);
            }
            VerifiedRequest::IsSaved => {
                return caller.reply(node.unsaved().map_or(Reply::Done, |why| Reply::Unsynced(why.into())));
            }
            VerifiedRequest::Order(order, who) => (node.order_as(now, order, Some(who.name())), obeyed),
            VerifiedRequest::Submit(bundle, who) => {
                (node.submit_as(now, bundle, who.name()), |_, _| Reply::Done)
            }
        };
        self.waiting.insert(ticket, (caller, confirmation));
    }

    pub fn confirm(&mut self, ticket: Ticket, result: Result<(), Unconfirmed>, node: &Station, now: Time) {
        if let Some((caller, confirmation)) = self.waiting.remove(&ticket) {
            caller.reply(result.map_or_else(Reply::from, |()| confirmation(node, now)));
        }
    }
}

fn obeyed(node: &Station, now: Time) -> Reply {
    Reply::Obeyed(node.fleet(now).expect("only shore obeys an order"))
}

fn records<'a>(ledger: &Ledger, records: impl IntoIterator<Item = &'a Verified<Record>>) -> Reply {
    let records = records.into_iter().map(|record| record.bytes.clone()).collect();
    Reply::Records { charter: ledger.trust().bytes().clone(), records }
}

fn hold(node: &mut Station, now: Time, lease: Duration) -> Reply {
    if node.status().id.is_shore() {
        let instead = "run `hold` on a boat, or stop further stages with `driftnet rollout VERSION pause`";
        return Reply::Refused(format!("shore runs no model, so it has nothing to hold; {instead}"));
    }
    match node.hold(now, lease) {
        Ok(()) => Reply::Done,
        Err(version) => {
            Reply::Refused(format!("version {version} is being activated; try again in a moment"))
        }
    }
}
