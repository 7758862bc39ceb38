//! The entries that a boat holds, oldest first.
//!
//! - There are at most [`CAPACITY`]. The oldest goes whether or not shore has it, and shore sees the gap in the numbers.
//! - The latest entry of each track in this run is always among them, so a shore that has nothing else can still tell what runs.

use std::collections::VecDeque;

use bytes::Bytes;
use driftnet_release::{
    BoatId, Hash, TrackName,
    journal::{BootId, Deed, Entry, Page, Piece, RunId},
};
use serde::{Deserialize, Serialize};

/// A switch takes two entries, and a start two for each track. The file is then about 70 kB.
pub(super) const CAPACITY: usize = 2048;

/// Counts entries from the first that this folder ever had.
pub(super) type Position = u64;

/// How far a journal has come: its latest run, and how many entries that has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JournalMark {
    run: RunId,
    count: u32,
}

impl JournalMark {
    fn of(page: &Page) -> Self {
        Self { run: page.run, count: page.first + page.entries.len() as u32 }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Book {
    boat: BoatId,
    /// The position of the oldest entry.
    oldest: Position,
    /// Shore has said that it has every entry before this.
    pub kept: Position,
    /// One for each run. The last is this run's, and no other is empty.
    pages: VecDeque<Page>,
}

impl Book {
    /// Begins a run. A file that is damaged, or is another boat's, counts as none.
    pub fn open(saved: Option<&[u8]>, boat: BoatId, run: RunId, boot: BootId, uptime_ms: u64) -> Self {
        let blank = Self { boat, oldest: 0, kept: 0, pages: VecDeque::new() };
        let mut book = saved.and_then(Self::decode).filter(|it| it.boat == boat).unwrap_or(blank);
        book.pages.retain(|page| !page.entries.is_empty());
        let follows = book.pages.back().map(|page| page.run);
        book.pages.push_back(Page { run, follows, boot, first: 0, entries: Vec::new(), until_ms: uptime_ms });
        book
    }

    pub fn encode(&self) -> Bytes {
        let bytes = postcard::to_stdvec(self).expect("it is plain data");
        [&bytes[..], &Hash::of(&bytes).0].concat().into()
    }

    fn decode(file: &[u8]) -> Option<Self> {
        let (bytes, sum) = file.split_last_chunk()?;
        let book: Self = postcard::from_bytes(bytes).ok().filter(|_| Hash::of(bytes) == Hash(*sum))?;
        (book.oldest < Position::MAX / 2 && (book.oldest..=book.end()).contains(&book.kept)).then_some(book)
    }

    /// `None` until this run has an entry, since the next would not follow it.
    pub fn mark(&self) -> Option<JournalMark> {
        self.pages.back().filter(|page| !page.entries.is_empty()).map(JournalMark::of)
    }

    /// If the book lacks entries that a mark tells of, this run follows none, and so shore sees the loss.
    pub fn check_against(&mut self, mark: JournalMark) {
        if !self.pages.iter().map(JournalMark::of).any(|own| own.run == mark.run && own.count >= mark.count) {
            self.this_run().follows = None;
        }
    }

    pub fn oldest(&self) -> Position {
        self.oldest
    }

    pub fn end(&self) -> Position {
        self.oldest + self.pages.iter().map(|page| page.entries.len() as Position).sum::<Position>()
    }

    fn this_run(&mut self) -> &mut Page {
        self.pages.back_mut().expect("this run has a page")
    }

    /// The track's latest entry in this run.
    pub fn latest(&self, track: TrackName) -> Option<Deed> {
        self.pages.back()?.entries.iter().rfind(|it| it.track == track).map(|it| it.deed)
    }

    /// Notes that this run has lasted until now.
    pub fn extend_to(&mut self, uptime_ms: u64) -> u64 {
        let page = self.this_run();
        page.until_ms = page.until_ms.max(uptime_ms);
        page.until_ms
    }

    pub fn add(&mut self, entry: Entry) {
        let entry = Entry { uptime_ms: self.extend_to(entry.uptime_ms), ..entry };
        self.this_run().entries.push(entry);
        while self.end() - self.oldest > CAPACITY as Position {
            let (is_of_this_run, page) = (self.pages.len() == 1, &mut self.pages[0]);
            let dropped = page.entries.remove(0);
            page.first += 1;
            if page.entries.is_empty() {
                self.pages.pop_front();
            }
            self.oldest += 1;
            self.kept = self.kept.max(self.oldest);
            if is_of_this_run && self.latest(dropped.track).is_none() {
                self.this_run().entries.push(Entry { track: dropped.track, deed: dropped.deed, ..entry });
            }
        }
    }

    /// Gives the piece as many entries as fit, beginning at `from`, and returns the position after the last. The first page is
    /// that of the entry before `from`, even if it has no more, so that shore learns how long that run lasted.
    pub fn fill(&self, piece: &mut Piece, from: Position) -> Position {
        let (mut start, mut end) = (self.oldest, from);
        piece.is_oldest = from == self.oldest;
        for page in &self.pages {
            let skipped = from.saturating_sub(start) as usize;
            start += page.entries.len() as Position;
            let Some(entries) = page.entries.get(skipped..) else { continue };
            piece.pages.push(Page { first: page.first + skipped as u32, entries: Vec::new(), ..*page });
            let mut taken = 0;
            while piece.fits() && taken < entries.len() {
                piece.pages.last_mut().expect("it was just added").entries.push(entries[taken]);
                taken += 1;
            }
            if !piece.fits() {
                let mut last = piece.pages.pop().expect("it was just added");
                last.entries.pop();
                if let Some(&Entry { uptime_ms, .. }) = last.entries.last() {
                    end += last.entries.len() as Position;
                    piece.pages.push(Page { until_ms: uptime_ms, ..last });
                }
                break;
            }
            end += taken as Position;
        }
        end
    }
}
