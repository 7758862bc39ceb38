//! The chunks that this boat holds and wants, whatever the radio.
//!
//! A chunk counts as held only once it is verified and synced, and only held chunks are offered or sent.

mod agenda;
mod inbox;
mod intake;
mod supply;
mod vouching;
mod wariness;

use std::collections::BTreeMap;

use driftnet_release::{
    BitSet, BoatId, Code, Layout, Part, Release, ReleaseId, Symbol, Trust, Verified, XorSet,
};
use driftnet_store::{ChunkRef, Job};

use self::{
    agenda::{Agenda, Item},
    inbox::Inbox,
    supply::Supply,
    vouching::Vouching,
    wariness::Wariness,
};
use crate::{
    Event, Settings, Time,
    io::Io,
    wire::{ChunkId, StreamId},
};

/// One part of one release.
pub(crate) struct Stream {
    pub release: Release,
    pub part: Part,
    pub layout: Layout,
    pub have: BitSet,
    pub want: BitSet,
}

/// Chunks to fetch.
pub(crate) struct Want {
    pub release: Release,
    pub part: Part,
    pub chunks: BitSet,
    /// Of a model: the blocks that have come so far. They are passed on at once, or each hop would have to
    /// wait for the whole model.
    pub fetched: BitSet,
    /// Whether it is wanted only in case some other boat needs it.
    pub can_wait: bool,
}

pub(crate) struct Holdings {
    streams: BTreeMap<StreamId, Stream>,
    /// A thief with the release key can make two releases share a stream's number. The first keeps it for good,
    /// since whatever is remembered under a number assumes one layout. It grows only as the ledger does.
    owners: BTreeMap<StreamId, ReleaseId>,
    agenda: Agenda,
    serving: bool,
    rest_until: Time,
    inbox: Inbox,
    supply: Supply,
    wariness: Wariness,
    vouching: Vouching,
}

/// What the transfer sees.
impl Holdings {
    pub fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.streams.get(&id)
    }

    /// The streams to ask for.
    pub fn wanted(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        self.agenda.streams().map(|id| (id, &self.streams[&id])).filter(|(_, stream)| !stream.want.is_empty())
    }

    /// What may be advertised and sent of a stream.
    pub fn offered(&self, id: StreamId) -> Option<&BitSet> {
        self.stream(id).filter(|_| self.serving).map(|stream| &stream.have)
    }

    pub fn offers(&self, chunk: ChunkId) -> bool {
        self.offered(chunk.stream).is_some_and(|have| have.contains(chunk.number))
    }

    pub fn code(&self, chunk: ChunkId) -> Option<Code> {
        let layout = self.stream(chunk.stream)?.layout;
        (chunk.number < layout.chunks()).then(|| layout.code(chunk.number))
    }

    /// How many more symbols of the chunk are of use: none if it is unwanted, or being decoded.
    pub fn missing(&self, chunk: ChunkId) -> u16 {
        match self.stream(chunk.stream).filter(|stream| stream.want.contains(chunk.number)) {
            Some(stream) => stream.layout.code(chunk.number).needed() - self.inbox.count(chunk),
            None => 0,
        }
    }

    /// A symbol of an offered chunk. If it is not ready, it is prepared: ask again when a job has ended.
    pub fn symbol(&mut self, io: &mut Io, chunk: ChunkId, number: u16) -> Option<Verified<Symbol>> {
        self.blended_symbol(io, chunk, XorSet::NONE, number)
    }

    pub fn blended_symbol(
        &mut self,
        io: &mut Io,
        chunk: ChunkId,
        xor: XorSet,
        number: u16,
    ) -> Option<Verified<Symbol>> {
        let offered = xor.with(chunk.number).all(|number| self.offers(ChunkId { number, ..chunk }));
        let stream = self.streams.get(&chunk.stream).filter(|_| offered)?;
        self.supply.get(io, stream, chunk, xor, number)
    }

    /// Returns how many frames it took: two, if a voucher went first.
    pub fn send(
        &mut self,
        io: &mut Io,
        to: Option<BoatId>,
        chunk: ChunkId,
        symbol: &Verified<Symbol>,
    ) -> u32 {
        let vouched = self.vouching.precede(io, &self.supply, to, chunk, symbol);
        self.agenda.given(io.now, chunk.stream);
        io.egress.send_symbol(io.now, to, chunk, symbol);
        1 + u32::from(vouched)
    }

    /// Whether this boat's symbols are being refused.
    pub fn bans(&self, now: Time, boat: BoatId) -> bool {
        self.wariness.bans(now, boat)
    }
}

/// What the rest of the node sees.
impl Holdings {
    pub fn new(settings: &Settings, trust: &Trust) -> Self {
        Self {
            streams: BTreeMap::new(),
            owners: BTreeMap::new(),
            agenda: Agenda::default(),
            serving: false,
            rest_until: Time::default(),
            inbox: Inbox::default(),
            supply: Supply::default(),
            wariness: Wariness::default(),
            vouching: Vouching::new(settings, trust.fleet()),
        }
    }

