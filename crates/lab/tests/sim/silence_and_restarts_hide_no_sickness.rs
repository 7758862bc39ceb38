use driftnet_lab::{
    director::Outcome,
    history::{Happening, Line},
    scenario::{Point, Scenario},
    sim,
};
use driftnet_release::Version;
use driftnet_shore::{Alert, AuditAction, Verdict};

use crate::{common, simulated::event};

const RECALLED: &str = "rolled_back = [2]";
const EVERYWHERE: &str = "running = 2\nrolled_back = []";

/// Plays half an hour in a harbour where every boat hears most of the others. Version 2 is published at one minute.
#[track_caller]
fn harbour(boats: usize, release: &str, events: &str, expect: &str) -> Outcome {
    let points: Vec<Point> =
        (0..boats).map(|at| [0.2 + (at / 5) as f64 * 0.2, (at % 5) as f64 * 0.1]).collect();
    play(&points, release, events, expect)
}

/// Plays half an hour with twelve boats, of which only the first can hear shore.
#[track_caller]
fn beyond_a_relay(release: &str, events: &str, expect: &str) -> Outcome {
    let far = (0..11).map(|at| [1.2 + f64::from(at / 4) * 0.2, f64::from(at % 4) * 0.1]);
    play(&Vec::from_iter([[0.8, 0.0]].into_iter().chain(far)), release, events, expect)
}

#[track_caller]
fn play(points: &[Point], release: &str, events: &str, expect: &str) -> Outcome {
    let boats = points.len();
    let publish = event("at = '1m'", "publish", &format!("version = 2\ndelta = '50kB'\n{release}"));
    let text = format!(
        "warm_up = '20s'\nlimit = '30m'\nsettled_for = '15m'\nfleet = {{ positions = '', model = '200kB' }}\n\
         radio = {{ kind = 'links' }}\n{publish}{events}[expect]\n{expect}"
    );
    let scenario = Scenario::parse(&text, common::chart(points)).unwrap();
    let outcome = sim::run(&scenario, sim::Options::default()).unwrap();
    assert!(outcome.report.passed(), "{boats} boats, {release}: {:?}", outcome.report.unmet);
    outcome
}

fn rollout(stages: &str) -> String {
    event("after = '0s'", "rollout", &format!("version = 2\nstages = {stages}"))
}

/// Every boat switches at once. A rollout would have them take turns, and a story could then not restart just those
/// that run the release.
fn all_at_once() -> String {
    event("after = '0s'", "stage", "version = 2\npercent = 100")
}

/// For a story that restarts the `canaries`: a rollout that ends at this share, unless that is everyone.
fn only_stage(percent: u32) -> String {
    if percent == 100 { all_at_once() } else { rollout(&format!("[{percent}]")) }
}

/// Three boats that lie side by side. Real power cuts strike a place, and cannot know which boats the lot will draw.
const ONE_QUAY: &str = "['boat4', 'boat5', 'boat6']";

/// These boats restart so often, each after this many seconds.
fn restarts(boats: &str, seconds: u64, times: usize) -> String {
    let boats = if boats.starts_with('[') { boats.to_owned() } else { format!("'{boats}'") };
    let kill = event(&format!("after = '{seconds}s'"), "power-cut", &format!("boats = {boats}"));
    (kill + &event("after = '1s'", "start", "boats = 'same'")).repeat(times)
}

fn recalled_at(outcome: &Outcome) -> f64 {
    outcome.history.iter().find(|line| matches!(line.event, Happening::Rollback { .. })).unwrap().t
}

/// The names of the first stage's boats.
fn canaries(boats: usize, stages: &str) -> Vec<String> {
    let named =
        harbour(boats, "", &rollout(stages), "").history.into_iter().find_map(|line| match line.event {
            Happening::Stage { includes, .. } => Some(includes),
            _ => None,
        });
    named.unwrap()
}

