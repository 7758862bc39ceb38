//! What each boat has last said of the group mates that it has lost.

use std::collections::BTreeMap;

use driftnet_release::{BoatId, LastWords, Verified, verdict::LastWord};

use super::ReportTable;

/// One statement for each enrolled boat at most.
#[derive(Default)]
pub(crate) struct Witnesses(BTreeMap<BoatId, Verified<LastWords>>);

impl ReportTable {
    /// As with a report, one that names no list of this shore's may be a replay.
    pub(crate) fn enter_last_words(&mut self, words: Verified<LastWords>) {
        let known = self.witnesses.0.get(&words.witness).map(|it| it.stamp);
        let is_overtaken =
            known.is_some_and(|it| it.shore_boot == words.stamp.shore_boot && it > words.stamp);
        if words.stamp.shore_boot == self.boot() && !is_overtaken {
            self.witnesses.0.insert(words.witness, words);
        }
    }

    /// The words about the boats that their witnesses' reports still name as lost.
    pub(crate) fn last_words(&self) -> impl Iterator<Item = (BoatId, LastWord)> {
        self.witnesses.0.iter().flat_map(move |(&witness, said)| {
            let report = self.current(witness);
            let is_lost =
                move |word: &&LastWord| report.is_some_and(|it| it.health.measurements.has_lost(word.boat));
            said.words.iter().filter(is_lost).map(move |&word| (witness, word))
        })
    }
}
