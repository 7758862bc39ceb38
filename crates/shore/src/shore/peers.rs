//! Shore among its peers: the gateways, any other shores, and their shared log. [`cluster`] has the rules for several.

use driftnet_base::Time;
use driftnet_node::{Ticket, Unconfirmed};
use driftnet_release::{ReleaseId, TrackName};

use super::Shore;
use crate::{
    backhaul::{Body, Input, Message, Output},
    cluster::{self, Cluster, Ending, NewBoot, Patience},
    log::{
        Author,
        shared::{LogReply, Page},
    },
    orders::Refusal,
    recovery::notes_of_restore,
};

pub(super) fn several(cluster: &mut Option<Cluster>) -> &mut Cluster {
    cluster.as_mut().expect("only one of several shores comes here")
}

impl Shore {
    /// The shore in charge writes verdicts and alerts, recalls, and signs the lists.
    pub(super) fn is_in_charge(&self) -> bool {
        self.cluster.as_ref().is_none_or(Cluster::is_in_charge)
    }

    /// Whether this shore may now decide something by itself that the others must agree on, such as the next stage.
    pub(super) fn may_steer(&self) -> bool {
        self.cluster
            .as_ref()
            .is_none_or(|it| it.leads(&self.cx) && !it.has_draft() && self.desk.queue.is_empty())
    }

    /// False at a shore that stands alone.
    pub(super) fn is_level_with_log(&self) -> bool {
        self.cluster.as_ref().is_some_and(|it| it.is_level_with_log(&self.cx))
    }

    pub(crate) fn is_fit_for_orders(&self, now: Time) -> bool {
        self.cluster.as_ref().is_none_or(|it| it.is_fit_for_orders(&self.cx, &self.signing, now))
    }

    pub(super) fn read_shared_log_now(&mut self) {
        self.cluster.iter_mut().for_each(Cluster::read_now);
    }

    pub(crate) fn begin_question(&mut self, now: Time) {
        self.move_on_to(now);
        self.read_shared_log_now();
    }

    pub(crate) fn may_answer(&self, now: Time, asked_at: Time, patience: Patience) -> bool {
        self.cluster.as_ref().is_none_or(|it| it.may_answer(&self.cx, now, asked_at, patience))
    }

    pub(crate) fn await_second_copy(&mut self, release: ReleaseId) -> Option<Ticket> {
        self.cluster.as_mut()?.await_second_copy(&mut self.cx, release)
    }

    pub(crate) fn poll_backhaul(&mut self) -> Option<Output> {
        self.cluster.iter_mut().for_each(Cluster::drop_own_draft_after_failure);
        self.cx.backhaul.poll_output().or_else(|| self.cluster.as_mut()?.poll_request(&self.cx))
    }

    pub(crate) fn handle_backhaul(&mut self, now: Time, input: Input) {
        self.move_on_to(now);
        let needs_review = match (input, &mut self.cluster) {
            (Input::Log(reply), Some(_)) => return self.handle_log_reply(reply),
            (Input::Unanswered(addresses), Some(cluster)) => return cluster.note_unanswered(addresses),
            (Input::Message(from, Message(Body::Archive(message))), Some(cluster)) if from.is_shore() => {
                return cluster.handle_archive_message(&mut self.cx, &mut self.volumes, from, message);
            }
            (Input::Message(from, Message(Body::Revoked(note))), Some(cluster)) if from.is_shore() => {
                if cluster.handle_revoked(&mut self.cx, from, note) {
                    self.cx.node.review_now(now);
                }
                true
            }
            (Input::Message(from, Message(Body::Countdowns(counts))), Some(_)) if from.is_shore() => {
                return self.cx.counting.merge(now, counts);
            }
            (Input::Message(from, Message(Body::History(message))), Some(_)) if from.is_shore() => {
                return self.historian.handle_message(&self.cx, from, message);
            }
            (input, cluster) => {
                cluster.iter_mut().for_each(|cluster| cluster.follow_links(now, &input));
                if matches!(input, Input::Message(from, Message(Body::InStep)) if !from.is_shore()) {
                    self.recovery.note_equal_records();
                }
                if let Input::Connected(peer) = input {
                    self.historian.handle_connected(peer);
                }
                let meets_a_shore = matches!(input, Input::Connected(peer) if peer.is_shore());
                let needs_review = self.cx.backhaul.handle(now, &mut self.cx.node, input);
                if meets_a_shore && cluster.is_some() {
                    cluster::repeat_revocations(&mut self.cx);
                }
                needs_review
            }
        };
        self.listen();
        if needs_review {
            self.review_peers();
        }
    }

    fn handle_log_reply(&mut self, reply: Result<LogReply, String>) {
        if let Some(page) = several(&mut self.cluster).open_reply(self.cx.now, reply) {
            self.read_page(page);
        }
        self.review_peers();
    }