#[test]
fn six_sick_canaries_of_nine_are_enough_though_the_other_three_are_out_of_contact() {
    let lost = &canaries(30, "[30, 100]")[..3];
    for after in ["1s", "60s"] {
        let kill = event(&format!("after = '{after}'"), "kill", &format!("boats = {lost:?}"));
        let outcome =
            harbour(30, "health = 0.5\nsick_after = '90s'", &(rollout("[30, 100]") + &kill), RECALLED);
        assert!(recalled_at(&outcome) < 240.0, "{}", recalled_at(&outcome));
    }
}

#[test]
fn one_silent_boat_of_three_does_not_put_off_a_recall() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &event("after = '30s'", "kill", "boats = 'boat3'");
    assert!(recalled_at(&harbour(3, "health = 0.5\nsick_after = '1m'", &events, RECALLED)) < 240.0);
}

/// Three of seven are not most, and nothing is known of the rest. So shore alerts, until those count as away.
#[test]
fn four_silent_boats_of_seven_put_off_a_recall_only_until_they_are_away() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &event("after = '30s'", "kill", "boats = ['boat4', 'boat5', 'boat6', 'boat7']");
    assert!(alerted_at(&harbour(7, "health = 0.5\nsick_after = '1m'", &events, RECALLED)) < 660.0);
}

#[test]
fn one_canary_that_slanders_or_is_dead_recalls_nothing_and_holds_up_no_fleet_in_silence() {
    for (boats, stages) in [(3, "[50, 100]"), (4, "[50, 100]"), (12, "[25, 100]")] {
        let canary = format!("boats = '{}'", canaries(boats, stages)[0]);
        let slander = event("after = '1s'", "hostile", &format!("{canary}\ntactic = 'slander'"));
        for fault in [slander, event("after = '1s'", "kill", &canary)] {
            // In the smallest fleets, too few boats can then soak well for that to be nearly all.
            let expect = if boats < 12 { "rolled_back = []" } else { EVERYWHERE };
            let outcome = harbour(boats, "", &(rollout(stages) + &fault), expect);
            assert!(outcome.report.running.keys().eq([&2]) || alerted_at(&outcome) < 1500.0);
        }
    }
}

#[test]
fn a_release_that_keeps_restarting_its_boats_is_recalled() {
    for (stages, seconds) in [(25, 5), (25, 15), (25, 60), (25, 240), (100, 15)] {
        let events = only_stage(stages) + &restarts("canaries", seconds, 1200 / seconds as usize);
        let recalled_at = recalled_at(&harbour(12, "", &events, RECALLED));
        assert!(recalled_at < 180.0 + 5.0 * seconds as f64, "every {seconds} s: {recalled_at}");
    }
}

#[test]
fn even_where_they_cannot_hear_shore_and_never_last_until_their_first_load() {
    for (stages, seconds) in [(25, 5), (25, 15), (25, 25), (25, 60), (100, 15)] {
        let rollout = only_stage(stages);
        // The release restarts only boats that run it. One that is cut before it has switched never does.
        let switched = beyond_a_relay("", &rollout, "").history.into_iter().filter_map(|line| {
            matches!(line.event, Happening::Activated { version: 2, .. }).then_some(line.t - 60.0)
        });
        let first = seconds.max(switched.fold(0.0, f64::max).ceil() as u64);
        let events = rollout
            + &restarts("canaries", first, 1)
            + &restarts("canaries", seconds, 1200 / seconds as usize - 1);
        let recalled_at = recalled_at(&beyond_a_relay("", &events, RECALLED));
        assert!(recalled_at < 180.0 + 5.0 * seconds as f64, "every {seconds} s: {recalled_at}");
    }
}

#[test]
fn canaries_that_restart_too_often_to_score_do_not_outvote_the_boats_that_fall() {
    let events = rollout("[40, 100]") + &restarts("canaries", 12, 1) + &restarts("same", 12, 100);
    let recalled_at = recalled_at(&beyond_a_relay("health = 0.5", &events, RECALLED));
    assert!(recalled_at < 900.0, "{recalled_at}");
    beyond_a_relay("", &events, "rolled_back = []");
    beyond_a_relay("", &(rollout("[40, 100]") + &restarts(ONE_QUAY, 12, 101)), "rolled_back = []");
}

