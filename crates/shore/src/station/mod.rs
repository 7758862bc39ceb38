//! The one type that the daemon and the lab drive, whether it is a boat or shore.

mod boat;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Deref, DerefMut},
};

use driftnet_base::Time;
use driftnet_history::{Filed, Filing};
use driftnet_node::{BundlePart, Node, Output, Settings, Ticket};
use driftnet_release::{BoatId, ReleaseId, Signature, TrackName};
use driftnet_store::{Contents, Place};

use self::boat::Boat;
use crate::{
    backhaul,
    cluster::Patience,
    decisions::approval,
    findings::Unproven,
    keys::{Credentials, SigningRequest},
    log::Token,
    orders::{Caller, Order, Refusal, TokenHash},
    proof::Proof,
    recovery::Bookmark,
    shore::Shore,
    view::{BoatLog, Event, FleetView},
};

/// Drive a station as [`Node`] describes. Calls go straight to the node, through `Deref`. Shore acts on what came of one
/// when the outputs are [polled](Self::poll_output), or before the next call.
pub enum Station {
    Boat(Box<Boat>),
    Shore(Box<Shore>),
}

impl Station {
    /// The station is shore if it has `credentials`. `unix_s` is the wall clock, which dates shore's audit log.
    pub fn new(
        settings: Settings,
        credentials: Option<Credentials>,
        contents: Contents,
        now: Time,
        unix_s: u64,
    ) -> Self {
        match credentials {
            None => Self::Boat(Boat { node: Node::new(settings, contents, now), backhaul: None }.into()),
            Some(credentials) => Self::Shore(Shore::new(settings, credentials, contents, now, unix_s).into()),
        }
    }

    /// Call before all else, with the last [bookmark](Self::bookmark) of the run before.
    pub fn resume_from(&mut self, bookmark: Bookmark) {
        if let Self::Shore(shore) = self {
            shore.resume_from(bookmark);
        }
    }

    /// What shore's driver is to keep outside both places, if it may replace the last one now.
    pub fn bookmark(&self) -> Option<Bookmark> {
        if let Self::Shore(shore) = self { shore.bookmark() } else { None }
    }

    /// Call whenever the wall clock may have been set.
    pub fn set_wall_clock(&mut self, now: Time, unix_s: u64) {
        if let Self::Shore(shore) = self {
            shore.set_wall_clock(now, unix_s);
        }
    }

    /// Works as [`Node::submit`], and has shore's audit log say who handed the bundle in. Hand shore a bundle's stages
    /// after the rest of it, and apart, since they wait for their turn and may be refused.
    pub fn submit_as(&mut self, now: Time, bundle: BundlePart, who: Caller) -> Ticket {
        match self {
            Self::Boat(boat) => boat.node.submit(now, bundle),
            Self::Shore(shore) => shore.submit(now, bundle, who),
        }
    }

    /// At one of several shores, returns a ticket that is answered once another of them holds the release's delta.
    pub fn await_second_copy(&mut self, release: ReleaseId) -> Option<Ticket> {
        if let Self::Shore(shore) = self { shore.await_second_copy(release) } else { None }
    }

    /// Call when a question about the fleet comes, and poll the outputs. Then wait until the station
    /// [may answer](Self::may_answer), and take the [answer](Self::answer).
    pub fn begin_question(&mut self, now: Time) {
        if let Self::Shore(shore) = self {
            shore.begin_question(now);
        }
    }

    pub fn may_answer(&self, now: Time, asked_at: Time, patience: Patience) -> bool {
        if let Self::Shore(shore) = self { shore.may_answer(now, asked_at, patience) } else { true }
    }

    /// The view, which is marked unless it is proven to have all that was confirmed before `asked_at`.
    pub fn answer(&mut self, now: Time, asked_at: Time, track: TrackName) -> Option<FleetView> {
        let Self::Shore(shore) = self else { return None };
        Some(FleetView { may_be_old: shore.proof().may_be_old(asked_at), ..self.fleet_on(now, track)? })
    }

    /// Takes an order for the default track, which [`Output::Submitted`] answers. A boat refuses every order.
    pub fn order(&mut self, now: Time, order: Order) -> Ticket {
        self.order_as(now, TrackName::DEFAULT, order, None)
    }

    /// Takes an order for any track, with the name that the audit log is to give.
    pub fn order_as(&mut self, now: Time, track: TrackName, order: Order, who: Option<Caller>) -> Ticket {
        match self {
            Self::Boat(boat) => boat.node.refuse(Refusal::NotShore.to_string()),
            Self::Shore(shore) => shore.order(now, track, order, who),
        }
    }

