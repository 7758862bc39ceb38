//! Draws what befalls one boat, and keeps both what its detectors really had and what it told shore.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_base::Rng;
use driftnet_history::{DatedPiece, Filing, Reading, When};
use driftnet_release::{
    BoatId, Hash, Score, TrackName, Version,
    journal::{BootId, Deed, Entry, Page, Piece, RunId, Tag},
};

/// 1 January 2026. Everything happens in the middle of a second, so no question falls on a change.
pub const BEGAN_MS: u64 = 1_767_225_600_500;
const STEPS: usize = 40;

pub fn tracks() -> [TrackName; 2] {
    [TrackName::DEFAULT, "sonar".parse().unwrap()]
}

/// When shore's clock is wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Clock {
    Never,
    /// Only as the boat says that nothing has changed. Every entry is recorded rightly.
    AtLastWords,
    AtAnyTime,
}

#[derive(Default)]
pub struct Track {
    /// What the detector had from each time on.
    pub had: Vec<(u64, Option<u32>)>,
    /// When each version was confirmed, and when a load of it began.
    pub confirmed: Vec<(u64, u32)>,
    pub loads: Vec<(u64, u32)>,
    pub staged_at: BTreeMap<u32, u64>,
    pub recalled: BTreeSet<u32>,
    current: u32,
}

impl Track {
    pub fn at(&self, unix_ms: u64) -> Option<u32> {
        self.had.iter().rfind(|it| it.0 <= unix_ms)?.1
    }
}

/// The boat's journal, and how many entries of each run shore has acknowledged.
#[derive(Clone, Default)]
struct Folder {
    pages: Vec<Page>,
    sent: BTreeMap<RunId, usize>,
    current: [u32; 2],
}

pub struct Story {
    pub boat: BoatId,
    pub tracks: [Track; 2],
    /// What reached shore, in order.
    pub filings: Vec<Filing>,
    pub now_ms: u64,
    /// Whether a data folder was emptied or put back, and whether the second place was put back with it.
    pub has_lost_a_folder: bool,
    pub has_lost_both_places: bool,
    dice: Rng,
    clock: Clock,
    folder: Folder,
    copy: Option<Folder>,
    /// The boot's name, and when it began.
    boot: (BootId, u64),
}

impl Story {
    pub fn draw(dice: &mut Rng, boat: BoatId, clock: Clock) -> Self {
        let track = || Track { current: 1, staged_at: [(1, 0)].into(), ..Track::default() };
        let mut story = Self {
            boat,
            tracks: [track(), track()],
            filings: Vec::new(),
            now_ms: BEGAN_MS,
            has_lost_a_folder: false,
            has_lost_both_places: false,
            dice: dice.fork(),
            clock,
            folder: Folder::default(),
            copy: None,
            boot: (BootId(0), BEGAN_MS),
        };
        let loses_folders = clock != Clock::AtLastWords && dice.bool();
        story.start(true);
        (0..STEPS).for_each(|_| story.step(loses_folders));
        story
    }

    fn step(&mut self, loses_folders: bool) {
        let (most_s, track) = (self.dice.choice([60, 600, 100_000]).unwrap(), self.dice.usize(..2));
        self.wait(most_s);
        match self.dice.u8(..if loses_folders { 20 } else { 16 }) {
            0..3 => self.switch(track),
            3 => self.revert(track),
            4 => self.lose_scores(track),
            5..8 => self.restart(false, |_| true),
            8..10 => self.restart(true, |_| true),
            10..14 => self.send(),
            14..16 => self.report(track),
            16 | 17 => self.copy = Some(self.saved()),
            _ => self.lose_folder(),
        }
    }

    fn wait(&mut self, most_s: u64) {
        self.now_ms += 1000 * self.dice.u64(1..=most_s);
    }

    fn uptime_ms(&self) -> u64 {
        self.now_ms - self.boot.1
    }

    fn saved(&mut self) -> Folder {
        self.folder.pages.last_mut().unwrap().until_ms = self.uptime_ms();
        Folder { current: self.tracks.each_ref().map(|it| it.current), ..self.folder.clone() }
    }

    fn note(&mut self, track: usize, deed: Deed) {
        let entry =
            Entry { uptime_ms: self.uptime_ms(), unix_s: self.dice.u32(..), track: tracks()[track], deed };
        let page = self.folder.pages.last_mut().unwrap();
        page.entries.push(entry);
        page.until_ms = entry.uptime_ms;
    }

    fn confirm(&mut self, track: usize, version: u32) {
        self.tracks[track].had.push((self.now_ms, Some(version)));
        self.tracks[track].confirmed.push((self.now_ms, version));
        self.note(
            track,
            Deed::Loaded { version: Version(version), digest: Hash::of(&version.to_le_bytes()) },
        );
    }

    /// A load may fail, and the detector then has either model.
    fn load(&mut self, track: usize, version: u32, is_revert: bool) {
        self.tracks[track].current = version;
        self.tracks[track].loads.push((self.now_ms, version));
        self.note(track, Deed::Loading { version: Version(version), is_revert });
        self.wait(5);
        match self.dice.u8(..6) {
            0 => {}
            1 => self.tracks[track].had.push((self.now_ms, Some(version))),
            _ => self.confirm(track, version),
        }
    }

