//! The terms in which a kind of fleet is described: groups of boats, each spread over an area.

use std::f64::consts::TAU;

use rand::{RngExt, seq::IndexedRandom};

use crate::{scenario::Point, seed::Dice};

/// Where shore is.
pub const ORIGIN: Point = [0.0, 0.0];
/// The only group whose boats are in reach of shore.
pub const HOME: &str = "home";
const HOME_BOATS: usize = 30;
/// No boat lies this near the edge of shore's range.
const MARGIN: f64 = 0.01;

/// Everything within `radius` of any of the `centres`.
pub struct Area {
    pub centres: Vec<Point>,
    pub radius: f64,
}

impl Area {
    pub fn disc(centre: Point, radius: f64) -> Self {
        Self { centres: vec![centre], radius }
    }

    pub fn line(from: Point, heading: f64, length: f64, radius: f64) -> Self {
        let centres = (0..=100).map(|part| step(from, heading, length * f64::from(part) / 100.0));
        Self { centres: centres.collect(), radius }
    }

    /// To the four decimals that a positions file keeps.
    fn draw(&self, dice: &mut Dice) -> Point {
        let centre = *self.centres.choose(dice).expect("an area has a centre");
        let point = step(centre, any_heading(dice), self.radius * dice.random::<f64>().sqrt());
        point.map(|coordinate| (coordinate * 1e4).round() / 1e4)
    }
}

pub struct Group {
    pub name: String,
    area: Area,
    boats: usize,
    /// This group's weight when the boats that are left over are shared out.
    weight: f64,
}

impl Group {
    /// A place for one of its boats, unless next to none of its area is on the right side of shore's range.
    pub fn draw(&self, dice: &mut Dice) -> Option<Point> {
        let suits = |&point: &Point| match distance(point, ORIGIN) {
            from_shore if self.name == HOME => from_shore < 1.0 - MARGIN,
            from_shore => from_shore > 1.0 + MARGIN,
        };
        (0..100).map(|_| self.area.draw(dice)).find(suits)
    }
}

pub struct Layout {
    pub boats: usize,
    groups: Vec<Group>,
}

impl Layout {
    pub fn new(boats: usize) -> Self {
        Self { boats, groups: Vec::new() }
    }

    /// Makes up the number of boats in reach of shore with some that lie within `radius` of it.
    pub fn home(&mut self, radius: f64) {
        let placed: usize =
            self.groups.iter().filter(|group| group.name == HOME).map(|group| group.boats).sum();
        self.exactly(HOME_BOATS.min(self.boats / 4) - placed, HOME, Area::disc(ORIGIN, radius));
    }

    pub fn exactly(&mut self, boats: usize, name: impl Into<String>, area: Area) {
        self.groups.push(Group { name: name.into(), area, boats, weight: 0.0 });
    }

    /// A group of one boat, and a part of those left over that goes by `weight`.
    pub fn share(&mut self, weight: f64, name: impl Into<String>, area: Area) {
        self.groups.push(Group { name: name.into(), area, boats: 1, weight });
    }

    /// `None` if the groups need more boats than there are.
    pub fn group_of_each_boat(&self) -> Option<Vec<&Group>> {
        let mut left_over = self.boats.checked_sub(self.groups.iter().map(|group| group.boats).sum())?;
        let mut each = Vec::new();
        for (index, group) in self.groups.iter().enumerate() {
            let weights: f64 = self.groups[index..].iter().map(|later| later.weight).sum();
            let part = if group.weight > 0.0 { group.weight / weights } else { 0.0 };
            let extra = (left_over as f64 * part).round() as usize;
            left_over -= extra;
            each.extend(std::iter::repeat_n(group, group.boats + extra));
        }
        Some(each)
    }
}

pub fn step([x, y]: Point, heading: f64, length: f64) -> Point {
    [x + length * heading.cos(), y + length * heading.sin()]
}

pub fn distance(a: Point, b: Point) -> f64 {
    ((a[0] - b[0]).powi(2) + (a[1] - b[1]).powi(2)).sqrt()
}

pub fn any_heading(dice: &mut Dice) -> f64 {
    dice.random_range(0.0..TAU)
}
