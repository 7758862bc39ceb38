//! Questions to a history that is made up, and kept in a real database.

use std::{path::Path, time::Duration};

use driftnet_control::history::{Fleet, History, HistoryArgs, State, search, to_csv};
use driftnet_history::{DatedPiece, Filing, Reading, When};
use driftnet_host::history::{Database, FILE, Files, Reader};
use driftnet_release::{
    BoatId, Hash, Score, TrackName, Version,
    journal::{BootId, Deed, Entry, Page, Piece, RunId, Tag},
};
use driftnet_shore::Scope;

const DAY_S: u64 = 86_400;
/// 1 January 2026.
const NEW_YEAR_S: u64 = 1_767_225_600;

/// Files what a boat sends over so many days. It is switched on for 23 hours of each, and takes a new version at noon every week.
/// As under the launcher, each start also loads the program and the config.
fn sail(database: &mut Database, boat: BoatId, name: &str, days: u64) {
    let mut filings = vec![Filing::Name(boat, name.into())];
    for day in 0..days {
        let load = |uptime_ms: u64, track: &str, version: u64| {
            let (track, version) = (track.parse().unwrap(), Version(version as u32));
            let deeds = [
                Deed::Loading { version, is_revert: false },
                Deed::Loaded { version, digest: Hash::of(&version.0.to_le_bytes()) },
            ];
            deeds.map(|deed| Entry { uptime_ms, unix_s: 0, track, deed })
        };
        let (before, after) = (1 + day / 7, 1 + (day + 1) / 7);
        let mut entries =
            [load(1000, "program", 1), load(1000, "config", 1), load(2000, "default", before)].concat();
        entries.extend(load(DAY_S * 500, "default", after).into_iter().filter(|_| after > before));
        let (run, boot, uptime_ms) =
            (|day: u64| RunId(Hash::of(&day.to_le_bytes()).short()), BootId(day as u32), 23 * 3_600_000);
        let pages = vec![Page {
            run: run(day),
            follows: day.checked_sub(1).map(run),
            boot,
            first: 0,
            entries,
            until_ms: uptime_ms,
        }];
        let piece =
            Piece { boat, is_oldest: true, wants_receipt: true, boot, uptime_ms, last_list: None, pages };
        let began_s = NEW_YEAR_S + day * DAY_S;
        filings.push(Filing::Piece(DatedPiece::new(
            &piece,
            Tag::of(&[]),
            When::exactly(began_s * 1000 + uptime_ms),
        )));
        filings.extend((1..=23).map(|hour| {
            let running = Some(Version(if hour < 12 { before } else { after } as u32));
            let reading = Reading {
                unix_s: began_s + hour * 3600,
                running,
                score: Some(Score::new(0.9)),
                is_unhealthy: false,
            };
            Filing::Reading(boat, TrackName::DEFAULT, reading)
        }));
    }
    database.file(&filings).unwrap();
}

fn ask(place: &Path, args: HistoryArgs) -> History {
    let boats = [(BoatId(60_000), ("old".into(), true))].into();
    let (scope, doubts) = (Scope { boats, ..Scope::default() }, Vec::new());
    let fleet = Fleet { track: TrackName::DEFAULT, now_s: NEW_YEAR_S + 365 * DAY_S, scope, doubts };
    search(&Files::only_in(place), &fleet, &args.parse().unwrap()).unwrap()
}

fn at(time: &str) -> HistoryArgs {
    HistoryArgs { at: Some(time.into()), ..HistoryArgs::default() }
}

fn fleet_of(names: &[&str], days: u64) -> tempfile::TempDir {
    let place = tempfile::tempdir().unwrap();
    let (mut database, _) = Database::open(place.path()).unwrap();
    names.iter().zip(1..).for_each(|(name, number)| sail(&mut database, BoatId(number), name, days));
    place
}

