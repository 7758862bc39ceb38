//! The chunks that this boat holds and wants, whatever the radio.
//!
//! A chunk counts as held only once it is verified and synced, and only held chunks are offered or sent.
//!
//! - On the way in: `intake`, `reassembly`, and `verifying` once a symbol has been wrong.
//! - On the way out: `sending`, `encode_cache`, and `vouching` for a neighbour that is verifying.
//! - `pairs`: how halves of symbols count for a strategy.
//! - `priority` and `overtaking`: which streams to ask for now.
//! - `stripes`: which chunks each radio favours.
//! - `owners`: which release each stream's number means.

mod encode_cache;
mod intake;
mod overtaking;
mod owners;
mod pairs;
mod priority;
mod reassembly;
mod resends;
mod sending;
mod stripes;
mod timers;
mod verifying;
mod vouching;

use std::{collections::BTreeMap, mem};

use driftnet_base::{BitSet, StreamId};
use driftnet_release::{Layout, Part, Release, ReleaseId};
use driftnet_store::{ChunkRef, Job};
use driftnet_transfer as transfer;

pub(crate) use self::{encode_cache::EncodeCache, sending::Transfer, stripes::Stripes, vouching::Vouching};
use self::{
    owners::Owners,
    priority::{Priority, WantedStream},
    reassembly::Reassembly,
    resends::Resends,
    verifying::Verifying,
};
use crate::{
    air::Interfaces,
    context::Context,
    output::{Event, Outputs},
    wire::stream_id,
};

/// One part of one release.
struct Stream {
    release: Release,
    part: Part,
    layout: Layout,
    /// All that a strategy may know of it.
    state: transfer::Stream,
    resends: Resends,
}

/// Chunks to fetch.
pub(crate) struct Want {
    pub release: Release,
    pub part: Part,
    pub chunks: BitSet,
    /// For a model, the blocks that have come so far. They are passed on at once, or each hop would have to wait for
    /// the whole model.
    pub fetched: BitSet,
    /// Whether the chunks are wanted only in case some other boat needs them.
    pub can_wait: bool,
}

#[derive(Default)]
pub(crate) struct ChunkTable {
    streams: BTreeMap<StreamId, Stream>,
    /// Deltas that are on the disk, and of which no neighbour is told.
    shelf: BTreeMap<ReleaseId, Stream>,
    /// Deltas whose removal is queued. The removal will undo whatever is saved ahead of it in the lane.
    removing: Vec<ReleaseId>,
    /// The streams that are wanted, most urgent first.
    wanted: Vec<StreamId>,
    owners: Owners,
    priority: Priority,
    is_serving: bool,
    refused: BTreeMap<StreamId, intake::Refused>,
    reassembly: Reassembly,
    verifying: Verifying,
}

impl ChunkTable {
    /// With `one_at_a_time`, no stream is asked for while a more urgent one is moving. Each of the `radios` brings
    /// and sends chunks of its own, and so adds to the symbols that may be in memory.
    pub fn new(one_at_a_time: bool, radios: usize) -> Self {
        Self {
            priority: Priority::new(one_at_a_time),
            reassembly: Reassembly::new(radios),
            ..Self::default()
        }
    }

    pub fn held(&self, release: &Release, part: Part) -> Option<&BitSet> {
        self.stream_of(release.id(), part).map(|stream| &stream.state.have)
    }

    /// The chunk, if it is held.
    pub fn find(&self, release: ReleaseId, part: Part, number: u16) -> Option<ChunkRef> {
        self.stream_of(release, part).filter(|it| it.state.have.contains(number)).map(|it| it.chunk(number))
    }

    fn stream_of(&self, release: ReleaseId, part: Part) -> Option<&Stream> {
        let shelved = self.shelf.get(&release).filter(|_| part == Part::Delta);
        shelved
            .or_else(|| self.streams.get(&stream_id(release, part)))
            .filter(|it| it.release.id() == release)
    }

