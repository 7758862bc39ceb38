//! Holds every kind of question about the history to what the detectors really had, in random stories.
//!
//! Boats restart, reboot, fail to load and lose their disks. Shore's clock goes wrong, and its places fill up, are damaged and are
//! restored. A failure names its seed. `STORIES=N` plays more.

mod shore;
mod story;

use std::fs;

use driftnet_base::Rng;
use driftnet_control::history::{BoatHistory, History, HistoryArgs, Range, Span, State, Why, to_csv};
use driftnet_history::Filing;
use driftnet_host::history::FILE;
use driftnet_release::BoatId;
use jiff::Timestamp;

use self::{
    shore::{Shore, name},
    story::{BEGAN_MS, Clock, Story},
};

const USUAL_STORIES: u64 = 60;

struct Case {
    seed: u64,
    dice: Rng,
    stories: [Story; 2],
    filings: Vec<Filing>,
}

fn cases(clock: Clock) -> impl Iterator<Item = Case> {
    (0..std::env::var("STORIES").map_or(USUAL_STORIES, |it| it.parse().unwrap())).map(move |seed| {
        let mut dice = Rng::with_seed(seed);
        let stories = [1, 2].map(|boat| Story::draw(&mut dice, BoatId(boat), clock));
        let names = stories.iter().map(|it| Filing::Name(it.boat, name(it.boat)));
        let filings = names.chain(stories.iter().flat_map(|it| it.filings.clone())).collect();
        Case { seed, dice, stories, filings }
    })
}

impl Case {
    fn sound_shore(&self) -> Shore {
        Shore::with([&self.filings, &[]])
    }

    /// Each filing goes to one half or to both, as if each disk were full at times.
    fn halves(&mut self) -> [Vec<Filing>; 2] {
        let left_out = Vec::from_iter(self.filings.iter().map(|_| self.dice.usize(..3)));
        [0, 1].map(|half| {
            self.filings.iter().zip(&left_out).filter(|it| *it.1 != half).map(|it| it.0.clone()).collect()
        })
    }

    /// A boat, a track and a whole second, half of the time close to a change.
    fn moments(&mut self) -> Vec<(usize, usize, u64)> {
        let moment = |_| {
            let (boat, track) = (self.dice.usize(..2), self.dice.usize(..2));
            let Story { tracks, now_ms, .. } = &self.stories[boat];
            let change = self.dice.choice(&tracks[track].had).filter(|_| self.dice.bool());
            let near = change.map(|it| it.0 + self.dice.u64(..60_000) - 30_000);
            (boat, track, near.unwrap_or_else(|| self.dice.u64(BEGAN_MS..*now_ms)).min(*now_ms) / 1000 * 1000)
        };
        (0..24).map(moment).collect()
    }

    fn whole_history(&self, shore: &Shore, track: usize) -> History {
        let boats = self.stories.iter().map(|it| name(it.boat)).collect();
        shore.ask(&self.stories, track, HistoryArgs { boats, health: true, ..HistoryArgs::default() })
    }

    /// The order in which pieces are merged may change a range, but nothing else.
    fn gist(&self, shore: &Shore) -> Vec<String> {
        let boats = (0..2).flat_map(|track| self.whole_history(shore, track).boats);
        let line = |boat: BoatHistory| {
            let mut spans = Vec::from_iter(
                boat.spans.iter().filter(|it| it.state == State::Running).map(|it| it.version),
            );
            spans.sort();
            format!("{}: {spans:?} {:?}", boat.boat, boat.reports)
        };
        boats.map(line).collect()
    }
}

fn written(unix_ms: u64) -> Option<String> {
    Some(Timestamp::from_millisecond(unix_ms as i64).unwrap().to_string())
}

fn holds(range: &Range, unix_ms: u64) -> bool {
    let read = |time: &String| time.parse::<Timestamp>().unwrap().as_millisecond() as u64;
    (range.earliest.as_ref().map_or(0, read)..=range.latest.as_ref().map_or(u64::MAX, read))
        .contains(&unix_ms)
}

