//! What a rotation keeps of the epoch that it closes. It must fit in one record, whatever a thief has signed.
//!
//! Only the operator's tools call this. No station does.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use driftnet_release::{BitSet, Content, RecordId, Release, ReleaseId, Rotation, Stage, TrackName, Version};

use super::{Ledger, LedgerError, Ledgers, window::Window};

/// At 37 and 32 bytes each, these leave a rotation well within the largest record. Only stages in service can pass their limit.
const MOST_RELEASES: usize = 5000;
const MOST_STAGES: usize = 2000;
/// The limit on entries of every kind and of all tracks, which leaves room for the declarations.
const MOST_IN_ALL: usize = 7500;
/// The lowest of a track's withdrawn numbers are noted. Only a thief uses more, and weekly releases take 20 years to pass them.
const MOST_WITHDRAWN: usize = 1000;
/// An epoch must leave at least one in this many of the version numbers that it began with.
const NUMBERS_LEFT: u32 = 256;
/// Each of shore's stages includes the earlier ones, so the widest would do.
const STAGES_OF_A_RELEASE: usize = 16;

/// Releases that a rotation is not to keep, since a thief signed them.
#[derive(Clone, Debug, PartialEq)]
pub enum Withdrawal {
    Versions(RangeInclusive<Version>),
    /// The releases that have no stage, and are no base of one that has. A thief of the release key alone can make no
    /// other.
    Unstaged,
}

/// The least is kept first, whatever its track. Recent releases come before older ones, and every release's widest stage
/// before any release's second.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Need {
    /// It is not the widest stage of a release in service. Those are all kept, since an old one could not be staged again.
    is_spare: bool,
    is_old: bool,
    rank: usize,
    age: usize,
}

impl Ledgers {
    /// A rotation that keeps each track's releases of this epoch, but for those `withdrawn`, and the widest stages of
    /// the releases that stand. The rotation names the keys in force: replace some, and sign it.
    pub fn closing(&self, withdrawn: impl Fn(TrackName) -> Vec<Withdrawal>) -> Result<Rotation, LedgerError> {
        let mut rotation = self.main().keeping_only_declarations();
        let mut stages = Vec::new();
        for ledger in self.iter() {
            stages.extend(ledger.close_into(&mut rotation, &withdrawn(ledger.track()))?);
        }
        stages.sort();
        let in_service = stages.partition_point(|(need, _)| !need.is_spare);
        rotation.stages.extend(stages.into_iter().take(MOST_STAGES.max(in_service)).map(|(_, id)| id));
        if rotation.releases.len() + rotation.stages.len() > MOST_IN_ALL {
            let kept = self.releases().filter(|it| rotation.keeps(it));
            return Err(LedgerError::TooManyToKeep(kept.count()));
        }
        let room = MOST_IN_ALL.saturating_sub(rotation.releases.len() + rotation.stages.len());
        self.iter().for_each(|it| it.note_withdrawn(&mut rotation, room / self.iter().len()));
        Ok(rotation)
    }
}

impl Ledger {
    fn keeping_only_declarations(&self) -> Rotation {
        let is_open = |record: &Content| matches!(record, Content::Declaration(it) if it.declaration.epoch == self.trust().epoch());
        let stages =
            self.records().filter(|record| is_open(&record.content)).map(|record| record.id).collect();
        Rotation { keys: self.trust().keys(), releases: BTreeSet::new(), stages }
    }

    /// Lists the track's releases, and returns the stages that it would keep.
    fn close_into(
        &self,
        rotation: &mut Rotation,
        withdrawn: &[Withdrawal],
    ) -> Result<Vec<(Need, RecordId)>, LedgerError> {
        let is_open =
            |release: &Release| release.epoch == self.trust().epoch() && release.version != Version::FACTORY;
        let (mut kept, staged) = (self.releases(), self.staged_and_their_bases());
        for withdrawal in withdrawn {
            let names = |release: &Release| match withdrawal {
                Withdrawal::Versions(versions) => is_open(release) && versions.contains(&release.version),
                Withdrawal::Unstaged => is_open(release) && !staged.contains(&release.id()),
            };
            if let Withdrawal::Versions(versions) = withdrawal
                && !self.releases.values().any(names)
            {
                return Err(LedgerError::CannotWithdraw(*versions.start()));
            }
            kept.retain(|release| !names(release));
        }
        let listed: Vec<_> = kept.iter().filter(|release| is_open(release)).collect();
        listed.iter().for_each(|release| rotation.keep(release));
        if listed.len() > MOST_RELEASES {
            return Err(LedgerError::TooManyToKeep(listed.len()));
        }
        // No later rotation can withdraw what this one keeps, and versions only rise.
        let left_after = |release: &Release| u32::MAX - release.version.0;
        let before = kept.iter().copied().find(|it| !is_open(it)).unwrap_or(self.factory());
        match listed.iter().rfind(|it| left_after(it) < left_after(before) / NUMBERS_LEFT) {
            Some(release) => {
                Err(LedgerError::TooHighToKeep { track: self.track(), version: release.version })
            }
            None => Ok(self.stages_by_need(&kept)),
        }
    }