    /// The chunks that are wanted and not held, most urgent first.
    pub fn wanted(&self) -> impl Iterator<Item = (Release, Part, BitSet)> {
        let streams = self.wanted.iter().filter_map(|id| self.streams.get(id));
        streams.map(|it| (it.release.clone(), it.part, it.state.want.without(&it.state.have).collect()))
    }

    /// A block or an index is on the disk, and so is not asked for again, however late the next plan comes.
    pub fn note_fetched(&mut self, chunk: &ChunkRef) {
        let stream = self.streams.get_mut(&stream_id(chunk.release.id(), chunk.part));
        stream.into_iter().for_each(|stream| stream.state.want.remove(chunk.number));
    }

    /// The releases whose deltas are kept.
    pub fn deltas(&self) -> impl Iterator<Item = &Release> {
        let streams = self.streams.values().chain(self.shelf.values());
        streams.filter(|stream| stream.part == Part::Delta).map(|stream| &stream.release)
    }

    /// The chunks of the release's delta that are not here.
    pub fn lacking(&self, release: &Release) -> BitSet {
        let mut lacking = release.layout(Part::Delta).all();
        self.held(release, Part::Delta).into_iter().for_each(|have| lacking.subtract(have));
        lacking
    }

    pub fn bytes_lacking(&self, release: &Release, part: Part) -> u64 {
        let (layout, held) =
            (release.layout(part), self.held(release, part).into_iter().flat_map(BitSet::iter));
        layout.len - held.map(|number| layout.code(number).chunk_len() as u64).sum::<u64>()
    }

    /// Notes that these chunks of the delta are on the disk.
    pub fn add(&mut self, out: &mut Outputs, release: &Release, chunks: impl IntoIterator<Item = u16>) {
        let Some(stream) = self.open(release, Part::Delta) else { return };
        let new = chunks.into_iter().filter(|&number| stream.state.have.insert(number)).count();
        let (version, held, chunks) =
            (release.version, stream.state.have.len() as u16, stream.layout.chunks());
        if new > 0 {
            out.event_of(release.track(), Event::Progress { version, held, chunks });
            if held == chunks {
                out.event_of(release.track(), Event::Delivered { version });
            }
        }
    }

    /// These chunks cannot be read, so from this moment they are not offered.
    pub fn lose(
        &mut self,
        out: &mut Outputs,
        release: &Release,
        part: Part,
        chunks: impl IntoIterator<Item = u16>,
    ) {
        let shelved = self.shelf.get_mut(&release.id()).filter(|_| part == Part::Delta);
        let Some(stream) = shelved.or(self.streams.get_mut(&stream_id(release.id(), part))) else { return };
        chunks.into_iter().for_each(|number| stream.state.have.remove(number));
        // Damage to a model is reported by `Installed`.
        if part == Part::Delta {
            out.event_of(release.track(), Event::Damaged { version: release.version });
        }
    }

    /// Sets what to fetch, most urgent first, and what to offer: the deltas among `wants`, even if nothing
    /// of them is lacking, and these `models`. Any other delta is removed, unless it is `to_shelve`.
    pub fn arrange(
        &mut self,
        cx: &mut Context,
        out: &mut Outputs,
        wants: Vec<Want>,
        to_shelve: &[&Release],
        models: &[&Release],
        is_serving: bool,
    ) {
        self.put_away(out, &wants, to_shelve);
        for (release, part) in models.iter().flat_map(|&model| [(model, Part::Index), (model, Part::Model)]) {
            self.offer_whole(release, part);
        }
        let mut wanted = Vec::new();
        for Want { release, part, chunks, fetched, can_wait } in wants {
            let id = stream_id(release.id(), part);
            if part == Part::Model {
                self.offer_whole(&release, Part::Index);
            }
            let Some(stream) = self.open(&release, part) else { continue };
            stream.state.want = chunks;
            stream.state.have.add(&fetched);
            if wanted.iter().all(|item: &WantedStream| item.stream != id) {
                stream.state.can_wait = can_wait;
                let (track, len) = (release.track(), release.layout(part).len);
                wanted.push(WantedStream {
                    stream: id,
                    track,
                    len,
                    lacking: !stream.state.want.is_empty(),
                    can_wait,
                });
            }
        }
        let streams = &self.streams;
        self.reassembly
            .retain(|chunk| streams.get(&chunk.stream).is_some_and(|s| s.state.want.contains(chunk.number)));
        self.retry_refused(cx.now, out);
        self.wanted = wanted.iter().map(|item| item.stream).collect();
        wanted.retain(|item| self.can_take(item.stream));
        cx.lacks_chunks = wanted.iter().any(|item| item.lacking);
        self.priority.set(cx.now, &wanted);
        self.owners.review(cx.now, |id| self.streams.contains_key(&id));
        self.is_serving = is_serving;
    }