fn at(unix_ms: u64, version: Option<u32>) -> HistoryArgs {
    HistoryArgs { at: written(unix_ms), version, ..HistoryArgs::default() }
}

fn around(unix_ms: u64, version: Option<u32>) -> HistoryArgs {
    HistoryArgs { since: written(unix_ms), until: written(unix_ms + 1000), version, ..HistoryArgs::default() }
}

fn of_boat<'a>(history: &'a History, story: &Story) -> Option<&'a BoatHistory> {
    history.boats.iter().find(|it| it.boat == name(story.boat))
}

fn admits(span: &Span, story: &Story, had: Option<u32>) -> bool {
    let hides_loads = matches!(span.why, Some(Why::Lost | Why::BeforeJournal))
        || span.why.is_some() && story.has_lost_both_places;
    match span.state {
        State::Running | State::Unconfirmed | State::Stopped => span.version == had,
        State::Unsure => hides_loads || had.is_none_or(|it| span.may_have.contains(&it)),
        State::Unknown => true,
    }
}

#[test]
fn what_a_detector_had_is_among_the_answers() {
    let mut certain = 0;
    for mut case in cases(Clock::Never) {
        let shore = Shore::with(case.halves().each_ref().map(|it| &it[..]));
        for (boat, track, unix_ms) in case.moments() {
            let (story, seed) = (&case.stories[boat], case.seed);
            let had = story.tracks[track].at(unix_ms);
            for args in [at(unix_ms, None), around(unix_ms, None)] {
                let history =
                    shore.ask(&case.stories, track, HistoryArgs { boats: vec![name(story.boat)], ..args });
                let BoatHistory { spans, is_certain, .. } = &history.boats[0];
                assert!(
                    spans.iter().any(|it| admits(it, story, had)),
                    "seed {seed}: it had {had:?}. {history}"
                );
                assert!(
                    *is_certain != Some(true) || spans[0].version == had,
                    "seed {seed}: it had {had:?}. {history}"
                );
                certain += usize::from(*is_certain == Some(true));
            }
        }
    }
    assert!(certain > 200, "only {certain} answers were certain");
}

#[test]
fn the_history_of_a_version_lists_every_boat_that_had_it_in_every_format() {
    for mut case in cases(Clock::Never) {
        let shore = case.sound_shore();
        for (boat, track, unix_ms) in case.moments() {
            let story = &case.stories[boat];
            let Some(version) = story.tracks[track].at(unix_ms) else { continue };
            for args in [at(unix_ms, Some(version)), around(unix_ms, Some(version))] {
                let history = shore.ask(&case.stories, track, args);
                let lists = |text: String| text.lines().any(|line| line.starts_with(&name(story.boat)));
                assert!(
                    of_boat(&history, story).is_some_and(|it| it.spans.iter().any(|it| admits(
                        it,
                        story,
                        Some(version)
                    ))) && lists(history.to_string())
                        && lists(to_csv(&history, false).unwrap()),
                    "seed {}: {} had it. {history}\n\n{}",
                    case.seed,
                    name(story.boat),
                    case.whole_history(&shore, track)
                );
            }
        }
    }
}

#[test]
fn a_question_about_the_fleet_gives_each_boat_the_answer_that_its_own_would() {
    for mut case in cases(Clock::AtAnyTime) {
        let shore = case.sound_shore();
        for (boat, track, unix_ms) in case.moments() {
            let (story, version) = (&case.stories[boat], case.dice.bool().then(|| case.dice.u32(1..5)));
            let ask = if case.dice.bool() { at } else { around };
            let of_all = shore.ask(&case.stories, track, ask(unix_ms, version));
            let own = shore.ask(
                &case.stories,
                track,
                HistoryArgs { boats: vec![name(story.boat)], ..ask(unix_ms, version) },
            );
            // A boat that has lost the track's label is left out only if nothing is known of it.
            let is_known = own.boats[0].known_until.is_some() || !own.boats[0].reports.is_empty();
            let json = |it: Option<&BoatHistory>| serde_json::to_string(&it).unwrap();
            if is_known || of_boat(&of_all, story).is_some() {
                assert_eq!(json(of_boat(&of_all, story)), json(own.boats.first()), "seed {}", case.seed);
            }
        }
    }
}