    fn switch(&mut self, track: usize) {
        let staged_at = &mut self.tracks[track].staged_at;
        let version = staged_at.len() as u32 + 1;
        staged_at.insert(version, self.now_ms);
        self.load(track, version, false);
    }

    fn revert(&mut self, track: usize) {
        let Track { current, recalled, .. } = &mut self.tracks[track];
        let Some(fallback) = (1..*current).rfind(|it| !recalled.contains(it)) else { return };
        recalled.insert(*current);
        self.load(track, fallback, true);
    }

    fn lose_scores(&mut self, track: usize) {
        let last = self.folder.pages.last().unwrap().entries.iter().rfind(|it| it.track == tracks()[track]);
        let Some(&Entry { deed: Deed::Loaded { version, .. }, .. }) = last else { return };
        self.tracks[track].had.push((self.now_ms, None));
        self.note(track, Deed::Doubted);
        self.wait(100);
        self.confirm(track, version.0);
    }

    /// `meanwhile` says whether the boat still takes its journal to be whole.
    fn restart(&mut self, reboots: bool, meanwhile: impl FnOnce(&mut Self) -> bool) {
        if self.clock == Clock::AtLastWords {
            self.send();
        }
        // A crash saves nothing.
        if self.dice.bool() {
            self.saved();
        }
        let is_whole = meanwhile(self);
        if reboots {
            self.tracks.iter_mut().for_each(|it| it.had.push((self.now_ms, None)));
            self.wait(5000);
            self.boot = (BootId(self.dice.u32(..)), self.now_ms);
        }
        self.wait(100);
        self.start(is_whole);
    }

    /// A track may not have loaded by the next restart.
    fn start(&mut self, is_whole: bool) {
        self.folder.pages.retain(|page| !page.entries.is_empty());
        let follows = self.folder.pages.last().filter(|_| is_whole).map(|page| page.run);
        let (run, boot, until_ms) = (RunId(self.dice.u64(..)), self.boot.0, self.uptime_ms());
        self.folder.pages.push(Page { run, follows, boot, first: 0, entries: Vec::new(), until_ms });
        let first = self.dice.usize(..2);
        for track in [first, 1 - first].into_iter().take(self.dice.choice([1, 2, 2]).unwrap()) {
            self.load(track, self.tracks[track].current, false);
        }
    }

    fn lose_folder(&mut self) {
        let reboots = self.dice.bool();
        self.restart(reboots, |story| {
            let with_the_second_place = story.copy.is_some() && story.dice.bool();
            story.folder = story.copy.clone().unwrap_or(Folder { current: [1; 2], ..Folder::default() });
            story.tracks.iter_mut().zip(story.folder.current).for_each(|(it, current)| it.current = current);
            story.has_lost_a_folder = true;
            story.has_lost_both_places |= with_the_second_place;
            with_the_second_place
        });
    }

    fn send(&mut self) {
        let Folder { pages, sent, .. } = self.saved();
        let from = pages.iter().position(|page| sent.get(&page.run) < Some(&page.entries.len()));
        let unsent = |page: &Page| {
            let first = self.folder.sent.insert(page.run, page.entries.len()).unwrap_or(0);
            Page { first: first as u32, entries: page.entries[first..].into(), ..*page }
        };
        let pages = Vec::from_iter(pages[from.unwrap_or(pages.len()).saturating_sub(1)..].iter().map(unsent));
        let is_wrong = match self.clock {
            Clock::Never => false,
            Clock::AtLastWords => from.is_none(),
            Clock::AtAnyTime => self.dice.bool(),
        };
        let error_ms = if is_wrong {
            self.dice.choice([-9_000_000, -60_000, -3000, 3000, 60_000, 9_000_000])
        } else {
            None
        };
        let read_ms = self.now_ms.saturating_add_signed(error_ms.unwrap_or(0));
        let names_a_list = self.clock == Clock::AtLastWords || self.dice.u8(..5) > 0;
        let earliest = if names_a_list { read_ms - self.dice.u64(..5000) } else { 0 };
        let most_delay_ms = self.dice.choice([5000, 5000, 300_000]).unwrap();
        let written = When { earliest, latest: read_ms + self.dice.u64(..most_delay_ms) };
        let (boat, boot, uptime_ms) = (self.boat, self.boot.0, self.uptime_ms());
        let piece =
            Piece { boat, is_oldest: true, wants_receipt: true, boot, uptime_ms, last_list: None, pages };
        self.filings.push(Filing::Piece(DatedPiece::new(&piece, Tag::of(&[]), written)));
    }

    fn report(&mut self, track: usize) {
        let (running, score) =
            (self.tracks[track].at(self.now_ms).map(Version), Some(Score::new(self.dice.f64())));
        let reading = Reading { unix_s: self.now_ms / 1000, running, score, is_unhealthy: false };
        self.filings.push(Filing::Reading(self.boat, tracks()[track], reading));
    }
}