    pub fn held(&self, release: &Release, part: Part) -> Option<&BitSet> {
        let stream = self.stream(crate::wire::stream_id(release.id(), part))?;
        (stream.release == *release).then_some(&stream.have)
    }

    /// The releases whose deltas are kept.
    pub fn deltas(&self) -> impl Iterator<Item = &Release> {
        self.streams.values().filter(|stream| stream.part == Part::Delta).map(|stream| &stream.release)
    }

    /// The chunks of the release's delta that are not here.
    pub fn lacking(&self, release: &Release) -> BitSet {
        let all = release.layout(Part::Delta).all();
        self.held(release, Part::Delta).map_or_else(|| all.clone(), |have| all.without(have).collect())
    }

    pub fn bytes_lacking(&self, release: &Release, part: Part) -> u64 {
        let (layout, held) =
            (release.layout(part), self.held(release, part).into_iter().flat_map(BitSet::iter));
        layout.len - held.map(|number| layout.code(number).chunk_len() as u64).sum::<u64>()
    }

    /// These chunks of the delta are on disk.
    pub fn add(&mut self, io: &mut Io, release: &Release, chunks: impl IntoIterator<Item = u16>) {
        let Some(stream) = self.open(release, Part::Delta) else { return };
        let new = chunks.into_iter().filter(|&number| stream.have.insert(number)).count();
        let (version, held, chunks) = (release.version, stream.have.len() as u16, stream.layout.chunks());
        if new > 0 {
            io.out.event(Event::Progress { version, held, chunks });
            if held == chunks {
                io.out.event(Event::Delivered { version });
            }
        }
    }

    /// These chunks cannot be read, so from this moment they are not offered.
    pub fn lose(
        &mut self,
        io: &mut Io,
        release: &Release,
        part: Part,
        chunks: impl IntoIterator<Item = u16>,
    ) {
        let Some(stream) = self.streams.get_mut(&crate::wire::stream_id(release.id(), part)) else { return };
        chunks.into_iter().for_each(|number| stream.have.remove(number));
        // Of a model, the installed versions says so.
        if part == Part::Delta {
            io.out.event(Event::Damaged { version: release.version });
        }
    }

    /// Sets what to fetch, most urgent first, and what to offer: the deltas among `wants`, even if nothing
    /// of them is lacking, and these `models`. Any other delta is removed.
    pub fn arrange(&mut self, io: &mut Io, wants: Vec<Want>, models: &[&Release], serving: bool) {
        self.streams.retain(|_, stream| {
            stream.want = BitSet::default();
            let keep = stream.part == Part::Delta
                && wants.iter().any(|want| want.part == Part::Delta && want.release == stream.release);
            if !keep && stream.part == Part::Delta {
                io.out.job(Job::RemoveDelta(stream.release.clone()));
            }
            keep
        });
        for (release, part) in models.iter().flat_map(|&model| [(model, Part::Index), (model, Part::Model)]) {
            self.offer_whole(release, part);
        }
        let mut wanted = Vec::new();
        for Want { release, part, chunks, fetched, can_wait } in wants {
            let id = crate::wire::stream_id(release.id(), part);
            if part == Part::Model {
                self.offer_whole(&release, Part::Index);
            }
            let Some(stream) = self.open(&release, part) else { continue };
            stream.want = chunks;
            stream.have.add(&fetched);
            if wanted.iter().all(|item: &Item| item.stream != id) {
                wanted.push(Item { stream: id, lacking: !stream.want.is_empty(), can_wait });
            }
        }
        self.agenda.set(io, if io.now < self.rest_until { &[] } else { &wanted });
        let streams = &self.streams;
        self.inbox.retain(|chunk| streams.get(&chunk.stream).is_some_and(|s| s.want.contains(chunk.number)));
        if self.wanted().next().is_some() {
            self.wariness.remind(io);
        }
        self.serving = serving;
    }

    pub fn handle_encoded(&mut self, symbols: Vec<Verified<Symbol>>) {
        self.supply.fill(symbols);
    }

    pub fn rest_from_serving(&mut self, now: Time) {
        self.supply.rest(now);
    }

    fn offer_whole(&mut self, release: &Release, part: Part) {
        if let Some(stream) = self.open(release, part) {
            stream.have = stream.layout.all();
        }
    }

    /// `None` if the stream's number is another release's.
    fn open(&mut self, release: &Release, part: Part) -> Option<&mut Stream> {
        let id = crate::wire::stream_id(release.id(), part);
        if *self.owners.entry(id).or_insert(release.id()) != release.id() {
            return None;
        }
        Some(self.streams.entry(id).or_insert_with(|| Stream {
            release: release.clone(),
            part,
            layout: release.layout(part),
            have: BitSet::default(),
            want: BitSet::default(),
        }))
    }
}

impl Stream {
    fn chunk(&self, number: u16) -> ChunkRef {
        ChunkRef { release: self.release.clone(), part: self.part, number }
    }
}
