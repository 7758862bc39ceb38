//! What the protocol loop does for the operator. Anything that changes the fleet is confirmed only by the node,
//! once it is synced.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use driftnet_control::{About, Reply, api::Access};
use driftnet_node::{Ledgers, Ticket, Time, Unconfirmed};
use driftnet_release::{Record, TrackName, Verified};
use driftnet_shore::{Patience, Station};

use super::{
    questions::Questions,
    radios::Radios,
    server::{ReplySender, VerifiedCall, VerifiedRequest},
    sharing::Sharer,
};

pub struct Operator {
    name: String,
    access: Access,
    /// At most one for each of the server's threads, with the track to show in the reply, if it is to an order.
    waiting: BTreeMap<Ticket, (ReplySender, Option<TrackName>)>,
    questions: Questions<Question>,
}

/// A request for the status, which waits for proof that the status is current.
struct Question {
    track: TrackName,
    asked_at: Time,
    patience: Patience,
    answer: ReplySender,
}

impl Operator {
    pub fn new(name: String, access: Access) -> Self {
        Self { name, access, waiting: BTreeMap::new(), questions: Questions::new() }
    }

    /// Call at each turn of the loop, since another shore may have made or revoked a token.
    pub fn share_tokens(&self, node: &Station) {
        node.tokens().into_iter().for_each(|tokens| {
            self.access.update(tokens, node.takes_tokens(), node.revoked_if_cut_off(), node.revoked_at_sea())
        });
        self.access.set_awaited_witnesses(node.awaited_witnesses());
    }

    pub fn serve(
        &mut self,
        VerifiedCall { track, request, answer }: VerifiedCall,
        node: &mut Station,
        now: Time,
    ) {
        let ledgers = node.ledgers();
        if let Err(unknown) = ledgers.of(track) {
            return answer.send(Reply::Refused(unknown.to_string()));
        }
        let (ticket, to_show) = match request {
            VerifiedRequest::About(about, caller) => {
                let why_no_stages = node.why_no_stages(&caller).map(|why| why.to_string());
                let is_fit_for_orders = node.is_fit_for_orders(now);
                return answer.send(Reply::About(About { is_fit_for_orders, why_no_stages, ..about }));
            }
            VerifiedRequest::Status { patience, is_poll } => {
                node.begin_question(now);
                return self.questions.push(Question { track, asked_at: now, patience, answer }, is_poll);
            }
            VerifiedRequest::Records => return answer.send(records(ledgers, ledgers.records())),
            VerifiedRequest::Outline => return answer.send(records(ledgers, ledgers.outline())),
            VerifiedRequest::RootsRecords => {
                return answer.send(records(ledgers, ledgers.main().roots_records()));
            }
            VerifiedRequest::Hold(lease, began_on) => {
                let reply = hold(node, now, track, lease);
                node.hold_began_on(track).into_iter().for_each(|version| _ = began_on.send(version));
                return answer.send(reply);
            }
            VerifiedRequest::Scope(version, tell) => {
                node.scope(track, version).into_iter().for_each(|scope| _ = tell.send(scope));
                return answer.send(Reply::Done);
            }
            VerifiedRequest::ExpectMore => {
                node.expect_more(now);
                return answer.send(Reply::Done);
            }
            VerifiedRequest::Doubt(version) => {
                node.doubt(track, version);
                return answer.send(Reply::Done);
            }
            VerifiedRequest::Pauses(signed) => {
                signed.iter().for_each(|it| node.take_pause(it));
                return answer.send(Reply::Done);
            }
            VerifiedRequest::FileList(lines) => {
                return answer.send(Reply::FileList(node.merge_file_list(track, lines)));
            }
            VerifiedRequest::Order(order, caller) => {
                (node.order_as(now, track, order, Some(caller)), Some(track))
            }
            VerifiedRequest::Submit(bundle, caller) => (node.submit_as(now, bundle, caller), None),
            VerifiedRequest::SecondCopy(release) => match node.await_second_copy(release) {
                Some(ticket) => (ticket, None),
                None => return answer.send(Reply::Done),
            },
        };
        self.waiting.insert(ticket, (answer, to_show));
    }

    /// Call at each turn of the loop. Answers one question at most, and returns when the next is due.
    pub fn answer_a_question(
        &mut self,
        node: &mut Station,
        radios: &Radios,
        sharers: &[Sharer],
        now: Time,
    ) -> Time {
        let may_answer = |node: &Station, it: &Question| node.may_answer(now, it.asked_at, it.patience);
        for (&ticket, _) in self.waiting.iter().filter(|(_, (answer, _))| !answer.is_awaited()) {
            node.handle_caller_gone(ticket);
        }
        self.questions.retain(|it| it.answer.is_awaited());
        if let Some((question, is_poll)) = self.questions.take(now, |it| may_answer(node, it)) {
            let began = Instant::now();
            let reply = self.status(&question, node, radios, sharers, now);
            if is_poll {
                self.questions.rest(now + began.elapsed(), began.elapsed());
            }
            question.answer.send(reply);
        }
        self.questions.deadline(|it| may_answer(node, it))
    }

    fn status(
        &self,
        &Question { track, asked_at, .. }: &Question,
        node: &mut Station,
        radios: &Radios,
        sharers: &[Sharer],
        now: Time,
    ) -> Reply {
        // A rotation may have removed the track meanwhile.
        if let Err(unknown) = node.ledgers().of(track) {
            return Reply::Refused(unknown.to_string());
        }
        let (status, fleet) = (node.status_of(track), node.answer(now, asked_at, track));
        let traffic_by_radio = radios.traffic();
        let traffic = traffic_by_radio.iter().map(|it| it.traffic).sum();
        let sharing = sharers.iter().map(|sharer| sharer.status(now, node)).collect();
        Reply::Status { name: self.name.clone(), status, traffic, traffic_by_radio, sharing, fleet }
    }

    pub fn confirm(
        &mut self,
        ticket: Ticket,
        result: Result<(), Unconfirmed>,
        node: &mut Station,
        now: Time,
    ) {
        if let Some((answer, to_show)) = self.waiting.remove(&ticket) {
            self.share_tokens(node);
            answer.send(result.map_or_else(Reply::from, |()| {
                to_show.map_or(Reply::Done, |track| obeyed(node, now, track))
            }));
        }
    }
}

fn obeyed(node: &mut Station, now: Time, track: TrackName) -> Reply {
    Reply::Obeyed(node.fleet_on(now, track).expect("only shore obeys an order"))
}

fn records<'a>(ledgers: &Ledgers, records: impl IntoIterator<Item = &'a Verified<Record>>) -> Reply {
    let records = records.into_iter().map(|record| record.bytes.clone()).collect();
    Reply::Records { charter: ledgers.trust().bytes().clone(), records }
}

fn hold(node: &mut Station, now: Time, track: TrackName, lease: Duration) -> Reply {
    if node.status().id.is_shore() {
        let instead = "name the boats, give --only LABEL, run `hold` on a boat, or stop further stages with `driftnet rollout VERSION pause`";
        return Reply::Refused(format!("shore runs no model, so it has nothing to hold; {instead}"));
    }
    match node.hold(now, track, lease) {
        Ok(()) => Reply::Done,
        Err(version) => {
            Reply::Refused(format!("version {version} is being activated; try again in a moment"))
        }
    }
}
