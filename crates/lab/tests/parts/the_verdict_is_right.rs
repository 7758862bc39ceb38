//! A modest part of what `driftnet-lab verdicts` measures, on a seed that nothing was tuned on.

use driftnet_lab::verdicts::{Options, Row, rows};

fn options(only: &str, boats: &[u16], rollouts: u64) -> Options {
    Options {
        random: false,
        past: false,
        window: None,
        hindered: false,
        boats: boats.to_vec(),
        rollouts,
        stories: Vec::new(),
        seed: 7,
        only: only.to_owned(),
        explain: false,
    }
}

/// The rows of the named stories with this text in their names. No `boats` means every size that a story has.
fn named(only: &str, boats: &[u16], rollouts: u64) -> Vec<Row> {
    let rows: Vec<_> = rows(&options(only, boats, rollouts)).collect();
    assert!(!rows.is_empty(), "no story is called {only}");
    rows
}

/// Every rollout of these stories ends rightly, with no human's help.
fn all_end_rightly(only: &str, boats: &[u16], rollouts: u64) {
    for row in named(only, boats, rollouts) {
        assert_eq!((row.wrong(), row.need_a_human()), (0, 0), "{}\n{row}", Row::HEADER);
    }
}

/// Every rollout of these stories is recalled before the second planned stage is signed.
fn all_are_recalled_at_the_first_stage(only: &str, boats: &[u16], rollouts: u64) {
    for row in named(only, boats, rollouts) {
        let in_time = row.count(|outcome| outcome.recalled_at.is_some() && outcome.step == 0);
        assert_eq!(in_time, row.outcomes.len(), "{}\n{row}", Row::HEADER);
    }
}

/// The wrong verdicts, and the rollouts that need a human, in so many good and so many sick random stories.
fn random(boats: u16, rollouts: u64) -> [usize; 2] {
    let options = Options { random: true, ..options("", &[boats], rollouts) };
    let totals: Vec<_> = rows(&options).filter(|row| !row.story.contains(':')).collect();
    [Row::wrong, Row::need_a_human].map(|count| totals.iter().map(count).sum())
}

#[test]
fn random_stories_of_900_boats_end_rightly() {
    let [wrong, need_a_human] = random(900, 60);
    assert!(wrong <= 1 && need_a_human == 0, "{wrong} wrong, and {need_a_human} need a human");
}

/// The limits are what the judge that guessed at the weather got wrong in these very stories.
#[test]
fn small_fleets_get_no_more_wrong_verdicts_than_by_guessing_at_the_weather() {
    for (boats, most) in [(3, 470), (12, 291), (30, 257)] {
        let [wrong, _] = random(boats, 1000);
        assert!(wrong <= most, "{wrong} wrong among {boats} boats");
    }
}

#[test]
fn nor_do_fleets_of_six() {
    let [wrong, _] = random(6, 1000);
    assert!(wrong <= 290, "{wrong} wrong among 6 boats");
}

#[test]
fn a_gross_fall_is_recalled_within_three_minutes() {
    let row = &named("Drop of 0.45", &[900], 20)[0];
    assert!(row.recalled() == 20 && row.seconds(100) <= Some(180), "{row}");
}

#[test]
fn twelve_captured_boats_neither_recall_a_good_release_nor_save_a_sick_one() {
    all_end_rightly("12 captured", &[900], 6);
}

#[test]
fn a_captured_relay_recalls_nothing_and_the_silence_that_it_makes_alerts() {
    all_end_rightly("a captured relay", &[], 4);
    for row in named("a captured relay drops", &[], 4) {
        assert_eq!(row.count(|outcome| outcome.alerts), 4, "{row}");
    }
}

#[test]
fn weather_neither_recalls_nor_holds_a_good_release() {
    all_end_rightly("returns over boats that differ", &[], 200);
    all_end_rightly("a rise of 0.05", &[], 100);
    for story in ["Good; scores are higher", "returns in the last soak"] {
        all_end_rightly(story, &[], 8);
    }
}

#[test]
fn weather_lets_no_sick_release_reach_all() {
    for (story, boats, rollouts) in
        [("outlasts the switch of boats that differ", 30, 40), ("deepens, and then clears", 12, 100)]
    {
        all_end_rightly(story, &[boats], rollouts);
    }
    all_are_recalled_at_the_first_stage("Drop of 0.05; scores are higher", &[30], 100);
}

#[test]
fn a_storm_and_power_cuts_together_recall_at_most_three_releases_in_a_thousand() {
    let row = &named("loses power every 10 minutes", &[12], 1000)[0];
    assert!(row.recalled() <= 3, "{row}");
}

#[test]
fn a_good_release_completes_through_cold_starts_and_restarts() {
    for story in
        ["scores are low", "slow detectors", "recover slowly", "reboots each minute", "Good; shore restarts"]
    {
        all_end_rightly(story, &[], 8);
    }
}

#[test]
fn a_sick_release_is_recalled_although_evidence_is_scarce() {
    for story in [
        "the only canary is revoked",
        "Drop of 0.05; a score every two minutes",
        "it follows a rollback",
        "Restarts its boat after 4 minutes",
    ] {
        all_are_recalled_at_the_first_stage(story, &[], 8);
    }
    all_end_rightly("Kills its boat", &[], 8);
    all_are_recalled_at_the_first_stage("Drop of 0.05; one canary is cut off", &[100, 12], 8);
    all_are_recalled_at_the_first_stage("Drop of 0.05; a third are cut off", &[30], 2);
}

#[test]
fn a_sick_island_of_four_among_thirty_is_recalled_for_or_alerts() {
    let row = &named("an island of 4 that was away", &[], 8)[0];
    assert_eq!(row.count(|outcome| outcome.recalled_at.is_some() || outcome.alerts), 8, "{row}");
}

#[test]
fn a_sickness_of_scattered_boats_is_recalled_at_whatever_age_it_comes() {
    all_end_rightly("on a tenth of the boats", &[], 8);
    all_end_rightly("on a seventh of the boats, after", &[], 4);
}

#[test]
fn and_if_it_comes_by_the_clock() {
    let row = &named("on a seventh of the boats, at dusk", &[], 4)[0];
    assert!(row.recalled() == 4, "some were not recalled: {row}");
}

#[test]
fn a_sick_island_that_missed_the_rollout_is_recalled_for_within_seven_minutes() {
    let row = &named("that missed the rollout", &[], 4)[0];
    assert!(row.recalled() == 4 && row.seconds(100) <= Some(420), "{row}");
}

/// An open bug: see journal/bugs/7.13-an-uneven-storm.md.
#[test]
#[should_panic(expected = "an uneven storm recalled")]
fn no_uneven_storm_recalls_a_good_release() {
    let recalled: usize = named("in an uneven storm", &[30], 300).iter().map(Row::recalled).sum();
    assert!(recalled == 0, "an uneven storm recalled {recalled} good releases");
}

#[test]
fn few_good_releases_are_recalled_in_a_fleet_with_a_past() {
    let good = rows(&Options { past: true, ..options("", &[100], 80) }).next().unwrap();
    assert!(50 * good.wrong() <= good.outcomes.len(), "over 2% were recalled: {good}");
}