#[test]
fn and_that_release_is_recalled_within_eight_minutes() {
    let events = rollout("[40, 100]") + &restarts("canaries", 12, 1) + &restarts("same", 12, 100);
    let recalled_at = recalled_at(&beyond_a_relay("health = 0.5", &events, RECALLED));
    // The rollout begins at one minute.
    assert!(recalled_at < 60.0 + 480.0, "Z25: it was recalled at {recalled_at} s");
}

#[test]
fn also_if_one_of_those_canaries_never_lasts_until_it_has_switched() {
    let staged = |line: Line| match line.event {
        Happening::Stage { includes, .. } => includes.into_iter().find(|boat| boat != "boat1"),
        _ => None,
    };
    let far_canary = beyond_a_relay("", &rollout("[40, 100]"), "").history.into_iter().find_map(staged);
    let events = rollout("[40, 100]")
        + &event("after = '0s'", "power-cut", &format!("boats = '{}'", far_canary.unwrap()))
        + &restarts("canaries", 12, 101);
    let recalled_at = recalled_at(&beyond_a_relay("health = 0.5", &events, RECALLED));
    assert!(recalled_at < 60.0 + 480.0, "Z25: it was recalled at {recalled_at} s");
}

#[test]
fn a_good_release_is_not_recalled_because_boats_lose_power() {
    let now_and_then = |boats| rollout("[25, 100]") + &restarts(boats, 40, 3);
    let on_every_version = rollout("[25, 100]") + &restarts("all", 40, 10);
    let as_before_it_came = restarts("all", 40, 3) + &rollout("[100]") + &restarts("all", 40, 10);
    for events in [now_and_then("canaries"), now_and_then(ONE_QUAY), on_every_version, as_before_it_came] {
        harbour(12, "", &events, EVERYWHERE);
        beyond_a_relay("", &events, EVERYWHERE);
    }
}

/// The boats that still wait for their turn lose it too, which clears the release.
#[test]
fn nor_if_they_all_begin_to_lose_it_as_they_take_the_release() {
    harbour(12, "", &(rollout("[100]") + &restarts("canaries", 15, 80)), EVERYWHERE);
}

#[test]
fn the_audit_log_gives_the_score_that_the_sick_release_had() {
    // The entry has the mean that decided the recall, and a late fall is recalled before it has filled the window.
    for (release, highest) in [("health = 0.5", 0.55), ("health = 0.5\nsick_after = '90s'", 0.86)] {
        let history = harbour(12, release, &rollout("[25, 100]"), RECALLED).history;
        let score = history.into_iter().find_map(|line| match line.event {
            Happening::Audit { action: AuditAction::Judged { finding, .. }, .. }
                if finding.verdict == Verdict::Sick =>
            {
                finding.evidence.staged.score
            }
            _ => None,
        });
        assert!((0.45..highest).contains(&score.unwrap().value()), "{score:?}");
    }
}

#[test]
fn one_restart_of_the_boats_and_of_shore_hides_no_sickness() {
    for (stages, restarted) in
        [("[25, 100]", "'canaries'"), ("[100]", "'all'"), ("[100]", "['all', 'shore']")]
    {
        let events = rollout(stages)
            + &event("after = '8s'", "power-cut", &format!("boats = {restarted}"))
            + &event("after = '1s'", "start", "boats = 'same'");
        let recalled_at = recalled_at(&harbour(12, "health = 0.5", &events, RECALLED));
        assert!(recalled_at < 180.0, "{stages}, {restarted}: {recalled_at}");
    }
}

/// With no boat left to compare with, such a fall may be weather. A restart must not make it look like an early one.
#[test]
fn a_fall_of_the_whole_fleet_after_its_soak_only_alerts_though_the_boats_restart() {
    let events = all_at_once() + &restarts("all", 480, 1);
    let history = harbour(12, "health = 0.5\nsick_after = '7m'", &events, EVERYWHERE).history;
    let last = history.into_iter().rev().find_map(|line| match line.event {
        Happening::Audit { action: AuditAction::Judged { finding, .. }, .. } => Some(finding),
        _ => None,
    });
    assert!(last.unwrap().alert);
}

