//! Stories for several shores: orders at any of them, faults that strike in the middle, and then the loss of a shore.

use rand::RngExt;

use super::fleet::{Fleet, pick};
use crate::seed::Dice;

/// Each fault, and the event that ends it. A fault with no end loses the shore's disks.
const FAULTS: [(&str, Option<&str>); 9] = [
    ("kill", Some("start")),
    ("power-cut", Some("start")),
    ("pause", Some("resume")),
    ("cut-backhaul", Some("heal-backhaul")),
    ("cut", Some("heal")),
    ("fill-disk", Some("free-disk")),
    ("read-only", Some("writable")),
    ("restore", None),
    ("wipe", None),
];
/// The release that every boat must run in the end.
const LAST: u32 = 50;

/// Adds shores to the fleet, and returns the story.
pub fn tell(fleet: &mut Fleet, mut dice: Dice) -> String {
    // No boat is captured in these stories, and those that were drawn for that may be out of everyone's range.
    let rows = fleet.positions.split_inclusive('\n');
    fleet.positions = rows.filter(|row| !row.starts_with("pirate")).collect();
    let mut shores = vec!["shore".to_owned()];
    for place in 1..pick(&mut dice, &[3, 3, 5]) {
        // Boats may hang together only by the first shore, so the second stands in its place. Others may hear no boat.
        let [x, y] = [(); 2].map(|()| if place == 1 { 0.001 } else { dice.random_range(-2.0..2.0) });
        shores.push(format!("shore{place}"));
        fleet.positions += &format!("shore{place},{x:.3},{y:.3},shore\n");
    }
    let mut events = orders_and_faults(&shores, &mut dice);
    events.sort_by_key(|(at, _)| *at);
    let calm_at = events.last().map_or(0, |(at, _)| at + 30_000);
    events
        .push((calm_at, format!("do = 'destroy', boats = '{}'", shores[dice.random_range(0..shores.len())])));
    let events: String =
        events.iter().map(|(at, event)| format!("{{ at = '{at}ms', {event} }},\n")).collect();
    format!(
        "warm_up = '30s'\nlimit = '60m'\nbackhaul.latency = '{}ms'\nevent = [\n{events}\
         {{ after = '0s', do = 'publish', version = {LAST}, base = 1, delta = '100kB' }},\n\
         {{ after = '0s', do = 'stage', version = {LAST}, percent = 100 }},\n]\n\
         expect = {{ running = {LAST}, ever_ran_at_most = {{ version = 2, boats = {} }} }}\n",
        pick(&mut dice, &[1, 50, 200]),
        fleet.boats.div_ceil(2),
    )
}

/// Each event comes with its time in milliseconds. No order stages version 2 to more than half of the fleet.
fn orders_and_faults(shores: &[String], dice: &mut Dice) -> Vec<(u64, String)> {
    let mut events = vec![
        (0, "do = 'snapshot', boats = 'shores'".to_owned()),
        (0, "do = 'publish', version = 2, delta = '100kB'".to_owned()),
    ];
    let mut at = 10_000;
    for version in 3..dice.random_range(6..16) {
        at += up_to_one_of(dice, &[100, 1000, 5000, 20_000, 40_000]);
        let order = match dice.random_range(0..3) {
            0 => format!("'publish', version = {version}, base = 1, delta = '100kB'"),
            1 => format!("'stage', version = 2, percent = {}", pick(dice, &[10, 25, 50])),
            _ => "'rollout', version = 2, stages = [10, 25, 50], soak = '10s'".to_owned(),
        };
        let [via, other] = [(); 2].map(|()| dice.random_range(0..shores.len()));
        events.push((at, format!("do = {order}, via = '{}', may_be_refused = true", shores[via])));

        let (fault, cure) = pick(dice, &FAULTS);
        // An order is safe only while most shores keep their disks.
        let victims = if cure.is_some() { shores.len() } else { shores.len() / 2 };
        let victim = &shores[pick(dice, &[via, via, other]) % victims];
        let struck_at = at + up_to_one_of(dice, &[500, 1000, 10_000]);
        events.push((struck_at, format!("do = '{fault}', boats = '{victim}'")));
        let cured_at = struck_at + up_to_one_of(dice, &[2000, 15_000, 80_000]);
        events.extend(cure.map(|cure| (cured_at, format!("do = '{cure}', boats = '{victim}'"))));
    }
    events
}

fn up_to_one_of(dice: &mut Dice, limits: &[u64]) -> u64 {
    let limit = pick(dice, limits);
    dice.random_range(0..limit)
}