    fn read_page(&mut self, page: Page) {
        if page.items.iter().any(|item| item.note.is_some()) {
            self.restore_if_without_a_past();
        }
        // Whatever shore decides meanwhile is drafted for the old head, and so is dropped.
        if cluster::take_in(&mut self.cx, &page.items) {
            self.cx.node.review_now(self.cx.now);
            self.listen();
        }
        let cluster = several(&mut self.cluster);
        let read = cluster.count_as_read(self.cx.now, page);
        if let Some(ticket) = read.committed {
            cluster.finish_order(&mut self.cx, &mut self.desk, (ticket, Ok(())));
        }
        cluster.forget_entered(&self.cx, read.was_in_touch);
        if read.is_first_to_the_end {
            cluster.compare_past_with_log(&mut self.cx, &mut self.volumes);
            if cluster.is_log_in_doubt() {
                self.restore_if_without_a_past();
            }
            self.holds.note_found(&self.cx);
            several(&mut self.cluster).note_joined();
        }
    }

    fn restore_if_without_a_past(&mut self) {
        if several(&mut self.cluster).lacks_a_past(&self.cx) {
            self.recovery.enter_restore(&mut self.cx, TrackName::DEFAULT);
        }
    }

    /// Does whatever is due towards the shared log, other shores and gateways.
    pub(super) fn review_peers(&mut self) {
        self.serve_what_was_put_off();
        if let Some(cluster) = &mut self.cluster {
            cluster.review_company(&self.cx);
            if cluster.founds_log_again(&self.cx, self.recovery.has_met_a_boat()) {
                self.found_log_again();
            }
            let cluster = several(&mut self.cluster);
            self.recovery.follow_shared_log(&self.cx, cluster);
            cluster.review_vouching(&self.cx);
            self.review_charge();
            self.review_shared_orders();
            several(&mut self.cluster).review_archives(&mut self.cx, &self.volumes);
        }
        let standing =
            self.cluster.as_ref().map(|it| it.standing(&self.cx, &self.signing, self.tracks.boot()));
        self.cx.backhaul.review(self.cx.now, &mut self.cx.node, standing);
    }

    fn found_log_again(&mut self) {
        let known = Vec::from_iter(self.cx.log.entries().iter().map(|it| it.basis.note.clone()));
        for note in notes_of_restore(&known, self.cx.unix_s(self.cx.now), self.cx.node.rng().u32(1..)).0 {
            // The entry must be in the first batch, which is drafted before the save takes effect.
            self.handle_committed(&note);
            self.cx.save_committed(note);
        }
    }

    fn review_charge(&mut self) {
        let cluster = several(&mut self.cluster);
        if cluster.review_charge(&self.cx, &self.signing) {
            // What this shore concluded until now went into no log, so it concludes that again, as after a start.
            for track in self.tracks.iter_mut() {
                track.judging.stop();
                track.troubles.forget_alerted();
            }
        }
        match cluster.agree_on_boot(&mut self.cx, self.tracks.boot()) {
            Some(NewBoot::Drawn(boot)) => {
                self.tracks.set_boot(boot);
                self.lists.begin_again();
            }
            Some(NewBoot::Adopted(boot)) => self.tracks.set_boot(boot),
            None => {}
        }
        if !cluster.is_in_charge()
            && let Some(stamp) = cluster.follow_missing_lists(&mut self.cx, self.tracks.boot())
        {
            self.tracks.note_stamp(self.cx.now, stamp);
        }
    }

    fn review_shared_orders(&mut self) {
        let is_shared = several(&mut self.cluster).review_log(&mut self.cx);
        loop {
            let decided = if is_shared { self.decide_next() } else { None };
            let cluster = several(&mut self.cluster);
            let Some(ending) = decided.or_else(|| cluster.give_up_on_one(&self.cx, &self.desk)) else {
                break;
            };
            cluster.finish_order(&mut self.cx, &mut self.desk, ending);
        }
        let cluster = several(&mut self.cluster);
        cluster.confirm_what_is_safe(&mut self.cx, is_shared);
        let strays = cluster.due_strays(&self.cx);
        self.propose_records(strays, Author::Elsewhere, None);
    }

    /// Proposes the next order. Returns how it ends, if it needs no entry.
    fn decide_next(&mut self) -> Option<Ending> {
        loop {
            let ticket = several(&mut self.cluster).next_order(self.cx.now, &self.desk.queue)?;
            let (result, cluster) = (self.carry_out(ticket), several(&mut self.cluster));
            match result {
                Err(Refusal::AwaitingSigner(_)) => {}
                Ok(()) if cluster.has_draft() => {
                    cluster.note_proposed(ticket);
                    return None;
                }
                result => return Some((ticket, result.map_err(|why| Unconfirmed::Refused(why.to_string())))),
            }
        }
    }
}