/// The boats of the later turns are still well when those of the first fall.
#[test]
fn a_fall_of_the_whole_fleet_after_its_soak_is_recalled() {
    harbour(12, "health = 0.5\nsick_after = '7m'", &rollout("[100]"), RECALLED);
}

#[test]
fn canaries_that_sicken_after_the_last_soak_recall_the_release() {
    for (boats, stages) in [(12, "[25, 100]"), (30, "[30, 100]")] {
        let outcome = harbour(boats, "health = 0.5\nsick_after = '12m'", &rollout(stages), RECALLED);
        assert!(recalled_at(&outcome) < 900.0, "{}", recalled_at(&outcome));
    }
}

fn publish_3(trigger: &str, keys: &str) -> String {
    event(trigger, "publish", &format!("version = 3\ndelta = '50kB'\n{keys}"))
}

fn alerted_at(outcome: &Outcome) -> f64 {
    let is_alert = |line: &&Line| matches!(&line.event, Happening::Audit { action: AuditAction::Judged { finding, .. }, .. } if finding.alert);
    outcome.history.iter().find(is_alert).map_or(f64::INFINITY, |line| line.t)
}

#[test]
fn a_rolled_back_version_sets_no_baseline_for_the_next() {
    for (health, expect) in [
        (0.5, "rolled_back = [2, 3]\never_ran_at_most = { version = 3, boats = 6 }"),
        (0.95, "rolled_back = [2]\nrunning = 3"),
    ] {
        let events = all_at_once()
            + &publish_3("at = '14m'", &format!("health = {health}"))
            + &event("after = '30s'", "rollout", "version = 3\nstages = [25, 100]\nsoak = '1m'")
            + &event("after = '5s'", "rollback", "version = 2");
        harbour(12, "health = 0.5\nsick_after = '7m'", &events, expect);
    }
}

#[test]
fn a_release_whose_canaries_die_after_their_soak_goes_no_further_and_alerts() {
    let kill = event("at = '7m'", "kill", "boats = 'canaries'");
    let expect = "rolled_back = []\never_ran_at_most = { version = 2, boats = 29 }";
    assert!(alerted_at(&harbour(30, "", &(rollout("[10, 70, 100]") + &kill), expect)).is_finite());
}

#[test]
fn detectors_that_are_slow_to_come_up_recall_no_proven_version() {
    let events = rollout("[25, 100]")
        + &event("at = '14m'", "power-cut", "boats = 'all'")
        + &event("after = '0s'", "detector", "boats = 'same'\nmisbehaviour = 'refuses'")
        + &event("after = '5s'", "start", "boats = 'same'")
        + &event("after = '90s'", "detector", "boats = 'same'\nmisbehaviour = 'none'");
    harbour(12, "", &events, EVERYWHERE);
}

#[test]
fn a_version_is_watched_though_a_newer_one_is_staged() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 50")
        + &publish_3("at = '2m'", "")
        + &event("after = '0s'", "stage", "version = 3\npercent = 3");
    harbour(16, "health = 0.5\nsick_after = '3m'", &events, RECALLED);
}

#[test]
fn restarts_of_the_canaries_alone_cost_a_few_more_boats_and_recall_nothing() {
    let events = rollout("[25, 100]") + &restarts("canaries", 20, 6);
    harbour(12, "", &events, EVERYWHERE);
}

#[test]
fn restarts_of_one_quay_recall_nothing() {
    let events = rollout("[25, 100]") + &restarts(ONE_QUAY, 20, 6);
    harbour(12, "", &events, EVERYWHERE);
}

#[test]
fn a_stage_whose_only_canary_is_revoked_gets_new_ones() {
    let events = rollout("[3, 100]") + &event("after = '1s'", "revoke", "boats = 'canaries'");
    let expect = format!("{RECALLED}\never_ran_at_most = {{ version = 2, boats = 4 }}");
    harbour(12, "health = 0.5\nsick_after = '30s'", &events, &expect);
}

