//! What the seeds from [`WIDE`](super::WIDE) on add to a fleet: other shapes, every radio, caps and slow stations.

use std::f64::consts::TAU;

use rand::RngExt;

use super::fleet::{Fleet, pick};
use crate::{scenario::Point, seed::Dice};

/// One draw in so many is a crowd of hundreds, which costs as much as all the others together.
const CROWD: u32 = 40;
const LONE_RELAY: u32 = 6;
const CAP: u32 = 5;
/// Any two points of a cluster hear each other.
const CLUSTER: f64 = 0.2;

pub fn widen(fleet: &mut Fleet, dice: &mut Dice) {
    fleet.is_wide = true;
    if dice.random_ratio(1, CROWD) {
        fleet.boats = dice.random_range(100..400);
        // A crowd is kept cheap by its releases, and by a short story.
        (fleet.deltas, fleet.model) = (1..pick(dice, &[50, 50, 600]), 600);
        fleet.positions = clusters(fleet, pick(dice, &[1, 1, 5]), dice);
    } else if dice.random_ratio(1, LONE_RELAY) {
        fleet.boats += 2;
        fleet.positions = clusters(fleet, 1, dice);
    }
    fleet.stations += &stations(fleet, dice);
    let radio = radio(fleet, dice);
    fleet.radio += &radio;
}

fn stations(fleet: &Fleet, dice: &mut Dice) -> String {
    // As on a boat, the slowest reads a model in well under the 22 s that a revert can spare.
    let read = pick(dice, &[fleet.model.max(2500) / 8, 1000, 10_000]);
    let settings = [
        (5, "gnss = false".to_owned()),
        (4, pick(dice, &["decode = '200ms'\nencode = '80ms'", "decode = '1s'\nencode = '400ms'"]).to_owned()),
        (4, format!("shared_disk = {{ read = '{read}kB/s', write = '{}kB/s' }}", read / pick(dice, &[1, 2]))),
        (8, format!("sample_every = '{}s'", pick(dice, &[1, 30]))),
    ];
    some_of(settings, dice)
}

fn radio(fleet: &mut Fleet, dice: &mut Dice) -> String {
    let physical = format!("propagation = 'physical'\nshadowing = {:?}", pick(dice, &[0.0, 3.0, 3.0]));
    let air =
        if fleet.kind == "links" { "" } else { pick(dice, &[&*physical, &physical, "interference = 1.3"]) };
    // The documents promise less where the cap leaves under 400 kbps.
    let share = f64::max(pick(dice, &[0.2, 0.3, 0.5, 0.8]), 0.4 / f64::from(fleet.mbps));
    let mut radio = some_of([(2, air.to_owned())], dice);
    if dice.random_ratio(1, CAP) {
        fleet.share = share;
        radio += &format!("share = {share}\n");
    }
    radio
}

/// Each setting is taken in one draw of so many.
fn some_of(settings: impl IntoIterator<Item = (u32, String)>, dice: &mut Dice) -> String {
    let taken =
        settings.into_iter().filter(|(odds, setting)| dice.random_ratio(1, *odds) && !setting.is_empty());
    taken.map(|(_, setting)| setting + "\n").collect()
}

/// Two clusters that hear each other only through the first few boats. Shore is in the near one, and either may have
/// nearly all the boats.
fn clusters(fleet: &Fleet, relays: usize, dice: &mut Dice) -> String {
    let near = pick(dice, &[relays, relays + 1, fleet.boats / 2, fleet.boats - 1]);
    // Boats that drift must stay in reach, though the clusters may then hear each other.
    let (step, radius) = if fleet.drifts { (0.3, CLUSTER / 2.0) } else { (0.72, CLUSTER) };
    let mut rows = "name,x,y,group\nshore,0,0,shore\n".to_owned();
    for boat in 1..=fleet.boats {
        let ([x, y], group) = match boat {
            _ if boat <= relays => (around(step, radius / 4.0, dice), "near"),
            _ if boat <= near => (around(0.0, radius, dice), "near"),
            _ => (around(2.0 * step, radius, dice), "far"),
        };
        rows += &format!("boat{boat},{x:.3},{y:.3},{group}\n");
    }
    for pirate in 1..=fleet.pirates {
        let [x, y] = around(step, 1.2, dice);
        rows += &format!("pirate{pirate},{x:.3},{y:.3},pirates\n");
    }
    rows
}

fn around(x: f64, radius: f64, dice: &mut Dice) -> Point {
    let (distance, bearing) = (radius * dice.random::<f64>().sqrt(), dice.random_range(0.0..TAU));
    [x + distance * bearing.cos(), distance * bearing.sin()]
}
