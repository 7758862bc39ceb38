//! Random stories of three to six releases in a row, on one fleet.

use rand::RngExt;

use super::{
    outcome::{Outcome, Row},
    random::{self, log_uniform, share, spell},
    story::{Absence, Harm, NEVER, Orders, Release, Story, Who},
};
use crate::seed::Dice;

pub const HEADER: &str = "| Release | Boats | Releases | Overtaken | Wrong | Need a person \
    | Of those, at 100% | Passed beside gross falls | Stayed healthy beside them |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|";

/// The weather and the outages of one random story begin within so long.
const SPAN_S: i32 = 4200;
/// Enough of those for the longest story.
const SPANS: i32 = 10;

pub fn story(boats: usize, dice: &mut Dice) -> Story {
    let mut story = random::story(boats, dice.random_bool(0.5), dice);
    story.stages = Story::calm("", boats).stages;
    story.repair_s = 1800;
    for later_s in (1..SPANS).map(|span| span * SPAN_S) {
        let more = random::story(boats, false, dice);
        // The first storm is the usual weather.
        for mut storm in more.storms.into_iter().skip(1) {
            storm.during = storm.during.start + later_s..storm.during.end + later_s;
            story.storms.push(storm);
        }
        story
            .outages
            .extend(more.outages.into_iter().map(|(who, it)| (who, it.start + later_s..it.end + later_s)));
    }
    for absence in [Absence::Off, Absence::Held, Absence::Unenrolled] {
        if dice.random_bool(0.4) {
            let spell = spell(-300..6000, 600.0..7200.0, dice);
            let during = if absence == Absence::Unenrolled { -NEVER..spell.start } else { spell };
            story.absences.push((Who::Scattered(share(boats, 0.01..0.2, dice)), absence, during));
        }
    }
    let mut releases = Vec::new();
    for _ in 0..dice.random_range(3..=6) {
        releases.push(release(boats, releases.last(), dice));
    }
    story.release = releases.remove(0);
    story.later = releases;
    story
}

fn release(boats: usize, last: Option<&Release>, dice: &mut Dice) -> Release {
    // One fix in five mends nothing.
    let unmended = last.filter(|it| it.is_sick && dice.random_bool(0.2)).copied();
    let release = unmended.unwrap_or_else(|| {
        let mut release = random::story(boats, dice.random_bool(0.4), dice).release;
        // Harm is reckoned from the first version, so a gain would make the next good release a loss.
        if let Harm::LowersScore(by) = &mut release.harm {
            *by = by.max(0.0);
        }
        let lowers = release.is_sick && matches!(release.harm, Harm::LowersScore(_));
        Release { lowers_second_metric: lowers && dice.random_bool(0.15), ..release }
    });
    let orders = Orders {
        is_quick_fix: dice.random_bool(0.2),
        waits_s: log_uniform(60.0..1800.0, dice) as i32,
        is_straight: dice.random_bool(0.1),
        is_trial: false,
        pins: if dice.random_bool(0.15) { dice.random_range(1..=3) } else { 0 },
        gate_s: dice.random_bool(0.15).then(|| dice.random_range(10..600)),
        hold_back_percent: dice.random_bool(0.15).then_some(10.0),
        watches_second_metric: release.lowers_second_metric || dice.random_bool(0.2),
        rolls_back_after_s: dice.random_bool(0.1).then(|| dice.random_range(120..2400)),
    };
    Release { orders, ..release }
}

/// A line of the table.
pub fn line(row: &Row) -> String {
    let needs_a_person = |it: &Outcome| it.is_unfinished() && !it.is_wrong(row.is_sick);
    let counts = [
        row.boats,
        row.outcomes.len(),
        row.count(|it| it.is_overtaken),
        row.wrong(),
        row.count(needs_a_person),
        row.count(|it| needs_a_person(it) && it.has_reached_all),
        row.count(|it| it.passed_beside_falls),
        row.count(|it| it.stayed_healthy_beside_falls),
    ];
    format!("| {} | {} |", row.story, counts.map(|it| it.to_string()).join(" | "))
}