#[test]
fn doubt_about_a_version_that_is_not_the_newest_raises_an_alert() {
    let events = all_at_once()
        + &publish_3("at = '7m'", "")
        + &event("after = '0s'", "stage", "version = 3\npercent = 3");
    let history = harbour(12, "health = 0.5\nsick_after = '9m'", &events, "rolled_back = []").history;
    let raised = AuditAction::Alerted(Alert::OlderInDoubt(Version(2)));
    assert!(
        history
            .iter()
            .any(|line| matches!(&line.event, Happening::Audit { action, .. } if *action == raised))
    );
}

#[test]
fn an_older_version_that_keeps_restarting_far_boats_is_recalled_though_a_newer_one_is_staged() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &publish_3("after = '10s'", "")
        + &event("after = '0s'", "stage", "version = 3\npercent = 3")
        + &restarts("all", 15, 80);
    let history = beyond_a_relay("", &events, "").history;
    let is_recalled = history.iter().any(|it| matches!(it.event, Happening::Rollback { .. }) && it.t < 600.0);
    assert!(is_recalled, "V9: it was not recalled while they restarted");
}

#[test]
fn and_the_newer_is_not_blamed_though_the_other_boats_restart_too_often_to_report() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &publish_3("after = '10s'", "")
        + &event("after = '0s'", "stage", "version = 3\npercent = 3")
        + &restarts("all", 5, 200);
    let history = beyond_a_relay("", &events, "").history;
    let recalls = history.iter().filter(|it| matches!(it.event, Happening::Rollback { .. }) && it.t < 1260.0);
    assert_eq!(recalls.count(), 1, "V9: the newer was recalled too while they restarted");
}

/// The only canary keeps losing power for 20 minutes, and the other boats have none. Then it is back for all.
fn power_comes_back_after_a_stage_by_hand(seconds: u64) -> String {
    event("after = '0s'", "stage", "version = 2\npercent = 3")
        + &event("after = '30s'", "power-cut", "boats = 'all'")
        + &event("after = '1s'", "start", "boats = 'canaries'")
        + &restarts("canaries", seconds, 1200 / (seconds as usize + 1))
        + &restarts("all", seconds, 1)
}

#[test]
fn a_sole_canary_is_not_blamed_for_power_cuts_as_the_other_boats_are_heard_again() {
    for seconds in [15, 25, 60, 120] {
        let outcome = harbour(12, "", &power_comes_back_after_a_stage_by_hand(seconds), "");
        assert!(outcome.report.rollbacks.is_empty(), "V30: a good release was recalled ({seconds} s)");
    }
}

#[test]
fn but_its_version_is_recalled_if_it_alone_goes_on_restarting() {
    let events = power_comes_back_after_a_stage_by_hand(25) + &restarts("canaries", 25, 16);
    harbour(12, "", &events, RECALLED);
}

#[test]
fn a_good_release_is_not_blamed_for_restarts_every_few_seconds_that_began_before_it_came() {
    let events = restarts("all", 40, 1)
        + &restarts("all", 8, 10)
        + &rollout("[100]")
        + &restarts("all", 38, 1)
        + &restarts("all", 8, 20);
    assert!(harbour(12, "", &events, "").report.rollbacks.is_empty(), "V9: a good release was recalled");
}

#[test]
fn an_older_version_is_recalled_though_far_boats_last_only_three_seconds() {
    an_older_version_is_recalled_despite(&restarts("all", 3, 300));
}

#[test]
fn or_only_one() {
    an_older_version_is_recalled_despite(&restarts("all", 1, 600));
}

/// A known issue: no report can leave them. See journal/bugs/V9-restarts-that-shore-does-not-hear-of.md.
#[test]
#[should_panic(expected = "V9: it was not recalled while they restarted")]
fn or_a_tenth_of_one() {
    let cut = event("after = '100ms'", "power-cut", "boats = 'all'");
    an_older_version_is_recalled_despite(
        &(cut + &event("after = '1s'", "start", "boats = 'same'")).repeat(600),
    );
}

