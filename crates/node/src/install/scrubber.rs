//! Reads the disk slowly and for ever, so that corruption is found while there is time to repair it.
//!
//! Each round covers what would hurt at once: the records, `current`, the running model and the newest delta. It also
//! takes a stretch of everything else, which thus comes round more slowly.

use std::{collections::VecDeque, num::NonZero, time::Duration};

use driftnet_base::Time;
use driftnet_release::{BitSet, Part, Release, ReleaseId, TrackName};
use driftnet_store::{Job, JobError, Repairs, Scrub};

use super::{Installed, ReadErrors, timers};
use crate::{chunks::ChunkTable, output::Outputs};

/// The bytes that one job reads. That holds up a build for a sixth of a second, at 100 MB/s.
const PIECE_BYTES: u32 = 15_000_000;
/// How many pieces of everything else each round reads: a quarter of a 600 MB model.
const STRETCH: usize = 10;
/// During a transfer the scrub is this many times slower. If it stopped altogether, a neighbour could stop it for good
/// by sending symbols.
const BUSY_SLOWDOWN: u32 = 4;
/// How many suspect pieces can wait to be read first. Any more are left for their turn in a round.
const MOST_DOUBTS: usize = 8;

#[derive(Default)]
pub(crate) struct Scrubber {
    bytes_per_second: u64,
    /// Whether to scrub the factory version's parity. Shore checks that along with the parity of its other models.
    checks_parity: bool,
    /// The pieces that are suspected of corruption. They are read first, and as fast as the disk can.
    doubts: VecDeque<Scrub>,
    doubts_at: Time,
    read_errors: ReadErrors,
    round: VecDeque<Scrub>,
    rest: VecDeque<Scrub>,
    /// The earliest times for the next piece and the next round.
    piece_at: Time,
    round_at: Time,
    reading: bool,
    /// The suspect piece that is being read, if any.
    in_hand: Option<Scrub>,
}

impl Scrubber {
    pub fn new(now: Time, bytes_per_second: NonZero<u64>, checks_parity: bool) -> Self {
        let (bytes_per_second, round_at) = (bytes_per_second.get(), now + timers::SCRUB_ROUND_INTERVAL);
        Self { bytes_per_second, checks_parity, round_at, ..Self::default() }
    }

    /// Has a suspect piece read now, ahead of its turn.
    pub fn doubt(&mut self, scrub: Scrub) {
        if self.doubts.len() < MOST_DOUBTS && !self.doubts.contains(&scrub) {
            self.doubts.push_back(scrub);
        }
    }

    pub fn doubt_model(&mut self, release: &Release) {
        self.doubt(Scrub::Chunks(release.clone(), Part::Model, release.layout(Part::Model).all()));
    }

    /// The releases whose models are suspected of corruption, and have yet to be read.
    pub fn doubted(&self) -> Vec<ReleaseId> {
        let model = |scrub: &Scrub| match scrub {
            Scrub::Chunks(release, Part::Model, _) => Some(release.id()),
            _ => None,
        };
        self.doubts.iter().chain(&self.in_hand).filter_map(model).collect()
    }

    /// `busy` says whether a symbol has been sent or heard within [`timers::SCRUB_YIELD`].
    pub fn poll(
        &mut self,
        now: Time,
        out: &mut Outputs,
        installed: &Installed,
        table: &ChunkTable,
        running: Option<&Release>,
        busy: bool,
    ) {
        let due = if self.doubts.is_empty() { self.piece_at } else { self.doubts_at };
        if self.reading || now < due {
            return;
        }
        if self.round.is_empty() && now >= self.round_at {
            self.begin_round(out.track, installed, table, running);
            self.round_at = now + timers::SCRUB_ROUND_INTERVAL;
        }
        // What has left the disk since the round began would look damaged.
        let still_here = |scrub| match scrub {
            Scrub::Chunks(release, Part::Delta, chunks) => {
                let chunks = table.held(&release, Part::Delta)?.common(&chunks).collect();
                Some(Scrub::Chunks(release, Part::Delta, chunks))
            }
            Scrub::Chunks(ref release, ..) if !installed.has(release) => None,
            other => Some(other),
        };
        if let Some(scrub) = std::iter::from_fn(|| self.doubts.pop_front()).find_map(still_here) {
            self.reading = true;
            self.in_hand = Some(scrub.clone());
            return out.job(Job::Scrub(scrub));
        }
        let Some(scrub) = std::iter::from_fn(|| self.round.pop_front()).find_map(still_here) else { return };
        let takes = Duration::from_secs_f64(size(&scrub) as f64 / self.bytes_per_second as f64);
        self.piece_at = now + takes * if busy { BUSY_SLOWDOWN } else { 1 };
        self.reading = true;
        out.job(Job::Scrub(scrub));
    }

    /// Returns what to make of the answer. A piece that cannot be read is tried until it can, or counts as corrupt.
    pub fn handle_done(
        &mut self,
        now: Time,
        scrub: &Scrub,
        result: Result<Repairs, JobError>,
    ) -> Result<Repairs, JobError> {
        self.reading = false;
        self.in_hand = None;
        let Scrub::Chunks(release, ..) = scrub else { return result };
        let result = self.read_errors.judge(now, timers::READ_ERROR_TIMEOUT, release, result);
        if let Err(JobError::Unreadable { .. }) = result {
            self.doubts.push_front(scrub.clone());
            self.doubts_at = now + timers::SCRUB_READ_RETRY;
        }
        result
    }

    fn begin_round(
        &mut self,
        track: TrackName,
        installed: &Installed,
        table: &ChunkTable,
        running: Option<&Release>,
    ) {
        let mut deltas: Vec<_> = table.deltas().filter(|release| release.track() == track).collect();
        deltas.sort_by_key(|release| release.version);
        let newest = deltas.pop();
        if self.rest.is_empty() {
            let others = installed.sound().filter(|&release| Some(release) != running);
            self.rest.extend(others.flat_map(|release| pieces(release, Part::Model)));
            self.rest.extend(deltas.into_iter().flat_map(|release| pieces(release, Part::Delta)));
            let factory =
                installed.sound_or_damaged().find(|release| self.checks_parity && release.is_factory());
            self.rest.extend(factory.cloned().map(Scrub::Parity));
        }
        self.round.extend(track.is_default().then_some(Scrub::Records));
        self.round.extend(running.cloned().map(Scrub::Current));
        self.round.extend(running.into_iter().flat_map(|release| pieces(release, Part::Model)));
        self.round.extend(newest.into_iter().flat_map(|release| pieces(release, Part::Delta)));
        self.round.extend(self.rest.drain(..STRETCH.min(self.rest.len())));
    }
}

fn pieces(release: &Release, part: Part) -> impl Iterator<Item = Scrub> {
    let layout = release.layout(part);
    let step = (PIECE_BYTES / layout.cut.chunk_size) as usize;
    (0..layout.chunks()).step_by(step).map(move |first| {
        let chunks: BitSet = (first..layout.chunks()).take(step).collect();
        Scrub::Chunks(release.clone(), part, chunks)
    })
}

/// The records and the parity are too small to count.
fn size(scrub: &Scrub) -> u64 {
    let Scrub::Chunks(release, part, chunks) = scrub else { return 0 };
    chunks.iter().map(|number| release.layout(*part).code(number).chunk_len() as u64).sum()
}
