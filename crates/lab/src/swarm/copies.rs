//! Adds to a drawn scenario what comes of copying a boat's disk: a sister's data folder, or a whole clone.

use rand::RngExt;

use super::{before_the_calm, fleet::pick};
use crate::seed::Dice;

/// A folder is copied, or the clone comes or goes, before one event in so many.
const ONE_IN: u32 = 6;
const HULL: &str = "spare";

pub fn add_copied_folders(scenario: &str, boats: usize, mut dice: Dice) -> String {
    let draw = || {
        dice.random_ratio(1, ONE_IN).then(|| {
            let [from, boat] = [(); 2].map(|()| format!("boat{}", dice.random_range(1..=boats)));
            let boats = pick(&mut dice, &[&*boat, &boat, "group:near", "group:far"]);
            event(&format!("'copy-data', boats = '{boats}', from = '{from}'"))
        })
    };
    before_the_calm(scenario, draw, "")
}

/// The clone runs on a further hull, which lies beside the boat. It has sailed off by the end of the faults.
pub fn add_clone(scenario: &str, boats: usize, positions: &mut String, mut dice: Dice) -> String {
    let boat = format!("boat{}", dice.random_range(1..=boats));
    let row =
        positions.lines().find(|row| row.split(',').next() == Some(&boat)).expect("each boat has a row");
    let point = Vec::from_iter(row.split(',').skip(1).take(2)).join(",");
    *positions += &format!("{HULL},{point},{HULL}\n");

    let goes = event(&format!("'lose-clone', boats = '{boat}'"));
    let mut comes = Some(event(&format!("'clone', boats = '{boat}', onto = '{HULL}'")));
    let draw = || match comes.is_some() {
        true => comes.take_if(|_| dice.random_ratio(1, 2)),
        false => dice.random_ratio(1, 4 * ONE_IN).then(|| goes.clone()),
    };
    // A stage of half the fleet now counts that hull too.
    let half_of = |boats: usize| format!("version = 2, boats = {} }}", boats.div_ceil(2));
    before_the_calm(scenario, draw, &goes).replace(&half_of(boats), &half_of(boats + 1))
}

fn event(action: &str) -> String {
    format!("    {{ after = '0s', do = {action} }},\n")
}