fn an_older_version_is_recalled_despite(restarts: &str) {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &publish_3("after = '10s'", "")
        + &event("after = '0s'", "stage", "version = 3\npercent = 3")
        + restarts;
    let history = beyond_a_relay("", &events, "").history;
    let is_recalled = history.iter().any(|it| matches!(it.event, Happening::Rollback { .. }) && it.t < 600.0);
    assert!(is_recalled, "V9: it was not recalled while they restarted");
}

#[test]
fn nor_is_one_blamed_where_far_boats_lasted_three_seconds_before_it_and_after() {
    let events =
        restarts("all", 3, 60) + &rollout("[100]") + &restarts("all", 45, 1) + &restarts("all", 3, 200);
    beyond_a_relay("", &events, "rolled_back = []");
    // A shore that restarts among them has had no report from those boats.
    beyond_a_relay("", &(restarts("all", 3, 1) + &restarts("shore", 0, 1) + &events), "rolled_back = []");
}

#[test]
fn a_power_cut_just_before_a_release_does_not_excuse_the_restarts_that_it_causes() {
    for stages in [25, 100] {
        let events = restarts("all", 8, 1)
            + &only_stage(stages).replace("'0s'", "'30s'")
            + &restarts("canaries", 15, 40);
        for outcome in [harbour(12, "", &events, RECALLED), beyond_a_relay("", &events, RECALLED)] {
            assert!(recalled_at(&outcome) < 400.0, "{stages}: {}", recalled_at(&outcome));
        }
    }
}

#[test]
fn a_first_release_is_not_blamed_for_quick_restarts_that_began_before_it_was_published() {
    let events = restarts("all", 40, 1)
        + &restarts("all", 8, 10)
        + &event("after = '0s'", "publish", "version = 2\ndelta = '50kB'")
        + &rollout("[100]")
        + &restarts("all", 38, 1)
        + &restarts("all", 8, 20);
    let text = format!(
        "warm_up = '20s'\nlimit = '30m'\nsettled_for = '15m'\nfleet = {{ positions = '', model = '200kB' }}\n\
         radio = {{ kind = 'links' }}\n{events}[expect]\n"
    );
    let points: Vec<Point> =
        (0..12).map(|at| [0.2 + f64::from(at / 5) * 0.2, f64::from(at % 5) * 0.1]).collect();
    let scenario = Scenario::parse(&text, common::chart(&points)).unwrap();
    let outcome = sim::run(&scenario, sim::Options::default()).unwrap();
    assert!(outcome.report.rollbacks.is_empty(), "V9: a good release was recalled");
}

#[test]
fn quick_power_cuts_just_before_a_release_do_not_excuse_the_restarts_that_it_causes() {
    let cuts = restarts("all", 30, 1) + &restarts("all", 8, 2);
    let events = |percent| {
        cuts.clone() + &only_stage(percent).replace("'0s'", "'30s'") + &restarts("canaries", 25, 60)
    };
    assert!(recalled_at(&harbour(12, "", &events(25), RECALLED)) < 600.0);
    // With no boat to compare with, the cuts may simply have gone on.
    assert!(alerted_at(&harbour(12, "", &events(100), "")) < 1200.0);
}

#[test]
fn cuts_that_were_over_excuse_a_few_more_and_those_that_were_not_excuse_any_number() {
    let release = |after| event(after, "rollout", "version = 2\nstages = [100]");
    let over = restarts("all", 30, 1) + &restarts("all", 8, 2) + &release("after = '30s'");
    let going_on = restarts("all", 40, 3) + &release("after = '0s'");
    for events in [over + &restarts("all", 25, 10), going_on + &restarts("all", 40, 25)] {
        harbour(12, "", &events, "rolled_back = []");
    }
}

/// A known issue: these are the reports of that second story. See journal/bugs/L3-the-same-evidence.md.
#[test]
#[should_panic(expected = "rolled_back: [], not [2]")]
fn a_release_that_restarts_its_boats_is_recalled_though_power_cuts_did_until_it_came() {
    harbour(12, "", &(restarts("all", 40, 3) + &rollout("[100]") + &restarts("all", 40, 25)), RECALLED);
}

