//! Draws fleets that fit Kestrel's brief: connected, at most nine hops deep, with thirty boats in reach of shore.
//!
//! A [`Kind`] says roughly where boats lie. Whatever it says, the fleet that comes out fits the brief, because a boat
//! that shore cannot reach is placed again, and a layout in which that does not help is thrown away.

mod kinds;
mod layout;

use std::io::Write;

use anyhow::{Result, ensure};

pub use self::kinds::Kind;
use self::layout::{Group, Layout, ORIGIN, distance};
use crate::{
    scenario::{Chart, Place, Point, SHORE},
    seed::{Dice, dice},
};

pub const BOATS: usize = 1000;
/// Some kinds have no room for their relays in a smaller fleet.
pub const FEWEST_BOATS: usize = 40;
const MOST_HOPS: usize = 9;
/// A little under a range, so that no route depends on rounding.
const REACH: f64 = 0.999;
/// How often the boats that are out of reach are placed again before their layout is given up.
const TRIES: usize = 30;

#[derive(clap::Args)]
pub struct Options {
    kind: Kind,
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// In a fleet of under 120, a quarter are in reach of shore
    #[arg(long, default_value_t = BOATS, value_name = "N")]
    boats: usize,
}

/// Prints the fleet's positions file.
pub fn run(options: &Options, out: impl Write) -> Result<()> {
    draw(options.kind, options.boats, options.seed)?.write(out)
}

pub fn draw(kind: Kind, boats: usize, seed: u64) -> Result<Chart> {
    ensure!(boats >= FEWEST_BOATS, "a fleet has at least {FEWEST_BOATS} boats");
    let mut dice = dice(seed, &format!("a fleet of the kind {kind}"), 0);
    loop {
        if let Some(places) = place(&kind.lay_out(boats, &mut dice), &mut dice) {
            return Chart::new(places);
        }
    }
}

fn place(layout: &Layout, dice: &mut Dice) -> Option<Vec<Place>> {
    let groups: Vec<&Group> = layout.group_of_each_boat()?;
    let mut points = vec![ORIGIN; groups.len() + 1];
    let mut strays = Vec::from_iter(SHORE + 1..points.len());
    for _ in 0..TRIES {
        for &boat in &strays {
            points[boat] = groups[boat - 1].draw(dice)?;
        }
        strays = out_of_reach(&points);
        if strays.is_empty() {
            let shore = Place { name: "shore".into(), x: 0.0, y: 0.0, group: "shore".into() };
            let boats = groups.iter().zip(1..).map(|(group, boat)| {
                let [x, y] = points[boat];
                Place { name: format!("boat{boat:04}"), x, y, group: group.name.clone() }
            });
            return Some([shore].into_iter().chain(boats).collect());
        }
    }
    None
}

/// The boats that are more than [`MOST_HOPS`] from shore.
fn out_of_reach(points: &[Point]) -> Vec<usize> {
    let (mut reached, mut beyond) = (vec![SHORE], Vec::from_iter(SHORE + 1..points.len()));
    for _ in 0..MOST_HOPS {
        let is_next =
            |&boat: &usize| reached.iter().any(|&near| distance(points[boat], points[near]) <= REACH);
        (reached, beyond) = beyond.into_iter().partition(is_next);
    }
    beyond
}