    /// Call if whoever gave an order has stopped waiting for its answer. A rollback is then tried until it is signed.
    pub fn handle_caller_gone(&mut self, ticket: Ticket) {
        if let Self::Shore(shore) = self {
            shore.handle_caller_gone(ticket);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<Event>> {
        match self {
            Self::Boat(boat) => Some(boat.poll_output()?.map_event(Event::Node)),
            Self::Shore(shore) => shore.poll_output(),
        }
    }

    /// Poll both kinds of output afterwards.
    pub fn handle_backhaul(&mut self, now: Time, input: backhaul::Input) {
        match self {
            Self::Boat(boat) => boat.handle_backhaul(now, input),
            Self::Shore(shore) => shore.handle_backhaul(now, input),
        }
    }

    /// A driver that has a backhaul empties this whenever [`poll_output`](Self::poll_output) is empty.
    pub fn poll_backhaul(&mut self) -> Option<backhaul::Output> {
        match self {
            Self::Boat(boat) => boat.backhaul.as_mut()?.poll_output(),
            Self::Shore(shore) => shore.poll_backhaul(),
        }
    }

    /// The API's tokens that are not known to be revoked. Only shore has them.
    pub fn tokens(&self) -> Option<&BTreeMap<TokenHash, Token>> {
        if let Self::Shore(shore) = self { Some(&shore.context().state.tokens.valid) } else { None }
    }

    /// Why the station would refuse stages that this caller handed in, and that it lacks.
    pub fn why_no_stages(&self, who: &Caller) -> Option<Refusal> {
        let Self::Shore(shore) = self else { return None };
        approval::check_may_import_stages(&shore.context().state, Some(who)).err()
    }

    /// At one of several shores that reaches no majority, the tokens that it knows to be revoked. Any other that it lacks may
    /// have been made since.
    pub fn revoked_if_cut_off(&self) -> Option<&VecDeque<TokenHash>> {
        let Self::Shore(shore) = self else { return None };
        let Proof { cx, cluster, .. } = shore.proof();
        (!cluster?.has_majority(cx.now)).then_some(&cx.state.tokens.revoked)
    }

    /// Those of its [tokens](Self::tokens) that the boats say are revoked, by entries that this shore has yet to read.
    pub fn revoked_at_sea(&self) -> Vec<TokenHash> {
        let Self::Shore(shore) = self else { return Vec::new() };
        shore.proof().recovery.revoked_at_sea().cloned().collect()
    }

    /// Whether any token may be accepted. One of several shores must first have read their log.
    pub fn takes_tokens(&self) -> bool {
        matches!(self, Self::Shore(shore) if shore.proof().knows_of_revocations())
    }

    /// Why a token may only view, if that is so. The station itself holds back the token's orders and bundles meanwhile.
    pub fn awaited_witnesses(&self) -> Option<Unproven> {
        if let Self::Shore(shore) = self { shore.proof().awaited_witnesses() } else { None }
    }

    /// False on a boat, and at one of several shores that lacks a majority, its key or its disk.
    pub fn is_fit_for_orders(&self, now: Time) -> bool {
        matches!(self, Self::Shore(shore) if shore.is_fit_for_orders(now))
    }

    /// The driver of a shore with an outside key empties this whenever [`poll_output`](Self::poll_output) is empty, and
    /// answers each request once.
    pub fn poll_signing_request(&mut self) -> Option<SigningRequest> {
        if let Self::Shore(shore) = self { shore.poll_signing_request() } else { None }
    }

    pub fn handle_signature(
        &mut self,
        now: Time,
        request: SigningRequest,
        answer: Result<Signature, String>,
    ) {
        if let Self::Shore(shore) = self {
            shore.handle_signature(now, request, answer);
        }
    }

    /// The next log that a boat has sent. Shore keeps none, so its driver empties this with the other outputs.
    pub fn poll_boat_log(&mut self) -> Option<BoatLog> {
        if let Self::Shore(shore) = self { shore.poll_boat_log() } else { None }
    }

    /// Call once for each log that was polled. Its boat counts as having answered only if the log is saved.
    pub fn handle_boat_log_saved(&mut self, boat: BoatId, is_saved: bool) {
        if let Self::Shore(shore) = self {
            shore.handle_boat_log_saved(boat, is_saved);
        }
    }

    /// The next thing to file in the history. Shore's driver empties this with the other outputs, and gives each to both places.
    pub fn poll_filing(&mut self) -> Option<Filing> {
        if let Self::Shore(shore) = self { shore.poll_filing() } else { None }
    }

    /// Poll the backhaul afterwards.
    pub fn handle_filed(&mut self, place: Place, filed: Filed) {
        if let Self::Shore(shore) = self {
            shore.handle_filed(place, filed);
        }
    }

    /// All that shore knows of the default track. A boat has no such view.
    pub fn fleet(&self, now: Time) -> Option<FleetView> {
        if let Self::Shore(shore) = self { Some(shore.view(TrackName::DEFAULT, now)) } else { None }
    }

    /// All that shore knows of a track, which must be among the node's ledgers.
    pub fn fleet_on(&mut self, now: Time, track: TrackName) -> Option<FleetView> {
        let Self::Shore(shore) = self else { return None };
        shore.follow_tracks();
        Some(shore.view(track, now))
    }

    /// What a question about the history needs to know of the fleet. `None` at a boat.
    pub fn scope(
        &mut self,
        track: TrackName,
        version: Option<driftnet_release::Version>,
    ) -> Option<crate::Scope> {
        let Self::Shore(shore) = self else { return None };
        shore.follow_tracks();
        Some(shore.scope(track, version))
    }

    /// Takes all the lines that publishers have listed here, and returns them with those that the track's log has.
    pub fn merge_file_list(&mut self, track: TrackName, lines: BTreeSet<String>) -> BTreeSet<String> {
        if let Self::Shore(shore) = self { shore.merge_file_list(track, lines) } else { lines }
    }
}

impl Deref for Station {
    type Target = Node;

    fn deref(&self) -> &Node {
        match self {
            Self::Boat(boat) => &boat.node,
            Self::Shore(shore) => &shore.context().node,
        }
    }
}

impl DerefMut for Station {
    fn deref_mut(&mut self) -> &mut Node {
        match self {
            Self::Boat(boat) => &mut boat.node,
            Self::Shore(shore) => shore.node_mut(),
        }
    }
}