    /// Repeats any request for vouchers, while there is something to fetch.
    pub fn ask_for_vouchers(&mut self, cx: &mut Context, interfaces: &mut Interfaces) {
        if !self.priority.streams().is_empty() {
            self.verifying.remind(cx, interfaces);
        }
    }

    /// Closes every stream but the deltas among `wants`.
    fn put_away(&mut self, out: &mut Outputs, wants: &[Want], to_shelve: &[&Release]) {
        let shelved = mem::take(&mut self.shelf).into_values();
        let shelved = shelved.map(|stream| (false, stream_id(stream.release.id(), Part::Delta), stream));
        let open = mem::take(&mut self.streams).into_iter().map(|(id, stream)| (true, id, stream));
        for (is_open, id, mut stream) in open.chain(shelved).filter(|(.., stream)| stream.part == Part::Delta)
        {
            stream.state.want = BitSet::default();
            let is_wanted =
                wants.iter().any(|want| want.part == Part::Delta && want.release == stream.release);
            if is_wanted && is_open {
                self.streams.insert(id, stream);
            } else if is_wanted || to_shelve.contains(&&stream.release) {
                self.shelf.insert(stream.release.id(), stream);
            } else {
                self.removing.push(stream.release.id());
                out.job(Job::RemoveDelta(stream.release));
            }
        }
    }

    pub fn is_removing(&self, release: &Release) -> bool {
        self.removing.contains(&release.id())
    }

    pub fn handle_removed(&mut self, release: &Release) {
        if let Some(at) = self.removing.iter().position(|&id| id == release.id()) {
            self.removing.swap_remove(at);
        }
    }

    /// Whether the stream's number still means the release that it did.
    pub fn is_owned(&self, stream: StreamId) -> bool {
        self.owners.has(stream)
    }

    fn offer_whole(&mut self, release: &Release, part: Part) {
        if let Some(stream) = self.open(release, part) {
            stream.state.have = stream.layout.all();
        }
    }

    /// `None` if the stream's number is another release's.
    fn open(&mut self, release: &Release, part: Part) -> Option<&mut Stream> {
        let id = stream_id(release.id(), part);
        if !self.owners.claim(id, release.id()) {
            return None;
        }
        let shelved = if part == Part::Delta { self.shelf.remove(&release.id()) } else { None };
        Some(self.streams.entry(id).or_insert_with(|| shelved.unwrap_or_else(|| Stream::new(release, part))))
    }
}

impl Stream {
    fn new(release: &Release, part: Part) -> Self {
        let layout = release.layout(part);
        let code = |chunk| transfer::Code {
            needed: layout.code(chunk).needed(),
            length: layout.code(chunk).length(),
        };
        let (chunks, usual, last) = (layout.chunks(), code(0), code(layout.chunks().saturating_sub(1)));
        let state = transfer::Stream {
            layout: transfer::Layout { chunks, usual, last },
            is_delta: part == Part::Delta,
            have: BitSet::default(),
            want: BitSet::default(),
            can_wait: false,
        };
        Self { release: release.clone(), part, layout, state, resends: Resends::default() }
    }

    fn chunk(&self, number: u16) -> ChunkRef {
        ChunkRef { release: self.release.clone(), part: self.part, number }
    }
}
