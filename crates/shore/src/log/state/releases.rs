//! What has been done about each recent release. The signed records cannot say, since a rotation drops some of them.
//!
//! Entries name a release by its number, and a rotation can free a number for another release. What is known of the first
//! is then forgotten.

use std::collections::BTreeSet;

use driftnet_release::{Release, Version};
use serde::{Deserialize, Serialize};

use crate::{
    findings::{Alert, Finding, Verdict},
    log::{AuditAction, Author, Basis, Ending, Entry},
};

/// These bound the size of a snapshot.
const MOST_RELEASES: usize = 64;
const MOST_ROLLBACKS: usize = 16;
const MOST_FILES: usize = 256;
const MOST_AMENDMENTS: usize = 256;
/// A verdict is large, and only the last few releases are still being judged.
const MOST_VERDICTS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Releases {
    /// The release of the latest entry comes last.
    recent: Vec<(Version, Facts)>,
    /// The highest version that has left `recent`. A snapshot of an earlier release does not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    newest_forgotten: Option<Version>,
    /// The last verdict on each version, in the same order.
    verdicts: Vec<Entry>,
    /// The numbers of the latest amendments that the operator handed to this shore.
    amendments_from_here: BTreeSet<u32>,
    /// The latest rollback of each version, oldest first.
    pub rollbacks: Vec<PastRollback>,
    /// What `publish` must know of the latest releases, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub introduced: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Facts {
    /// In percent: the widest stage of all, the widest that was signed here, and that one at the last amendment.
    pub reached: f64,
    pub staged_here: f64,
    pub staged_here_before_amendment: f64,
    /// Set while the release is staged, and no rollback or withdrawal of it has been entered.
    pub exposure: Option<Exposure>,
    /// How its latest rollout ended, unless by a rollback, of which the signed records tell.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ending: Option<Ending>,
    /// Whether the operator brought that about.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_promoted: bool,
    /// How often its unfinished rollout has given way to one with another plan.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaced: Option<u32>,
    pub is_delivered: bool,
    pub is_rolled_back: bool,
    /// Set after a recall, while the operator has neither ordered its rollback nor moved on to a newer version.
    pub recall: Option<Recall>,
    /// An amendment has come since, so the next record with this number may be of another release.
    is_before_amendment: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Exposure {
    /// The number of the first amendment that was entered after the stage.
    pub next_amendment: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recall {
    pub by: Author,
    /// This shore has signed a stage since, of an older version or of this number.
    pub has_staged_since: bool,
}

/// The first rollback of a release, or its withdrawal, and what led up to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastRollback {
    /// Only the newest rollback keeps its scores here, since they are large.
    pub entry: Entry,
    /// The last verdict on the release before that.
    pub verdict: Option<Entry>,
    /// The widest stage that the release had, in percent.
    pub reached: f64,
    /// The versions that have been staged since, until the fleet moved on.
    pub staged_since: BTreeSet<Version>,
    /// A newer version has been staged since, or its rollout begun.
    pub has_moved_on: bool,
}

impl Releases {
    pub(super) fn apply(&mut self, entry: &Entry) {
        let version = entry.version;
        self.rollbacks.iter_mut().for_each(|rollback| rollback.follow(entry));
        self.introduced.extend_from_slice(&entry.basis.introduced);
        self.introduced.drain(..self.introduced.len().saturating_sub(MOST_FILES));
        match entry.action {
            AuditAction::Published { .. } => self.publish(version),
            AuditAction::Staged { percent, by } => self.stage(version, percent, by),
            // A rollout whose place another takes gets no entry of its own.
            AuditAction::Began(_) => self.end(entry, Some(Ending::Superseded)),
            AuditAction::Ended(Ending::RolledBack) => self.end(entry, None),
            AuditAction::Ended(ending) => self.end(entry, Some(ending)),
            AuditAction::Delivered { .. } => self.touch(version).is_delivered = true,
            AuditAction::Judged { .. } | AuditAction::PastVerdict(_) => self.judge(entry),
            AuditAction::RolledBack { by } => self.roll_back(entry, by),
            AuditAction::Withdrawn { by } => {
                self.note_rollback(entry);
                self.verdicts.retain(|it| it.version != version);
                *self.touch(version) = Facts { recall: Recall::by(by), ..Facts::default() };
            }
            AuditAction::Amended { number, by } => self.amend(number, by),
            // The rollback's own entry may be archived under a heading that has no snapshot.
            AuditAction::Alerted(Alert::Recalled(recalled)) if self.of(recalled).is_none() => {
                *self.touch(recalled) =
                    Facts { is_rolled_back: true, recall: Recall::by(Author::Shore), ..Facts::default() };
            }
            _ => {}
        }
    }

    /// Call before the entry that begins a rollout of the version, unless one with the same plan is under way.
    pub(super) fn note_new_plan(&mut self, version: Version) {
        let unfinished = |(other, facts): &&mut (Version, Facts)| {
            *other == version && facts.ending == Some(Ending::Superseded)
        };
        if let Some((_, facts)) = self.recent.iter_mut().find(unfinished) {
            *facts.replaced.get_or_insert(0) += 1;
        }
    }

    /// Whether newer releases may have pushed out what was known of this one.
    pub fn have_crowded_out(&self, version: Version) -> bool {
        let is_before_all =
            self.recent.len() >= MOST_RELEASES && self.recent.iter().all(|(it, _)| *it > version);
        is_before_all || self.of(version).is_none() && Some(version) <= self.newest_forgotten
    }

    pub fn of(&self, version: Version) -> Option<&Facts> {
        self.all().find_map(|(other, facts)| (other == version).then_some(facts))
    }

    pub fn all(&self) -> impl Iterator<Item = (Version, &Facts)> {
        self.recent.iter().map(|(version, facts)| (*version, facts))
    }

    pub fn last_verdict(&self, version: Version) -> Option<&Entry> {
        self.verdicts.iter().find(|entry| entry.version == version)
    }

    /// The verdict that this release is sick, if there has been one.
    pub fn sickness(&self, release: &Release) -> Option<&Finding> {
        let finding = sick_finding(self.last_verdict(release.version)?)?;
        let is_of_it = finding.epoch.map_or(!self.is_rolled_back(release.version), |it| it == release.epoch);
        is_of_it.then_some(finding)
    }

    pub fn is_rolled_back(&self, version: Version) -> bool {
        self.of(version).is_some_and(|facts| facts.is_rolled_back)
    }

    pub fn author_of_amendment(&self, number: u32) -> Author {
        if self.amendments_from_here.contains(&number) { Author::Operator } else { Author::Elsewhere }
    }

    /// Records arrive in any order, so a manifest is of a new release only if an amendment has come in between.
    fn publish(&mut self, version: Version) {
        let is_another = self.of(version).is_some_and(|facts| facts.is_before_amendment);
        let facts = self.touch(version);
        if is_another {
            // The withdrawal of the earlier release may be still to enter.
            *facts = Facts { exposure: facts.exposure, ..Facts::default() };
            self.verdicts.retain(|it| it.version != version);
        }
    }

    /// A sick verdict is the last word on its release, and is kept until the rollback has been entered.
    fn judge(&mut self, entry: &Entry) {
        let sickness = self.last_verdict(entry.version).and_then(sick_finding);
        if sickness.is_some_and(|sick| sick.epoch >= finding(entry).and_then(|it| it.epoch)) {
            return;
        }
        self.verdicts.retain(|it| it.version != entry.version);
        let is_done_with = |it: &Entry| sick_finding(it).is_none() || self.is_rolled_back(it.version);
        if self.verdicts.len() >= MOST_VERDICTS
            && let Some(oldest) = self.verdicts.iter().position(is_done_with)
        {
            self.verdicts.remove(oldest);
        }
        self.verdicts.push(shown(entry));
    }

    fn stage(&mut self, version: Version, percent: f64, by: Author) {
        let is_from_here = matches!(by, Author::Shore | Author::Operator);
        for (other, facts) in &mut self.recent {
            facts.recall.take_if(|_| *other < version);
            facts.recall.iter_mut().for_each(|recall| recall.has_staged_since |= is_from_here);
        }
        let facts = self.touch(version);
        facts.reached = facts.reached.max(percent);
        if is_from_here {
            facts.staged_here = facts.staged_here.max(percent);
        }
        if is_from_here || facts.exposure.is_none() && !facts.is_rolled_back {
            facts.exposure = Some(Exposure::default());
        }
    }

    fn end(&mut self, entry: &Entry, ending: Option<Ending>) {
        if let Some((_, facts)) = self.recent.iter_mut().find(|(other, _)| *other == entry.version) {
            facts.ending = ending;
            facts.is_promoted = ending == Some(Ending::Complete) && entry.who.is_some();
        }
    }

    fn roll_back(&mut self, entry: &Entry, by: Author) {
        // A rollback that is given again forbids nothing new, and the first one has the reason.
        let is_first = self.of(entry.version).is_none_or(|facts| !facts.is_rolled_back);
        if is_first {
            self.note_rollback(entry);
        } else if entry.basis.is_first_hand && by != Author::Elsewhere {
            self.name_the_author(entry);
        }
        let facts = self.touch(entry.version);
        facts.is_rolled_back = true;
        facts.exposure = None;
        if is_first || by == Author::Operator {
            facts.recall = Recall::by(by);
        }
    }

    /// A rollback from a shore that is cut off gets ahead of its entry, and the others enter it under no name.
    fn name_the_author(&mut self, original: &Entry) {
        let verdict = self.last_verdict(original.version).cloned();
        let newest = self.rollbacks.last().map(|it| it.entry.version);
        let is_nameless = |it: &&mut PastRollback| {
            it.entry.version == original.version
                && matches!(
                    it.entry.action,
                    AuditAction::RolledBack { by: Author::Elsewhere | Author::Unknown }
                )
        };
        let Some(rollback) = self.rollbacks.iter_mut().find(is_nameless) else { return };
        let heard = std::mem::replace(&mut rollback.entry, shown(original));
        if newest != Some(original.version) || original.scores.is_empty() {
            rollback.entry.scores = heard.scores;
        }
        rollback.verdict = verdict.or(rollback.verdict.take());
    }

    fn note_rollback(&mut self, entry: &Entry) {
        self.rollbacks.retain(|it| it.entry.version != entry.version);
        self.rollbacks.drain(..self.rollbacks.len().saturating_sub(MOST_ROLLBACKS - 1));
        self.rollbacks.iter_mut().for_each(|older| older.entry.scores.clear());
        self.rollbacks.push(PastRollback {
            entry: shown(entry),
            verdict: self.last_verdict(entry.version).cloned(),
            reached: self.of(entry.version).map_or(0.0, |facts| facts.reached),
            staged_since: BTreeSet::new(),
            has_moved_on: false,
        });
    }

    fn amend(&mut self, number: u32, by: Author) {
        if by == Author::Operator {
            self.amendments_from_here.insert(number);
        }
        if self.amendments_from_here.len() > MOST_AMENDMENTS {
            self.amendments_from_here.pop_first();
        }
        for (_, facts) in &mut self.recent {
            facts.is_before_amendment = true;
            facts.staged_here_before_amendment = facts.staged_here;
            facts.exposure.iter_mut().for_each(|it| _ = it.next_amendment.get_or_insert(number));
        }
    }

    /// The oldest release goes, unless it still alerts, or is among the last that were staged and so may yet be withdrawn.
    fn forget_one(&mut self) {
        let staged = self.recent.iter().enumerate().filter(|(_, (_, facts))| facts.exposure.is_some());
        let staged: BTreeSet<_> = staged.rev().take(MOST_RELEASES / 2).map(|(at, _)| at).collect();
        let worth = |&at: &usize| (self.recent[at].1.recall.is_some(), staged.contains(&at));
        if let Some(least) = (0..self.recent.len()).min_by_key(worth) {
            self.newest_forgotten = self.newest_forgotten.max(Some(self.recent.remove(least).0));
        }
    }

    /// The facts of a release that an entry is about.
    fn touch(&mut self, version: Version) -> &mut Facts {
        let known = self.recent.iter().position(|(other, _)| *other == version);
        let facts = known.map(|at| self.recent.remove(at).1).unwrap_or_default();
        if self.recent.len() >= MOST_RELEASES {
            self.forget_one();
        }
        self.recent.push((version, Facts { is_before_amendment: false, ..facts }));
        &mut self.recent.last_mut().expect("one was just added").1
    }
}

impl PastRollback {
    fn follow(&mut self, entry: &Entry) {
        match entry.action {
            // A shore that is catching up can hear of a rollback before the stages that it ended.
            AuditAction::Staged { percent, .. } if entry.version == self.entry.version => {
                self.reached = self.reached.max(percent);
            }
            AuditAction::Staged { .. } if !self.has_moved_on => _ = self.staged_since.insert(entry.version),
            AuditAction::Began(_) => {}
            _ => return,
        }
        self.has_moved_on |= entry.version > self.entry.version;
    }
}

impl Recall {
    /// What the operator did here is no news to the operator.
    fn by(by: Author) -> Option<Self> {
        (by != Author::Operator).then_some(Self { by, has_staged_since: false })
    }
}

fn finding(entry: &Entry) -> Option<&Finding> {
    if let AuditAction::Judged { finding, .. } = &entry.action { Some(finding) } else { None }
}

fn sick_finding(entry: &Entry) -> Option<&Finding> {
    finding(entry).filter(|finding| finding.verdict == Verdict::Sick)
}

/// The part of an entry that a snapshot keeps.
fn shown(entry: &Entry) -> Entry {
    Entry { basis: Basis::default(), ..entry.clone() }
}