#[test]
fn one_time_is_answered_for_every_boat_and_a_gap_is_never_certain() {
    let place = fleet_of(&["revoked"], 21);
    let history = ask(place.path(), at("2026-01-07 14:05+01:00"));
    let [boat, old] = &history.boats[..] else { panic!("{history}") };
    assert_eq!((boat.is_certain, boat.spans[0].version), (Some(true), Some(2)));
    assert_eq!((old.is_certain, old.spans[0].state), (Some(false), State::Unknown));
    assert!(
        history.to_string().contains("no journal of this track from 1 boat: old. A boat on driftnet 0.3.0")
    );

    let at_night = &ask(place.path(), at("2026-01-07 23:30Z")).boats[0];
    assert_eq!(
        (at_night.is_certain, at_night.spans[0].state, at_night.reports.len()),
        (Some(false), State::Unknown, 2)
    );
}

#[test]
fn a_version_is_listed_with_the_gaps_beside_it_and_with_the_boats_that_have_no_journal() {
    let place = fleet_of(&["auk"], 21);
    let history = ask(place.path(), HistoryArgs { version: Some(2), ..HistoryArgs::default() });
    let count = |state| history.boats[0].spans.iter().filter(|span| span.state == state).count();
    assert_eq!([State::Running, State::Unknown].map(count), [8, 7]);
    assert!(history.boats[0].spans.iter().all(|span| span.version.is_none_or(|it| it == 2)));
    assert_eq!(history.boats[1].spans[0].state, State::Unknown);
}

#[test]
fn a_version_that_a_boat_only_reported_lists_the_gap_in_which_it_did() {
    let place = fleet_of(&["auk"], 21);
    let unix_s = NEW_YEAR_S + 10 * DAY_S - 1800;
    let reading = Reading { unix_s, running: Some(Version(9)), score: None, is_unhealthy: false };
    Database::open(place.path())
        .unwrap()
        .0
        .file(&[Filing::Reading(BoatId(1), TrackName::DEFAULT, reading)])
        .unwrap();
    let history = ask(place.path(), HistoryArgs { version: Some(9), ..HistoryArgs::default() });
    let [gap, next_load] = &history.boats[0].spans[..] else { panic!("{history}") };
    assert_eq!(
        (next_load.state, next_load.why),
        (State::Unsure, gap.why),
        "it may have had it until that ended"
    );
    assert_eq!((gap.state, gap.began.latest.as_deref()), (State::Unknown, Some("2026-01-10T23:00:00Z")));
}

#[test]
fn a_question_about_the_fleet_gives_the_same_answer() {
    let place = fleet_of(&["auk"], 40);
    let days = ["2025-12-31", "2026-01-01", "2026-01-14", "2026-02-09", "2026-02-11"];
    for (day, hour, version) in
        days.iter().flat_map(|day| [(day, 0, None), (day, 12, Some(3)), (day, 23, Some(9)), (day, 23, None)])
    {
        let time = || Some(format!("{day} {hour:02}:00Z"));
        for (at, since, until) in [(time(), None, None), (None, time(), None), (None, None, time())] {
            let [one, all] = [vec!["auk".into()], Vec::new()].map(|boats| {
                let (at, since, until) = (at.clone(), since.clone(), until.clone());
                let args = HistoryArgs { boats, at, since, until, version, health: false };
                format!("{:#?}", ask(place.path(), args).boats[0])
            });
            assert_eq!(one, all, "{at:?} {since:?} {until:?} {version:?}");
        }
    }
}

#[test]
fn no_name_is_a_formula_a_number_or_a_date_in_a_spreadsheet() {
    let place = fleet_of(&["=1+1", "-auk", "007", "1e5", "mar-12", "TRUE", "a,\"b\"", "marlin-7"], 1);
    let table = to_csv(&ask(place.path(), at("2026-01-01 10:00 UTC")), false).unwrap();
    let names = Vec::from_iter(
        csv::Reader::from_reader(table.as_bytes()).records().map(|row| row.unwrap()[0].to_owned()),
    );
    assert_eq!(names, ["'=1+1", "'-auk", "'007", "'1e5", "'mar-12", "'TRUE", "a,\"b\"", "marlin-7", "old"]);
}

