//! The scores over time of the version on trial. A rollback's entry in the audit log keeps them, so that the operator
//! can see afterwards what shore saw.

use driftnet_release::Version;
use serde::{Deserialize, Serialize};

use super::{Evidence, Group};

/// At this many samples the older half is thinned out, since the last moments matter most.
const MOST_SAMPLES: usize = 64;

/// How the two groups of boats stood from this moment on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub unix_s: u64,
    pub staged: Group,
    pub others: Group,
}

#[derive(Default)]
pub(crate) struct Scores {
    version: Option<Version>,
    samples: Vec<Sample>,
}

impl Scores {
    /// The version's samples, oldest first.
    pub fn of(&self, version: Version) -> Vec<Sample> {
        if self.version == Some(version) { self.samples.clone() } else { Vec::new() }
    }

    pub(crate) fn note(&mut self, version: Version, unix_s: u64, evidence: &Evidence) {
        self.add(version, Sample { unix_s, staged: evidence.staged, others: evidence.others });
    }

    fn add(&mut self, version: Version, sample: Sample) {
        if self.version.replace(version) != Some(version) {
            self.samples.clear();
        }
        if self.samples.last().is_some_and(|&last| sample == Sample { unix_s: sample.unix_s, ..last }) {
            return;
        }
        if self.samples.len() == MOST_SAMPLES {
            let (older, newer) = self.samples.split_at(MOST_SAMPLES / 2);
            self.samples = older.iter().step_by(2).chain(newer).copied().collect();
        }
        self.samples.push(sample);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_trial_keeps_its_beginning_and_all_of_its_end() {
        let mut scores = Scores::default();
        for boats in 0..10_000 {
            let staged = Group { boats, ..Group::default() };
            scores.add(Version(2), Sample { unix_s: boats as u64, staged, others: Group::default() });
        }
        let times: Vec<_> = scores.of(Version(2)).iter().map(|sample| sample.unix_s).collect();
        assert!(times.len() <= MOST_SAMPLES && times[0] == 0);
        assert!(times.ends_with(&Vec::from_iter(9_970..10_000)));
        assert!(scores.of(Version(3)).is_empty());
    }
}
