//! Draws vessel control for a scenario's radio. The story keeps its deadlines.

use super::fleet::pick;
use crate::seed::Dice;

/// One more line for `[radio]`.
pub fn draw(dice: &mut Dice) -> String {
    let (share, pattern) = (pick(dice, &[0.01, 0.05, 0.05, 0.1]), pick(dice, &["local", "even", "relayed"]));
    let (size, tries) = (pick(dice, &[40, 200, 200, 1400]), pick(dice, &[1, 4, 7, 7]));
    format!(
        "other_traffic = {{ share = {share}, pattern = '{pattern}', size = '{size}B', tries = {tries} }}\n"
    )
}
