//! Stories of a long history: boats that are away while scores of releases pass, and an island behind a gateway whose link is
//! slow and fades.

use rand::RngExt;

use super::fleet::{Fleet, pick};
use crate::seed::Dice;

/// Each way to be away, and the event that ends it.
const ABSENCES: [(&str, &str); 4] =
    [("kill", "start"), ("power-cut", "start"), ("pause", "resume"), ("cut", "heal")];

/// Adds the island to the fleet, and returns the story.
pub fn tell(fleet: &mut Fleet, mut dice: Dice) -> String {
    let rows = fleet.positions.split_inclusive('\n');
    fleet.positions = rows.filter(|row| !row.starts_with("pirate")).collect();
    fleet.positions += "gate,100,0,isle\n";
    for place in 1..=dice.random_range(1..4) {
        fleet.positions += &format!("isle{place},{:.1},0,isle\n", 100.0 + 0.45 * f64::from(place));
    }
    let mut events = orders(&mut dice);
    let last_at = events.last().map_or(0, |(at, _)| *at);
    let boat = format!("boat{}", dice.random_range(1..=fleet.boats));
    let uplink = pick(&mut dice, &[("cut-backhaul", "heal-backhaul"), ABSENCES[0], ABSENCES[1]]);
    for (boats, (leave, come_back)) in [("gate", uplink), (&boat, pick(&mut dice, &ABSENCES))] {
        let left_at = dice.random_range(0..last_at / 2);
        events.push((left_at, format!("'{leave}', boats = '{boats}'")));
        events.push((
            dice.random_range(last_at / 2..last_at + 30),
            format!("'{come_back}', boats = '{boats}'"),
        ));
    }
    let (struck, at) = (pick(&mut dice, &["gate", "isle1", &boat]), last_at + dice.random_range(30..200));
    match dice.random() {
        true => events.push((at, format!("'wipe', boats = '{struck}'"))),
        false => events.extend(["kill", "start"].map(|event| (at, format!("'{event}', boats = '{struck}'")))),
    }
    events.sort_by_key(|(at, _)| *at);
    let events: String =
        events.iter().map(|(at, event)| format!("{{ at = '{at}s', do = {event} }},\n")).collect();
    let fades = ["", ", fades = { up = '48s', down = '12s' }", ", fades = { up = '20s', down = '20s' }"];
    format!(
        "warm_up = '30s'\nlimit = '100m'\nevent = [\n{events}]\nexpect.settled_within = '90m'\n\
         backhaul = {{ gateways = ['gate'], rate = '{}kbps', latency = '{}ms'{} }}\n",
        pick(&mut dice, &[64, 128, 2000]),
        pick(&mut dice, &[50, 600]),
        pick(&mut dice, &fades),
    )
}

/// Each order comes with its time in seconds.
fn orders(dice: &mut Dice) -> Vec<(u64, String)> {
    let (last, staged_one_in) = (pick(dice, &[20, 40, 80, 140]), pick(dice, &[3, 10, 50]));
    let mut orders = Vec::new();
    for version in 2..=last {
        let at = 3 * version;
        orders.push((at, format!("'publish', version = {version}, delta = '{}kB'", pick(dice, &[2, 2, 30]))));
        if version == 2 || dice.random_ratio(1, staged_one_in) {
            let percent = pick(dice, &[50, 100, 100]);
            orders.push((at + 2, format!("'stage', version = {version}, percent = {percent}")));
        }
        if dice.random_ratio(1, 8) {
            orders.push((at + dice.random_range(3..40), format!("'rollback', version = {version}")));
        }
    }
    orders.sort_by_key(|(at, _)| *at);
    orders
}