#[test]
fn a_history_that_0_4_0_wrote_gives_the_same_answers_before_and_after_it_gets_its_sums() {
    let (sample, place) = (Path::new("../../verify/upgrade/history-0.4.0"), tempfile::tempdir().unwrap());
    std::fs::copy(sample.join("history.db"), place.path().join("history.db")).unwrap();
    let old: History = serde_json::from_slice(&std::fs::read(sample.join("answer.json")).unwrap()).unwrap();
    let gist = |History { boats, warnings, .. }: &History| {
        let spans = Vec::from_iter(boats[0].spans.iter().map(|it| (it.state, it.version, &it.digest)));
        format!("{} {spans:?} {:?} {warnings:?}", boats[0].boat, boats[0].reports)
    };
    for _ in 0..2 {
        let new = ask(
            place.path(),
            HistoryArgs { boats: vec!["auk".into()], health: true, ..HistoryArgs::default() },
        );
        assert_eq!(gist(&new), gist(&old));
        // A range may be wider than 0.4.0 made it.
        let mut ranges =
            new.boats[0].spans.iter().zip(&old.boats[0].spans).map(|(new, old)| (&new.began, &old.began));
        assert!(ranges.all(|(new, old)| new.earliest <= old.earliest && new.latest >= old.latest));
        Database::open(place.path()).unwrap();
    }
}

#[test]
fn a_period_of_one_date_lists_that_days_runs_and_a_warning_is_in_every_format() {
    let (place, day) = (fleet_of(&["auk"], 21), || Some("2026-01-07".to_owned()));
    let mut history = ask(
        place.path(),
        HistoryArgs { version: Some(2), since: day(), until: day(), ..HistoryArgs::default() },
    );
    assert!(to_csv(&history, false).unwrap().contains("auk,default,running,2,"));
    history.warnings.push("Warning: a file is damaged.".into());
    for text in [history.to_string(), to_csv(&history, false).unwrap(), to_csv(&history, true).unwrap()] {
        assert!(text.contains("\nWarning: a file is damaged."), "{text}");
    }
}

#[test]
#[ignore = "a benchmark, which prints its figures"]
fn a_year_of_900_boats() {
    let names = Vec::from_iter((1..=900).map(|number| format!("boat{number}")));
    let place = fleet_of(&Vec::from_iter(names.iter().map(String::as_str)), 365);
    let size = std::fs::metadata(place.path().join(FILE)).unwrap().len();
    println!("The file has {} MB.", size / 1_000_000);
    let one_boat = || HistoryArgs { boats: vec!["boat450".into()], ..HistoryArgs::default() };
    for (what, args) in [
        ("One boat at one time", HistoryArgs { at: Some("2026-06-09 14:05Z".into()), ..one_boat() }),
        ("One boat's year, with health", HistoryArgs { health: true, ..one_boat() }),
        ("Every boat at one time", at("2026-06-09 14:05Z")),
        ("Every boat that ran one version", HistoryArgs { version: Some(23), ..HistoryArgs::default() }),
        ("Every boat's last week", HistoryArgs::default()),
    ] {
        let began = std::time::Instant::now();
        let rows = to_csv(&ask(place.path(), args), false).unwrap().lines().count();
        println!("{what}: {rows} rows in {:.2?}", began.elapsed());
    }
    let (began, backup) = (std::time::Instant::now(), tempfile::tempdir().unwrap());
    Reader::new(&Files::only_in(place.path()), Duration::from_secs(60)).copy_to(backup.path(), FILE).unwrap();
    println!("A backup: {:.2?}", began.elapsed());
}
