//! How survey boats lie. Distances are in radio ranges, and headings in radians.

use std::{
    f64::consts::{FRAC_PI_2, TAU},
    fmt,
};

use clap::ValueEnum;
use rand::{RngExt, seq::IndexedRandom};

use super::layout::{Area, HOME, Layout, ORIGIN, any_heading, distance, step};
use crate::{scenario::Point, seed::Dice};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// 30 to 55% of the boats moored in each other's range, and the rest at sea
    Marina,
    /// Eight work sites of very unequal sizes, each reached through one relay
    Outposts,
    /// Narrow waterways that branch
    Waterways,
    /// Parallel lines of boats abreast, nearly a range apart
    Survey,
    /// Columns of tight squadrons that head away from shore, with lone boats between some and at the front
    Convoys,
    /// Crowds side by side that only partly hear each other, and a thin line of boats leaving each
    Harbours,
    /// Small patrols, each in touch with only a few others
    Patrols,
    /// A ring around an island, so that the far side is served from both directions
    Island,
    /// 60 to 90% of the boats at anchor in one crowd, and the rest at sites behind chains of lone relays
    Anchorage,
    /// A crowd three hops out that must relay onward. It has all but 100 of the boats, and at least half
    Crowd,
}

impl Kind {
    pub(super) fn lay_out(self, boats: usize, dice: &mut Dice) -> Layout {
        let describe = match self {
            Self::Marina => marina,
            Self::Outposts => outposts,
            Self::Waterways => waterways,
            Self::Survey => survey,
            Self::Convoys => convoys,
            Self::Harbours => harbours,
            Self::Patrols => patrols,
            Self::Island => island,
            Self::Anchorage => anchorage,
            Self::Crowd => crowd,
        };
        let mut layout = Layout::new(boats);
        describe(&mut layout, dice);
        layout
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

fn marina(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    let berth = step(ORIGIN, any_heading(dice), dice.random_range(1.6..3.5));
    fleet.exactly(fleet.boats * dice.random_range(300..=550) / 1000, "marina", Area::disc(berth, 0.4));
    fleet.share(1.0, "sea", Area::disc(ORIGIN, 5.0));
}

fn outposts(fleet: &mut Layout, dice: &mut Dice) {
    // Sites this far apart cannot hear each other, and a relay halfway hears the near side of both.
    const APART: f64 = 2.2;
    fleet.home(0.45);
    let sites = Tree { branches: 8, depth: 2, reach: APART, clearance: APART - 0.01 }.grow(dice);
    for (number, Branch { from, heading, to }) in (1..).zip(sites) {
        fleet.exactly(1, "relay", Area::disc(step(from, heading, APART / 2.0), 0.0));
        fleet.share(lopsided(dice), format!("site{number}"), Area::disc(to, 0.45));
    }
}

fn waterways(fleet: &mut Layout, dice: &mut Dice) {
    // Lengths are counted in steps of a tenth of a range, by water from shore.
    const LAST_FORK: usize = 40;
    const LENGTH: usize = 65;
    fleet.home(0.9);
    let (mut forks, mut centres) = (vec![(ORIGIN, any_heading(dice), 0)], Vec::new());
    for _ in 0..6 {
        let (mut at, upstream, start) = *forks.choose(dice).expect("shore is a fork");
        let mut heading = upstream + dice.random_range(-2.0..2.0);
        for steps in start + 1..=LENGTH {
            heading += dice.random_range(-0.14..0.14);
            at = step(at, heading, 0.1);
            centres.push(at);
            forks.extend((steps < LAST_FORK).then_some((at, heading, steps)));
        }
    }
    fleet.share(1.0, "sea", Area { centres, radius: 0.15 });
}

fn survey(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    let (course, gap, width) = (any_heading(dice), dice.random_range(0.7..0.95), dice.random_range(3.0..7.0));
    for line in 0..dice.random_range(4..=7) {
        let ahead = step(ORIGIN, course, 1.2 + gap * f64::from(line));
        let port_end = step(ahead, course + FRAC_PI_2, width * dice.random_range(0.3..0.7));
        let rank = Area::line(port_end, course - FRAC_PI_2, width, 0.02);
        fleet.share(dice.random_range(0.3..1.0), format!("line{}", line + 1), rank);
    }
}

fn convoys(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    for convoy in 1..=dice.random_range(2..=5) {
        let mut heading = any_heading(dice);
        let (mut at, name) = (step(ORIGIN, heading, 0.45), format!("convoy{convoy}"));
        for ahead in (0..dice.random_range(5..=8)).rev() {
            heading += dice.random_range(-0.2..0.2);
            at = step(at, heading, dice.random_range(0.75..0.95));
            if ahead == 0 || dice.random_ratio(1, 4) {
                fleet.exactly(1, &name, Area::disc(at, 0.0));
            } else {
                fleet.share(lopsided(dice), &name, Area::disc(at, 0.12));
            }
        }
    }
}

fn harbours(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    let seaward = any_heading(dice);
    let mut at = step(ORIGIN, seaward, dice.random_range(1.4..1.9));
    for number in 1..=dice.random_range(2..=4) {
        fleet.share(dice.random_range(0.3..1.0), format!("harbour{number}"), Area::disc(at, 0.3));
        let fairway = Area::line(at, seaward + dice.random_range(-1.0..1.0), 3.0, 0.05);
        fleet.share(0.02, format!("fairway{number}"), fairway);
        at = step(at, seaward + dice.random_range(1.0..1.6), dice.random_range(0.9..1.45));
    }
}

fn patrols(fleet: &mut Layout, dice: &mut Dice) {
    let branches = (fleet.boats / dice.random_range(10..16)).clamp(8, 100);
    let patrols = Tree { branches, depth: 8, reach: 0.9, clearance: 0.8 }.grow(dice);
    for (number, Branch { to, .. }) in (1..).zip(patrols) {
        if distance(to, ORIGIN) > 1.0 {
            fleet.share(dice.random::<f64>().powi(2), format!("patrol{number}"), Area::disc(to, 0.08));
        } else {
            fleet.exactly(1, HOME, Area::disc(to, 0.0));
        }
    }
    fleet.home(0.99);
}

fn island(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    let radius = dice.random_range(1.4..2.2);
    let peak = step(ORIGIN, any_heading(dice), radius + dice.random_range(1.0..1.5));
    let coast = (0..200).map(|part| step(peak, TAU * f64::from(part) / 200.0, radius));
    fleet.share(1.0, "ring", Area { centres: coast.collect(), radius: dice.random_range(0.05..0.35) });
}

fn anchorage(fleet: &mut Layout, dice: &mut Dice) {
    fleet.home(0.99);
    let seaward = any_heading(dice);
    let centre = step(ORIGIN, seaward, dice.random_range(1.5..2.0));
    fleet.exactly(fleet.boats * dice.random_range(600..=900) / 1000, "anchorage", Area::disc(centre, 0.45));
    for number in 1..=dice.random_range(1..=3) {
        let heading = seaward + dice.random_range(-1.5..1.5);
        // Only the edge of the crowd hears the first relay.
        let mut at = step(centre, heading, dice.random_range(1.1..1.3));
        for _ in 0..dice.random_range(1..=3) {
            fleet.exactly(1, "relay", Area::disc(at, 0.0));
            at = step(at, heading, 0.9);
        }
        fleet.share(lopsided(dice), format!("site{number}"), Area::disc(step(at, heading, 0.3), 0.4));
    }
}

/// From 200 boats up, the fleets of one seed differ only in the size of the crowd.
fn crowd(fleet: &mut Layout, dice: &mut Dice) {
    let in_crowd = fleet.boats.saturating_sub(100).max(fleet.boats / 2);
    let seaward = any_heading(dice);
    let out = |ranges| step(ORIGIN, seaward, ranges);
    fleet.exactly(1, HOME, Area::disc(out(0.92), 0.04));
    fleet.home(0.99);
    // Every boat of the crowd hears all of these, and none nearer shore.
    fleet.exactly(dice.random_range(1..=5), "approach", Area::disc(out(1.8), 0.05));
    let onward = Area::line(out(3.2), seaward + dice.random_range(-0.5..0.5), 2.5, 0.25);
    fleet.share(1.0, "onward", onward);
    fleet.exactly(in_crowd, "crowd", Area::disc(out(2.38), 0.36));
}

/// A weight that is mostly small, and now and then twenty times that.
fn lopsided(dice: &mut Dice) -> f64 {
    0.05 + dice.random::<f64>().powi(4)
}

/// Places that hang on shore and on each other.
struct Tree {
    branches: usize,
    /// The most branches between a place and shore.
    depth: usize,
    /// The length of a branch.
    reach: f64,
    /// No two places are nearer than this.
    clearance: f64,
}

struct Branch {
    from: Point,
    heading: f64,
    to: Point,
}

impl Tree {
    /// The fleet has fewer branches than asked for if there is no room for more.
    fn grow(&self, dice: &mut Dice) -> Vec<Branch> {
        let mut places = vec![(ORIGIN, 0)];
        let attempts = (0..1000 * self.branches).filter_map(|_| {
            let (from, depth) = *places.choose(dice).expect("shore is a place");
            let heading = any_heading(dice);
            let to = step(from, heading, self.reach);
            let has_room = places.iter().all(|&(other, _)| distance(to, other) > self.clearance);
            (depth < self.depth && has_room).then(|| {
                places.push((to, depth + 1));
                Branch { from, heading, to }
            })
        });
        attempts.take(self.branches).collect()
    }
}