/// Each boat's fall looks like weather beside the other's, until the doubt has lasted.
#[test]
fn two_boats_on_two_sick_versions_do_not_wait_for_a_storm_to_clear() {
    let events = event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &publish_3("after = '0s'", "health = 0.5")
        + &event("after = '0s'", "stage", "version = 3\npercent = 50")
        // Or the fleet would count as settled before the doubt has lasted.
        + &event("at = '14m'", "heal", "");
    let history = harbour(2, "health = 0.5", &events, "rolled_back = [2, 3]").history;
    let last = history.iter().rfind(|line| matches!(line.event, Happening::Rollback { .. })).unwrap().t;
    // A quarter of an hour of doubt, and five minutes in which the boat that reverted may be slow to recover.
    assert!(last < 60.0 + 900.0 + 300.0 + 120.0, "E15: {last}");
}

/// Version 2 keeps restarting far boats, from so long after its stage. After so many restarts version 3 is staged for
/// all, and is too large to reach any. Returns the versions that are recalled.
fn recalled_as_a_large_release_follows(from_s: u64, restarts_before: usize) -> Vec<u32> {
    let events = event("at = '1m'", "publish", "version = 2\ndelta = '50kB'")
        + &event("after = '0s'", "stage", "version = 2\npercent = 100")
        + &restarts("all", from_s + 15, 1)
        + &restarts("all", 15, restarts_before - 1)
        + &event("after = '0s'", "publish", "version = 3\ndelta = '50MB'")
        + &event("after = '0s'", "stage", "version = 3\npercent = 100")
        + &restarts("all", 15, 45);
    let text = format!(
        "warm_up = '20s'\nlimit = '15m'\nfleet = {{ positions = '', model = '51MB' }}\n\
         radio = {{ kind = 'links', rate = '500kbps' }}\n{events}"
    );
    let far = (0..11).map(|at| [1.2 + f64::from(at / 4) * 0.2, f64::from(at % 4) * 0.1]);
    let chart = common::chart(&Vec::from_iter([[0.8, 0.0]].into_iter().chain(far)));
    let report = sim::run(&Scenario::parse(&text, chart).unwrap(), sim::Options::default()).unwrap().report;
    assert_eq!(report.releases[1].ever_ran, 0);
    report.rollbacks.iter().map(|it| it.version).collect()
}

#[test]
fn a_release_that_no_boat_has_run_is_not_blamed_for_restarts_that_began_just_before_its_stage() {
    for restarts_before in 1..=3 {
        let recalled = recalled_as_a_large_release_follows(60, restarts_before);
        assert!(!recalled.contains(&3), "V16: a good release was recalled");
    }
}

#[test]
fn and_the_version_that_causes_them_is_recalled_though_no_boat_had_said_that_it_ran_it() {
    for restarts_before in 2..=4 {
        let recalled = recalled_as_a_large_release_follows(10, restarts_before);
        assert!(recalled.contains(&2), "V17: it was not recalled");
    }
}

#[test]
fn a_release_that_is_still_on_its_way_takes_over_no_restarts() {
    assert_eq!(recalled_as_a_large_release_follows(60, 1), [2]);
}

#[test]
fn ten_seconds_of_flickering_power_recall_no_good_release() {
    for (stages, at) in [("[100]", "5m"), ("[25, 100]", "450s")] {
        let events = rollout(stages) + &event(&format!("at = '{at}'"), "heal", "") + &restarts("all", 1, 5);
        for outcome in [harbour(12, "", &events, ""), beyond_a_relay("", &events, "")] {
            assert!(outcome.report.rollbacks.is_empty(), "V21: a good release was recalled");
        }
    }
}

/// Some of their starts last long enough to report a model, and some are missed.
#[test]
fn a_release_that_restarts_boats_beside_shore_every_three_seconds_is_recalled() {
    for first in 20..28 {
        let events = all_at_once() + &restarts("all", first, 1) + &restarts("all", 3, 200);
        let is_soon = |it: &Line| matches!(it.event, Happening::Rollback { .. }) && it.t < 300.0;
        assert!(harbour(12, "", &events, "").history.iter().any(is_soon), "it was recalled late");
    }
}