#[test]
fn a_time_that_was_recorded_rightly_stays_right_whatever_the_clock_does_later() {
    for case in cases(Clock::AtLastWords) {
        let shore = case.sound_shore();
        for track in 0..2 {
            let history = case.whole_history(&shore, track);
            for (story, boat) in case.stories.iter().zip(&history.boats) {
                let told = boat.spans.iter().filter(|it| it.state == State::Running);
                for (span, &(unix_ms, version)) in told.zip(&story.tracks[track].confirmed) {
                    let is_right = span.version == Some(version) && holds(&span.began, unix_ms);
                    assert!(
                        is_right,
                        "seed {}: version {version} began at {:?}. {history}",
                        case.seed,
                        written(unix_ms)
                    );
                }
            }
        }
    }
}

#[test]
fn no_loss_and_no_load_is_made_up() {
    for case in cases(Clock::AtAnyTime) {
        let shore = case.sound_shore();
        for track in 0..2 {
            let history =
                shore.ask(&case.stories, track, HistoryArgs { since: written(0), ..HistoryArgs::default() });
            for story in &case.stories {
                let whys =
                    || of_boat(&history, story).into_iter().flat_map(|it| &it.spans).filter_map(|it| it.why);
                let loads =
                    whys().filter(|it| matches!(it, Why::Start | Why::Switch | Why::Revert | Why::Reload));
                assert!(loads.count() <= story.tracks[track].loads.len(), "seed {}: {history}", case.seed);
                assert!(
                    story.has_lost_a_folder || whys().all(|it| it != Why::Lost),
                    "seed {}: {history}",
                    case.seed
                );
            }
        }
    }
}

#[test]
fn whatever_either_place_has_is_in_the_answers_and_in_a_backup() {
    for mut case in cases(Clock::Never) {
        let (all, shore) =
            (case.gist(&case.sound_shore()), Shore::with(case.halves().each_ref().map(|it| &it[..])));
        assert_eq!(case.gist(&shore), all, "seed {}", case.seed);
        assert_eq!(case.gist(&shore.restored_from_a_backup()), all, "seed {}", case.seed);
    }
}

#[test]
fn a_shore_gets_every_run_that_only_another_has() {
    for mut case in cases(Clock::Never) {
        case.filings.retain(|it| !matches!(it, Filing::Reading(..)));
        let [one, other] = case.halves().map(|half| Shore::with([&half, &[]]));
        case.stories.iter().for_each(|it| one.fetch_from(&other, it.boat));
        assert_eq!(case.gist(&one), case.gist(&case.sound_shore()), "seed {}", case.seed);
    }
}

#[test]
fn damage_to_one_place_changes_no_answer_and_no_backup() {
    let mut warnings = 0;
    for mut case in cases(Clock::Never) {
        let shore = Shore::with([&case.filings, &case.filings]);
        let (all, file) = (case.gist(&shore), shore.0[case.dice.usize(..2)].path().join(FILE));
        let sound = fs::read(&file).unwrap();
        for _ in 0..8 {
            let (mut bytes, used) = (sound.clone(), (0..sound.len()).filter(|&at| sound[at] != 0));
            let at = case.dice.choice(Vec::from_iter(used)).unwrap();
            match case.dice.u8(..8) {
                0 => bytes[at / 4096 * 4096..][..4096].fill(0),
                _ => bytes[at] ^= 1 << case.dice.u8(..8),
            }
            fs::write(&file, bytes).unwrap();
            assert_eq!(case.gist(&shore), all, "seed {}, byte {at}", case.seed);
            warnings += case.whole_history(&shore, 0).warnings.len();
        }
        assert_eq!(case.gist(&shore.restored_from_a_backup()), all, "seed {}", case.seed);
    }
    assert!(warnings > 50, "only {warnings} answers told of the damage");
}
