//! What shore needs of its node, beyond what a boat's driver does.

use std::sync::Arc;

use bytes::Bytes;
use driftnet_base::{Radio, RadioNumber, Rng, Time};
use driftnet_release::{BitSet, MissingList, Question, Record, Release, Secret, Stamp, Verified, role};
use driftnet_store::Noted;
use driftnet_transfer::Whereabouts;

use super::Node;
use crate::{
    output::{Notice, Ticket},
    saves::{SILENT, Save, Urgency},
};

impl Node {
    /// The next notice, if it comes before the next output. [`poll_output`](Self::poll_output) drops any that were
    /// not taken.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.out.pop_notice()
    }

    /// The time of the latest call.
    pub fn now(&self) -> Time {
        self.cx.now
    }

    /// Brings the next review forward to now.
    pub fn review_now(&mut self, now: Time) {
        self.cx.now = now;
        self.review();
    }

    /// A random number that tells this start of shore from every other.
    pub fn boot(&self) -> u32 {
        self.boot
    }

    /// The station's only source of randomness, so that one seed replays all that it does.
    pub fn rng(&mut self) -> &mut Rng {
        &mut self.cx.rng
    }

    pub fn station_key(&self) -> &Secret<role::Boat> {
        &self.key
    }

    /// The first radio, which every station has.
    pub fn radio(&self) -> Radio {
        self.interfaces[0].radio
    }

    pub fn radios(&self) -> impl Iterator<Item = (RadioNumber, Radio)> {
        self.interfaces.iter().map(|it| (it.number, it.radio))
    }

    /// The radios as forecasts should take them, with what other traffic and the operator's order leave of each.
    pub fn radios_as_limited(&self) -> impl Iterator<Item = (RadioNumber, Radio)> {
        self.interfaces
            .iter()
            .zip(&self.transfers)
            .map(|(it, transfer)| (it.number, it.as_forecast(&*transfer.strategy)))
    }

    /// Whether the release is built here, or can be built with nothing more from the air.
    pub fn has_at_hand(&self, release: &Release) -> bool {
        self.track(release.track()).has_at_hand(release, self.ledger_of(release.track()), &self.table)
    }

    /// Whether the release was built here, and has been found corrupt.
    pub fn is_damaged(&self, release: &Release) -> bool {
        self.track(release.track()).installed().is_damaged(release)
    }

    /// Whether stations still keep and fetch the release's delta.
    pub fn is_in_demand(&self, release: &Release) -> bool {
        self.ledger_of(release.track()).in_demand(self.retention.deltas).contains(&release)
    }

    pub fn ticket(&mut self) -> Ticket {
        self.submissions.ticket()
    }

    /// Answers a request that this station cannot serve.
    pub fn refuse(&mut self, reason: String) -> Ticket {
        let ticket = self.ticket();
        self.out.answer(ticket, Err(reason));
        ticket
    }

    /// Saves what shore has signed or decided. It takes effect once that is done, and [`Notice::InForce`] then follows.
    pub fn save_order(&mut self, entry: Noted, urgency: Urgency, ticket: Option<Ticket>) {
        let mut save = Save::new(self.cx.now, urgency, vec![entry]);
        save.ticket = ticket;
        self.saves.push(save);
    }

    /// Gives the records of a [`Notice::Saving`] the notes that are to be saved with them, in the same order.
    pub fn annotate(&mut self, ticket: Option<Ticket>, notes: Vec<(Verified<Record>, Bytes)>) {
        self.saves.annotate(ticket, notes);
    }

    /// Whether anything that was submitted or ordered has yet to take effect, or be refused.
    pub fn is_saving(&self) -> bool {
        self.submissions.is_saving() || self.saves.undecided().next().is_some()
    }

    /// Whether anything is being saved that the next entry would follow. That leaves out the chunks of a delta, and a
    /// guarded save, which the next entry makes void.
    pub fn is_saving_an_entry(&self) -> bool {
        self.saves.undecided().any(|save| save.urgency != Urgency::Guarded)
    }

    /// Whether the data folder has answered every save, and the second place has synced whatever that refused.
    pub fn has_saved_all(&self) -> bool {
        self.saves.queue.iter().all(Save::has_ended)
            && (self.cannot_save().is_none() || self.second.has_synced_all())
    }

    /// Why the data folder lacks something that it was given, if it does.
    pub fn unsaved(&self) -> Option<&str> {
        self.cannot_save().or((!self.saves.queue.iter().all(Save::has_ended)).then_some(SILENT))
    }

    /// Why nothing can be saved in the data folder's log, while that is so.
    pub fn cannot_save(&self) -> Option<&str> {
        self.saves.failure(self.cx.now)
    }

    /// The latest missing-report list that this node has heard, and the stamp that the next must exceed.
    pub fn latest_list(&self) -> (Option<&MissingList>, Stamp) {
        (self.router.flood.list(), self.router.flood.stamp(self.ledgers.trust()))
    }

    /// Whether a release is moving within earshot.
    pub fn hears_a_transfer(&self) -> bool {
        self.interfaces.iter().any(|it| it.egress.is_busy(self.cx.now))
    }

    /// Tells the transfer of each radio where the boats are.
    pub fn set_map(&mut self, map: Arc<[Whereabouts]>) {
        self.transfers.iter_mut().for_each(|transfer| transfer.strategy.set_map(map.clone()));
    }

    /// Says whether no other station gets releases by the backhaul, and no boat's daemon is older than 0.5.0.
    pub fn set_leads_the_fleet(&mut self, leads: bool) {
        self.transfers.iter_mut().for_each(|transfer| transfer.strategy.set_leads_the_fleet(leads));
    }

    /// Floods a signed missing-report list to the fleet.
    pub fn flood_list(&mut self, signed: &Bytes) {
        self.router.flood.handle_list(&mut self.cx, &mut self.interfaces, &self.ledgers, signed);
    }

    /// The stamp of the latest question that this node has heard, which the next must exceed.
    pub fn latest_question(&self) -> Stamp {
        self.router.questions.stamp()
    }

    /// Signs a [`Question`], and floods it to the fleet.
    pub fn ask(&mut self, stamp: Stamp, asked: BitSet) {
        let trust = self.ledgers.trust();
        let signed = Question { stamp, asked, licence: self.licence.clone() }.sign(&self.key, trust);
        self.router.questions.handle(&mut self.cx, &mut self.interfaces, trust, &signed);
    }

    /// A shore that stands by attracts no reports, and relays them as a boat does.
    pub fn stand_by(&mut self, standing_by: bool) {
        self.router.relay.is_home = !standing_by;
    }
}