    /// A withdrawn release takes its stages and its rollback with it, so the rotation is all that can tell of it afterwards.
    /// `room` counts marks, of which a release takes at most two.
    fn note_withdrawn(&self, rotation: &mut Rotation, room: usize) {
        let open = self.by_version.values().filter(|it| it.epoch == self.trust().epoch() && !it.is_factory());
        let withdrawn = open.filter(|it| !rotation.keeps(it)).take(MOST_WITHDRAWN.min(room / 2));
        for release in Vec::from_iter(withdrawn) {
            rotation.withdraw(release);
            if self.is_rolled_back(release) || !self.stages(release).is_empty() {
                rotation.recall(release);
            }
        }
    }

    /// The numbers that releases of this epoch may have, which a boat has forgotten. A rotation would withdraw those.
    ///
    /// Those numbers are the gaps before the window, but for what is `withdrawn` anyway. Nothing tells them from unused
    /// numbers.
    pub fn may_have_forgotten(&self, withdrawn: &[Withdrawal]) -> Vec<RangeInclusive<Version>> {
        let rotations = self.records().filter_map(|record| match &record.content {
            Content::Amendment(amendment) => amendment.change.rotation(),
            _ => None,
        });
        let closed = if self.track().is_default() {
            rotations.filter_map(|it| Some(it.releases.last()?.0)).max()
        } else {
            self.releases.values().filter(|it| it.epoch < self.trust().epoch()).map(|it| it.version).max()
        };
        let closed = closed.unwrap_or(Version::FACTORY);
        let known = self.by_version.keys().map(|&(version, _)| version);
        let known: BTreeSet<_> =
            known.filter(|it| (closed..=self.window.start()).contains(it)).chain([closed]).collect();
        let gaps = known.iter().zip(known.iter().skip(1)).map(|(a, b)| Version(a.0 + 1)..=Version(b.0 - 1));
        let is_withdrawn = |gap: &RangeInclusive<Version>| {
            let mut next = *gap.start();
            // A thief's range can be billions of numbers long, so each is passed in one step.
            while let Some(last) = self.withdrawn_up_to(next, withdrawn) {
                if last >= *gap.end() {
                    return true;
                }
                next = Version(last.0 + 1);
            }
            false
        };
        gaps.filter(|gap| !gap.is_empty() && !is_withdrawn(gap)).collect()
    }

    /// The end of a run of withdrawn numbers that has this one.
    fn withdrawn_up_to(&self, version: Version, withdrawn: &[Withdrawal]) -> Option<Version> {
        let named = withdrawn.iter().find_map(|it| match it {
            Withdrawal::Versions(versions) if versions.contains(&version) => Some(*versions.end()),
            _ => None,
        });
        named.or_else(|| self.trust().has_withdrawn(self.track(), version).then_some(version))
    }

    fn staged_and_their_bases(&self) -> BTreeSet<ReleaseId> {
        let mut found = BTreeSet::new();
        for release in self.releases() {
            if found.contains(&release.id()) || !self.stages(release).is_empty() {
                found.extend([release.id()].into_iter().chain(release.base()));
            }
        }
        found
    }

    fn stages_by_need(&self, kept: &[&Release]) -> Vec<(Need, RecordId)> {
        let window = self.window_of(kept);
        let wanted = kept.iter().filter(|it| window.has(it.version) || !self.is_rolled_back(it));
        let mut stages: BTreeMap<_, Vec<(&Stage, RecordId)>> =
            wanted.map(|release| ((release.version, release.id()), Vec::new())).collect();
        for record in self.records() {
            if let Content::Stage(stage) = &record.content
                && stage.epoch == self.trust().epoch()
                && let Some(of_release) = stages.get_mut(&(stage.version, stage.release))
            {
                of_release.push((stage, record.id));
            }
        }
        let width = |stage: &Stage| {
            (stage.retry == 0, stage.boats.as_ref().map_or(usize::MAX, BitSet::len), stage.percent.to_bits())
        };
        let (in_service, mut needs) = (self.in_service_among(kept), Vec::new());
        for (age, ((version, release), mut of_release)) in stages.into_iter().rev().enumerate() {
            of_release.sort_by_cached_key(|(stage, _)| Reverse(width(stage)));
            needs.extend(of_release.into_iter().take(STAGES_OF_A_RELEASE).enumerate().map(
                |(rank, (_, id))| {
                    let is_spare = rank > 0 || !in_service.contains(&release);
                    (Need { is_spare, is_old: !window.has(version), rank, age }, id)
                },
            ));
        }
        needs
    }

    /// What will be in service once only `kept` stand.
    fn in_service_among(&self, kept: &[&Release]) -> BTreeSet<ReleaseId> {
        let kept = BTreeSet::from_iter(kept.iter().map(|release| release.id()));
        self.service_of(|stage| kept.contains(&stage.release), None).into_iter().map(|(_, id)| id).collect()
    }

    /// What will be recent once only `kept` stand. Until then a thief's versions may crowd out every honest one.
    fn window_of(&self, kept: &[&Release]) -> Window {
        let kept: BTreeSet<_> = kept.iter().map(|release| (release.version, release.id())).collect();
        let mut window = Window::new(self.trust().charter().history.into());
        for record in self.records() {
            match &record.content {
                Content::Release(release) if !kept.contains(&(release.version, release.id())) => {}
                Content::Stage(stage) if !kept.contains(&(stage.version, stage.release)) => {}
                content => window.note(content),
            }
        }
        window
    }
}
