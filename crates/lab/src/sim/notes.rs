//! What a watched boat notes: its strategy's `tracing` events, and what the lab itself sees of its transfer.
//!
//! An event is kept by the thread that emits it, until the boat that is running there stamps it with virtual time.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    fmt, mem,
    sync::{
        Once,
        atomic::{AtomicBool, Ordering},
    },
};

use driftnet_node::{
    Frame, Ledger,
    wire::{Body, ChunkId, stream_id},
};
use driftnet_release::Version;
use driftnet_store::ChunkRef;
use serde_json::Value;
use tracing::{
    Event, Metadata, Subscriber,
    field::{Field, Visit},
    level_filters::LevelFilter,
    span,
    subscriber::Interest,
};

use crate::{
    scenario::Station,
    units::{Micros, SECOND},
};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Note {
    /// From the start of the warm-up.
    pub at: Micros,
    pub station: Station,
    pub event: String,
    /// Empty for most events.
    pub reason: String,
    pub fields: Vec<(&'static str, Value)>,
}

impl Note {
    /// The lab's own events: a station has a release's manifest, has decoded a chunk, or sums up a second's frames.
    pub const MANIFEST: &str = "manifest";
    pub const CHUNK: &str = "chunk";
    pub const TRAFFIC: &str = "traffic";

    /// Zero if there is no such field.
    pub fn number(&self, field: &str) -> u64 {
        self.fields.iter().find(|(name, _)| *name == field).and_then(|(_, value)| value.as_u64()).unwrap_or(0)
    }
}

/// One boat's notes. Only the boats of a watched run have one.
#[derive(Default)]
pub(super) struct Notebook {
    /// Since they were last taken.
    pub notes: Vec<Note>,
    station: Station,
    manifests: BTreeSet<Version>,
    chunks: BTreeSet<ChunkId>,
    traffic: Traffic,
}

#[derive(Default)]
struct Traffic {
    since: Micros,
    messages_sent: u64,
    messages_heard: u64,
    /// Symbols are counted in halves.
    halves_sent: u64,
    /// Of the last symbol sent.
    chunk: u64,
    halves_heard: u64,
    /// Those that were of a chunk which the boat had not decoded.
    halves_needed: u64,
}

fn halves(symbol: &driftnet_release::Symbol) -> u64 {
    if symbol.half.is_some() { 1 } else { 2 }
}

impl Notebook {
    /// `None` unless [`keep_events`] was called on this thread.
    pub fn new(station: Station) -> Option<Box<Self>> {
        EVENTS.with_borrow(Option::is_some).then(|| Box::new(Self { station, ..Self::default() }))
    }

    pub fn sent(&mut self, frame: &Frame) {
        match &frame.body {
            Body::Symbol(chunk, symbol) => {
                self.traffic.halves_sent += halves(symbol);
                self.traffic.chunk = chunk.number.into();
            }
            Body::Messages(_) => self.traffic.messages_sent += 1,
        }
    }

    pub fn heard(&mut self, frame: &Frame) {
        match &frame.body {
            Body::Symbol(chunk, symbol) => {
                self.traffic.halves_heard += halves(symbol);
                self.traffic.halves_needed += if self.chunks.contains(chunk) { 0 } else { halves(symbol) };
            }
            Body::Messages(_) => self.traffic.messages_heard += 1,
        }
    }

    pub fn decoded(&mut self, now: Micros, chunk: &ChunkRef) {
        let stream = stream_id(chunk.release.id(), chunk.part);
        self.chunks.insert(stream.chunk(chunk.number));
        let (version, stream) = (chunk.release.version.0.into(), stream.0.into());
        self.write(
            now,
            Note::CHUNK,
            [("chunk", chunk.number.into()), ("version", version), ("stream", stream)],
        );
    }

    /// For when the boat stops, starts or has its disk replaced: the time in between is no part of its traffic.
    pub fn interrupt(&mut self, now: Micros, loses_chunks: bool) {
        self.traffic = Traffic { since: now, ..Traffic::default() };
        self.chunks.retain(|_| !loses_chunks);
    }

    /// Claims the events that were emitted on this thread. Call it before any other boat runs there.
    pub fn take_events(&mut self, now: Micros) {
        let events = EVENTS.with_borrow_mut(|events| events.as_mut().map(mem::take)).unwrap_or_default();
        self.notes.extend(events.into_iter().map(|note| Note { at: now, station: self.station, ..note }));
    }

    /// Notes whatever is new since the node last acted.
    pub fn review(&mut self, now: Micros, ledger: &Ledger, published: impl Iterator<Item = Version>) {
        self.take_events(now);
        for version in published.filter(|&version| version != Version::FACTORY) {
            if !self.manifests.contains(&version) && ledger.release(version).is_some() {
                self.manifests.insert(version);
                self.write(now, Note::MANIFEST, [("version", version.0.into())]);
            }
        }
        if now >= self.traffic.since + SECOND {
            let traffic = mem::replace(&mut self.traffic, Traffic { since: now, ..Traffic::default() });
            let fields = [
                ("micros", now - traffic.since),
                ("messages_sent", traffic.messages_sent),
                ("messages_heard", traffic.messages_heard),
                ("symbols_sent", traffic.halves_sent.div_ceil(2)),
                ("symbols_heard", traffic.halves_heard.div_ceil(2)),
                ("symbols_needed", traffic.halves_needed.div_ceil(2)),
            ];
            let chunk = (traffic.halves_sent > 0).then_some(("chunk", traffic.chunk));
            self.write(now, Note::TRAFFIC, fields.into_iter().chain(chunk));
        }
    }

    fn write(&mut self, at: Micros, event: &str, fields: impl IntoIterator<Item = (&'static str, u64)>) {
        let fields = fields.into_iter().map(|(name, value)| (name, value.into())).collect();
        self.notes.push(Note {
            at,
            station: self.station,
            event: event.into(),
            reason: String::new(),
            fields,
        });
    }
}

thread_local! {
    /// `None` on the threads of a run that is not watched.
    static EVENTS: RefCell<Option<Vec<Note>>> = const { RefCell::new(None) };
}

/// `tracing` remembers for good that nobody wanted an event. So none may be emitted until the subscriber is in place.
static IS_SUBSCRIBED: AtomicBool = AtomicBool::new(false);

/// Keeps the transfer's events on this thread from now on. Until the first call, an event costs one comparison.
pub(super) fn keep_events() {
    static SUBSCRIBE: Once = Once::new();
    SUBSCRIBE.call_once(|| {
        tracing::subscriber::set_global_default(Keeper).expect("the lab has no other subscriber");
        IS_SUBSCRIBED.store(true, Ordering::SeqCst);
        tracing::callsite::rebuild_interest_cache();
    });
    EVENTS.set(Some(Vec::new()));
}

struct Keeper;

impl Subscriber for Keeper {
    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(if IS_SUBSCRIBED.load(Ordering::SeqCst) { LevelFilter::TRACE } else { LevelFilter::OFF })
    }

    fn register_callsite(&self, _: &Metadata) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.target() == "transfer" && EVENTS.with_borrow(Option::is_some)
    }

    fn event(&self, event: &Event) {
        let mut note = Note::default();
        event.record(&mut note);
        EVENTS.with_borrow_mut(|events| events.as_mut().map(|events| events.push(note)));
    }

    // The transfer has no spans.
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

impl Visit for Note {
    fn record_str(&mut self, field: &Field, value: &str) {
        match field.name() {
            "event" => self.event = value.into(),
            "reason" => self.reason = value.into(),
            name => self.fields.push((name, value.into())),
        }
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.fields.extend((field.name() != "boat").then(|| (field.name(), value.into())));
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.fields.push((field.name(), value.into()));
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        self.fields.push((field.name(), value.into()));
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.fields.push((field.name(), value.into()));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}
