//! Which sound versions a boat is right to give up, because the lab made its detector fail them.
//!
//! This is the rule of docs/promises.md, and no wider. Any other version that failed must be tried again.

use std::collections::{BTreeMap, BTreeSet};

use crate::{history::Happening, misbehaviour::Misbehaviour, scenario::Version};

/// In one run of the daemon, for a version that the old one failed with.
const MOST_RETRIES: u32 = 3;

#[derive(Clone, Default)]
pub(crate) struct Blame {
    blamed: BTreeSet<Version>,
    misbehaviour: Misbehaviour,
    /// What the command under way may have begun under. It can outlast that.
    since_last_answer: Vec<Misbehaviour>,
    /// A version that has failed, while the old version has yet to be tried.
    suspect: Option<Version>,
    refuses_old: bool,
    retries: BTreeMap<Version, u32>,
}

impl Blame {
    pub fn lies_on(&self, version: Version) -> bool {
        self.blamed.contains(&version)
    }

    pub fn note(&mut self, event: &Happening, last_ran: Version) {
        match *event {
            Happening::Detector { misbehaviour } => {
                self.misbehaviour = misbehaviour;
                return self.since_last_answer.push(misbehaviour);
            }
            Happening::LoadFailed { version } if version > last_ran => self.note_new_failed(version),
            Happening::LoadFailed { .. } => self.note_old_failed(),
            Happening::Running { .. } => {
                self.blamed.extend(self.suspect.take());
                self.refuses_old = false;
            }
            _ if event.stops() => (self.suspect, self.refuses_old, self.retries) = Default::default(),
            _ => return,
        }
        self.since_last_answer = vec![self.misbehaviour];
    }

    fn note_new_failed(&mut self, version: Version) {
        if self.since_last_answer.contains(&Misbehaviour::Spoils) {
            self.blamed.insert(version);
        } else if !self.refuses_old && self.since_last_answer.iter().any(|it| it.fails_sound_versions()) {
            self.suspect = Some(version);
        }
    }

    fn note_old_failed(&mut self) {
        self.refuses_old = true;
        let Some(version) = self.suspect.take() else { return };
        if *self.retries.entry(version).and_modify(|retries| *retries += 1).or_default() == MOST_RETRIES {
            self.blamed.insert(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW_FAILS: Happening = Happening::LoadFailed { version: 2 };
    const OLD_FAILS: Happening = Happening::LoadFailed { version: 1 };
    const REFUSES: Happening = Happening::Detector { misbehaviour: Misbehaviour::Refuses };
    const MENDED: Happening = Happening::Detector { misbehaviour: Misbehaviour::None };
    const OLD_LOADS: Happening = Happening::Running { version: 1, hash: String::new() };

    fn is_blamed(history: &[Happening]) -> bool {
        let mut blame = Blame::default();
        history.iter().for_each(|event| blame.note(event, 1));
        blame.lies_on(2)
    }

    #[test]
    fn a_version_is_excused_only_if_the_old_one_loaded_right_after_it_failed() {
        assert!(is_blamed(&[REFUSES, NEW_FAILS, MENDED, OLD_LOADS]));
        assert!(!is_blamed(&[REFUSES, NEW_FAILS, OLD_FAILS, NEW_FAILS, MENDED, OLD_LOADS]));
        assert!(!is_blamed(&[REFUSES, MENDED, OLD_LOADS, NEW_FAILS, OLD_LOADS]));
    }
}
