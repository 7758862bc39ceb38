//! What shore has signed. Releases go by their index, and `None` is the version that the fleet began with.

use driftnet_base::BitSet;
use driftnet_verdict::{Plan, Stage};

/// One release that has a stage.
#[derive(Clone, Default)]
pub struct Signed {
    pub began_at: i32,
    pub stages: Vec<(Option<BitSet>, Plan)>,
    pub is_rolled_back: bool,
}

impl Signed {
    pub fn stages(&self) -> Vec<Stage<'_>> {
        self.stages.iter().map(|(boats, plan)| Stage { boats: boats.as_ref(), plan }).collect()
    }
}

/// The releases that are not rolled back, oldest first.
pub fn live(ledger: &[Signed]) -> impl DoubleEndedIterator<Item = usize> {
    (0..ledger.len()).filter(|&release| !ledger[release].is_rolled_back)
}

pub fn version(release: Option<usize>) -> u64 {
    release.map_or(1, |index| index as u64 + 2)
}
