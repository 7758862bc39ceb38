//! Whether a boat keeps restarting on the version that it runs.
//!
//! Shore counts them by the boot that each report names. A start notice also tells of those that were too short for one.
//! Boats do lose power. So it takes several restarts in a row, much faster than on the boat's last version, and
//! even then it only makes for doubt, until boats that are staged later restart too.

use std::time::Duration;

use driftnet_base::{Recent, Time, seconds};
use driftnet_release::{Health, State, Version};

const IN_A_ROW: usize = 4;
/// A boat that runs for this long between restarts is not restarting all the time.
const STEADY: Duration = seconds(900);
/// However fast it restarts, one that has never run for longer than this has not run steadily.
const BRIEFLY: Duration = seconds(120);
/// How many times as often as before a boat must restart.
const FASTER: u32 = 4;
/// A start that shore missed is taken to have lasted this long at least. A guess.
const QUICKEST: Duration = seconds(2);
/// If there was no more time than this for each, or for three in all, their times cannot be so far out as to confirm an accusation.
const NO_GUESS: Duration = seconds(5);
/// A boat that lasts too briefly to report is seldom heard. Its restarts are taken to go on this many times as long.
const SELDOM_HEARD: u32 = 8;
/// How many of the starts that one notice tells of are counted.
const MOST_MISSED: u32 = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Restarting {
    #[default]
    No,
    /// It has never run steadily on this version.
    FromTheStart,
    /// It ran steadily on this version before, so the cause may as well be its power.
    OfLate,
}

#[derive(Default)]
pub struct Restarts {
    version: Option<Version>,
    /// When shore heard of the latest ones on that version.
    seen: Recent<Time, IN_A_ROW>,
    /// The restarts since it last ran steadily: when the first came, and how many there are.
    spell: Option<(Time, u32)>,
    /// The mean time between restarts on the version before, if there were several, and how many they excuse.
    usual: Option<(Duration, u32)>,
    /// When it was first heard to run that version, and the same mean if there was even one restart.
    began: Option<(Time, Option<Duration>)>,
    /// The longest that it has run on that version at a stretch.
    longest: Duration,
    heard_at: Option<Time>,
    /// The count of starts that it last gave, and those that shore has counted since.
    told: u32,
    /// Since when, at the latest, it has kept starting and reported no model.
    starting_since: Option<Time>,
    /// Its last word was a start notice.
    is_unreported: bool,
    /// How many more restarts must be heard before no time in `seen` is a guess.
    guessed: usize,
}

impl Restarts {
    /// Takes each of the boat's reports, and whether it is the first since a restart.
    pub fn note(&mut self, now: Time, state: &State, health: &Health, restarted: bool) {
        let running = state.running;
        if running.is_some() && running != self.version {
            // What a rolled-back version did is no measure for any other.
            let oldest = self.seen.back().filter(|_| self.version < running);
            let before = oldest.map(|&oldest| (now - oldest) / self.seen.len() as u32);
            let usual = before.filter(|_| self.seen.len() > 1).zip(self.excuses(now, restarted));
            *self = Self { version: running, usual, began: Some((now, before)), ..Self::default() };
        } else if restarted {
            let goes_on = self.seen.front().is_some_and(|&latest| now - latest < STEADY);
            let (first, count) = self.spell.filter(|_| goes_on).unwrap_or((now, 0));
            self.spell = Some((first, count.saturating_add(1)));
            self.seen.push(now);
            (self.told, self.guessed) = (self.told.saturating_add(1), self.guessed.saturating_sub(1));
        }
        (self.heard_at, self.is_unreported) = (Some(now), false);
        if running.is_some() {
            (self.told, self.starting_since) = (0, None);
        }
        self.longest = self.longest.max(seconds(health.watched_s.into()));
    }

    /// Takes a start notice. The starts that shore missed are spread evenly over the time since it last heard the boat.
    pub fn note_start(&mut self, now: Time, state: &State, starts: u32) {
        let since = self.heard_at.unwrap_or(now);
        let missed = starts.saturating_sub(self.told).max(1);
        let began = since + (now - since).saturating_sub(QUICKEST * (missed - 1));
        let began = self.starting_since.filter(|_| starts > self.told).unwrap_or(began);
        if state.running != self.version && missed > 1 {
            self.note(since, state, &Health::default(), false);
        }
        for left in (0..missed.min(MOST_MISSED)).rev() {
            self.note(since + (now - since) / missed * (missed - left), state, &Health::default(), true);
        }
        (self.told, self.starting_since, self.is_unreported) = (starts, Some(began), true);
        if missed > 1 && now - since > NO_GUESS.saturating_mul(missed.max(IN_A_ROW as u32 - 1)) {
            self.guessed = IN_A_ROW - 1;
        }
    }

    /// How many restarts on the next version these excuse. That is any number, unless they are over: the boat has since
    /// kept running for as long as they took, and for twice as long as between them.
    fn excuses(&self, now: Time, has_just_restarted: bool) -> Option<u32> {
        let ((first, count), &latest) = self.spell.zip(self.seen.front())?;
        let took = latest - first;
        let is_over = !has_just_restarted && now - latest > took.max(took * 2 / (count - 1).max(1));
        Some(if is_over { count.max(self.seen.len() as u32).saturating_mul(FASTER) } else { u32::MAX })
    }

    /// The last version that it said that it ran, which its restarts are counted on.
    pub fn version(&self) -> Option<Version> {
        self.version
    }

    pub fn latest(&self) -> Option<Time> {
        self.seen.front().copied()
    }

    /// How many restarts it has had on this version, up to the few that are remembered. They count for nothing if it
    /// has also run steadily, or restarted about as often before.
    pub fn on(&self, version: Version) -> usize {
        let Some(((began, before), &latest)) = self.began.zip(self.seen.front()) else { return 0 };
        let apart = (latest - began) / self.seen.len() as u32;
        let is_new = self.longest < STEADY && before.is_none_or(|before| apart * FASTER < before);
        if self.version == Some(version) && is_new { self.seen.len() } else { 0 }
    }

    /// It is over once the boat has kept running for as long as those restarts are known to have taken. Until it has
    /// reported a model again, that is all of them since it last did.
    pub fn at(&self, now: Time) -> Restarting {
        let Some((&latest, &oldest)) = self.seen.front().zip(self.seen.get(IN_A_ROW - 1)) else {
            return Restarting::No;
        };
        let took = latest - oldest;
        let usual = self.usual.filter(|&(_, excused)| self.spell.is_some_and(|(_, count)| count <= excused));
        let limit = usual.map_or(STEADY, |(usual, _)| STEADY.min(usual / FASTER));
        let apart = took / (IN_A_ROW as u32 - 1);
        let was_steady = self.longest >= (apart * FASTER).clamp(BRIEFLY, STEADY);
        let patience = if self.is_unreported { SELDOM_HEARD } else { 1 };
        let starting =
            self.starting_since.map_or(Duration::ZERO, |since| STEADY.min((latest - since) * patience));
        let lasts = if self.guessed > 0 { starting } else { starting.max(took) };
        match apart < limit && now - latest <= lasts {
            false => Restarting::No,
            true if was_steady => Restarting::OfLate,
            true => Restarting::FromTheStart,
        }
    }
}
