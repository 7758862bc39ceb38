//! A rotation keeps only the stages in the export that it was made from, and shore may have gone on since. So shore signs
//! again each voided stage that its own log shows it signed, if the release stands.
//!
//! A stage that shore only heard, or was handed, may be a thief's, and never counts. Nor does one from before
//! `revoke shore`, since the thief of one shore could write in the log of all.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::{Content, Record, RecordId, Release, Stage, Version};

use crate::{
    findings::Alert,
    log::{Author, OwnStage},
    shore::Shore,
    timers::STAGE_RETRY_INTERVAL,
};

/// When to try again with each stage that has lately been signed again, should its entry not be committed.
pub(super) type Repeats = BTreeMap<RecordId, Time>;

impl Shore {
    /// What the log must keep of a record that shore has just signed.
    pub(crate) fn own_stage(&self, record: &Record) -> Option<Box<OwnStage>> {
        let Content::Stage(stage @ Stage { retry: 0, .. }) = &record.content else { return None };
        let (release, signed_at) = (stage.release, stage.plan.signed_at);
        let mut earlier = self.state.track(stage.track).own_stages.iter();
        Some(Box::new(OwnStage {
            id: record.id,
            version: stage.version,
            release,
            epoch: stage.epoch,
            signed_at,
            shore: self.node.station_key().public(),
            is_repeat: earlier.any(|it| (it.release, it.signed_at) == (release, signed_at)),
            record: record.bytes.clone(),
        }))
    }

    /// Call only while nothing is being saved. Returns whether a stage has been signed.
    pub(crate) fn repeat_voided_stage(&mut self) -> bool {
        let now = self.now;
        self.recovery.repeats.retain(|_, until| now < *until);
        let due = self.voided_stages().find(|(_, stage)| self.may_repeat(stage.version));
        let Some((id, voided)) = due else { return false };
        if !self.may_steer() || self.recovery.repeats.contains_key(&id) || self.knows_its_orders() != Ok(true)
        {
            return false;
        }
        // A signer that fails has an alert of its own.
        let Ok(record) = self.sign(|key, trust| Stage { epoch: trust.epoch(), ..voided }.sign(key, trust))
        else {
            return false;
        };
        self.recovery.repeats.insert(id, now + STAGE_RETRY_INTERVAL);
        let ticket = self.node.ticket();
        self.issue(record, Author::Shore, ticket);
        true
    }

    /// The alert about a voided stage that shore is not about to sign again.
    pub(crate) fn voided_stage(&self) -> Option<Alert> {
        let voided = Vec::from_iter(self.voided_stages().map(|(_, stage)| stage.version));
        let waiting = voided.iter().copied().filter(|&version| !self.may_repeat(version)).max();
        waiting
            .or_else(|| self.narrowed().filter(|version| !voided.contains(version)))
            .map(Alert::StageVoided)
    }

    /// Oldest first.
    fn voided_stages(&self) -> impl Iterator<Item = (RecordId, Stage)> {
        let ledger = self.node.ledger_of(self.track);
        let is_missed = move |own: &&OwnStage| {
            own.epoch < ledger.trust().epoch()
                && ledger.record(own.id.into()).is_none()
                && ledger.live_release(own.version).is_ok_and(|release| release.id() == own.release)
                && own.shore == self.node.station_key().public()
        };
        let missed = self.state.track(self.track).own_stages.iter().filter(is_missed);
        missed.filter_map(|own| Some((own.id, ledger.trust().voided(&own.record)?)))
    }

    /// Whoever has paused a version wants no more boats to get it.
    fn may_repeat(&self, version: Version) -> bool {
        self.recovery.has_met_a_boat
            && !self.lacks_rollout_key()
            && !self.state.track(self.track).steering.is_paused(version)
            && self.check_not_sick(version).is_ok()
    }

    /// The newest version whose stages are narrower than the operator had them here. The log lacks the record of a stage
    /// that was imported, or that version 0.3.0 signed.
    fn narrowed(&self) -> Option<Version> {
        let ledger = self.node.ledger_of(self.track);
        let on_trial = ledger.on_trial().map(|(release, _)| release.version);
        let state = self.state.track(self.track);
        let is_narrowed = |release: &&Release| {
            let facts = state.releases.of(release.version);
            release.epoch < ledger.trust().epoch()
                && facts.is_some_and(|it| it.staged_here_before_amendment > ledger.staged_percent(release))
        };
        let mut newest =
            ledger.live().take_while(|it| Some(it.version) >= on_trial && ledger.is_recent(it.version));
        newest.find(is_narrowed).map(|release| release.version)
    }
}
