//! The ways from the installed versions to one that should be installed.
//!
//! The usual way is a chain of deltas from a version that is already built. The other is the blocks of a
//! model, from a neighbour that has built it: for when the chain is longer than the model, or its older deltas
//! are gone. Any model far enough along the chain will do, and neighbours may not have built the goal itself.

use std::iter::successors;

use driftnet_release::{Part, Release};

use super::{BuildInputs, Installed};
use crate::{chunks::ChunkTable, ledger::Ledger};

/// A delta that changes every byte is longer than its model, by far less than one part in this many. Blocks would
/// save nothing then.
const FRAMING: u64 = 32;

#[derive(Default)]
pub(super) struct UpgradePath<'a> {
    /// Each release to build on the way, with its base, oldest first. Empty if a delta that it needs is gone.
    pub chain: Vec<(&'a Release, &'a Release)>,
    /// Whether to ask for blocks from the start, and not only when no delta comes.
    pub by_blocks: bool,
    /// The models whose blocks would help, best first.
    pub shortcuts: Vec<&'a Release>,
}

impl<'a> UpgradePath<'a> {
    pub fn to(goal: &'a Release, installed: &Installed, inputs: &BuildInputs<'a>) -> Self {
        let BuildInputs { ledger, table, in_demand, unseen, model_cost, .. } = *inputs;
        if installed.has(goal) {
            return Self::default();
        }
        let is_here = |release: &Release| table.lacking(release).is_empty();
        let can_be_had =
            |release: &Release| in_demand.contains(&release) && unseen != Some(release) || is_here(release);
        let chain = chain(ledger, installed, goal, can_be_had);
        let lacks = |&(release, _): &(&Release, &Release)| !is_here(release);
        let gone = (!is_rooted(&chain, installed) || !can_be_had(chain[0].0)).then_some(0);
        let gap = gone.or_else(|| chain.iter().position(lacks));
        if chain.is_empty() || installed.is_damaged(goal) && gap.is_some() {
            return Self { chain: Vec::new(), by_blocks: true, shortcuts: vec![goal] };
        }
        let beyond = chain[gap.unwrap_or(chain.len())..].iter().map(|&(release, _)| release);
        let mut live = beyond.filter(|release| !ledger.is_rolled_back(release));
        if gone.is_some() {
            // The oldest is best. Every boat fetches the kept deltas anyway, and can then build any later version from
            // it, should the detector refuse the goal. So one model serves all the boats that are this far behind.
            return Self { chain: Vec::new(), by_blocks: true, shortcuts: live.collect() };
        }
        // Neighbours run the newest version that is staged for all, or else they keep their anchor.
        let for_all = live.clone().rfind(|release| ledger.is_staged_for_all(release));
        let shortcut = for_all.or_else(|| live.next());
        let by_blocks = shortcut.is_some_and(|model| is_cheaper(model, &chain, table, model_cost));
        Self { chain, by_blocks, shortcuts: shortcut.into_iter().flat_map(|model| [model, goal]).collect() }
    }
}

/// The oldest built model from which the kept deltas lead to `goal`.
pub(super) fn oldest_base<'a>(
    goal: &'a Release,
    installed: &Installed,
    inputs: &BuildInputs<'a>,
) -> Option<&'a Release> {
    let base =
        |release: &&Release| inputs.ledger.base_of(release).filter(|_| inputs.in_demand.contains(release));
    successors(Some(goal), base).filter(|model| installed.has(model)).last()
}

/// Whether what is left of the model costs less than what is left of the deltas that lead to it.
fn is_cheaper(model: &Release, chain: &[(&Release, &Release)], table: &ChunkTable, model_cost: u64) -> bool {
    let deltas = chain.iter().map(|&(release, _)| release).filter(|release| release.version <= model.version);
    let deltas: u64 = deltas.map(|release| table.bytes_lacking(release, Part::Delta)).sum();
    let blocks = table.bytes_lacking(model, Part::Model) * model_cost;
    deltas > blocks + blocks / FRAMING
}

/// Whether the release is built, or can be built with nothing more from the air.
pub(crate) fn is_at_hand(
    release: &Release,
    ledger: &Ledger,
    installed: &Installed,
    table: &ChunkTable,
) -> bool {
    let is_here = |link: &Release| table.lacking(link).is_empty();
    let chain = chain(ledger, installed, release, is_here);
    installed.has(release) || is_rooted(&chain, installed) && is_here(chain[0].0)
}

/// Follows the bases from `goal` back to a built version, an unknown manifest, or a delta that cannot be had. So the
/// chain is at most one longer than the deltas that are kept, whatever has been signed.
fn chain<'a>(
    ledger: &'a Ledger,
    installed: &Installed,
    goal: &'a Release,
    can_be_had: impl Fn(&Release) -> bool,
) -> Vec<(&'a Release, &'a Release)> {
    let (mut chain, mut release) = (Vec::new(), goal);
    while let Some(base) = ledger.base_of(release).filter(|_| !installed.has(release)) {
        chain.push((release, base));
        if !can_be_had(release) {
            break;
        }
        release = base;
    }
    chain.reverse();
    chain
}

fn is_rooted(chain: &[(&Release, &Release)], installed: &Installed) -> bool {
    chain.first().is_some_and(|(_, base)| installed.has(base))
}
