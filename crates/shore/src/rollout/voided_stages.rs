//! A rotation keeps only the stages in the export that it was made from, and shore may have gone on since. So shore signs
//! again each voided stage, retry and waiver that its own log shows it signed, if the release stands.
//!
//! A stage that shore only heard, or was handed, may be a thief's, and never counts. Nor does one from before
//! `revoke shore`, since the thief of one shore could write in the log of all.

use driftnet_base::Time;
use driftnet_release::{BoatId, Content, Record, RecordId, Release, Report, Stage, Version};

use super::{Judging, stage_to_retry, trials::versions_in_use};
use crate::{
    context::{Context, TrackFacts},
    findings::Alert,
    log::{OwnOrder, OwnStage},
    timers::STAGE_RETRY_INTERVAL,
};

/// The first release of Driftnet whose boats keep their baselines while their stage is void.
const FIRST_THAT_KEEPS_BASELINES: [u8; 3] = [0, 5, 0];

impl Judging {
    /// The voided stage to sign again next, with the name of its record. Call only once shore has met a boat.
    pub fn stage_to_repeat(&mut self, track: TrackFacts) -> Option<(RecordId, Stage)> {
        self.repeats.retain(|_, until| track.cx.now < *until);
        let due = voided_stages(track).find(|(_, stage)| self.may_repeat(track, stage));
        due.filter(|(id, _)| !self.repeats.contains_key(id))
    }

    pub fn note_repeated(&mut self, now: Time, voided: RecordId) {
        self.repeats.insert(voided, now + STAGE_RETRY_INTERVAL);
    }

    /// The alert about a voided stage that shore is not about to sign again.
    pub fn voided_stage(&self, track: TrackFacts, has_met_a_boat: bool) -> Option<Alert> {
        let voided = Vec::from_iter(voided_stages(track).map(|(_, stage)| stage));
        let waiting = voided.iter().filter(|stage| !(has_met_a_boat && self.may_repeat(track, stage)));
        let narrowed = || narrowed(track).filter(|&version| voided.iter().all(|it| it.version != version));
        waiting.map(|stage| stage.version).max().or_else(narrowed).map(Alert::StageVoided)
    }

    /// A pause may have kept a stage off the air, and a repeat would send it. But shore judges only staged boats, and must
    /// not lose sight of any that has taken the version. A repeat ends the alert, so it must bring most of those back in sight.
    fn may_repeat(&self, track: TrackFacts, stage: &Stage) -> bool {
        !track.cx.lacks_rollout_key()
            && (!track.state.steering.is_paused(stage.version)
                || has_been_acted_on(track, stage) && most_takers_keep_baselines(track, stage.version))
            && self.check_not_sick(track, stage.version).is_ok()
    }
}

/// Whether some boat has taken the version by this voided stage, or by a later one, which includes it.
fn has_been_acted_on(track: TrackFacts, stage: &Stage) -> bool {
    let Ok(release) = track.ledger.live_release(stage.version) else { return false };
    let voided = voided_stages(track).map(|(_, it)| it).filter(|it| it.release == stage.release);
    let all = Vec::from_iter(voided.chain(track.ledger.stages(release).iter().cloned()));
    let staged_at =
        |boat| all.iter().filter(|it| it.retry == 0 && it.includes(boat)).map(|it| it.plan.signed_at).min();
    stage.retry == 0 && takers(track, stage.version).any(|it| staged_at(it) >= Some(stage.plan.signed_at))
}

fn most_takers_keep_baselines(track: TrackFacts, version: Version) -> bool {
    let (older, keeping): (Vec<_>, Vec<_>) =
        takers(track, version).partition(|&it| track.reports.runs_older_than(it, FIRST_THAT_KEEPS_BASELINES));
    keeping.len() > older.len()
}

fn takers(track: TrackFacts, version: Version) -> impl Iterator<Item = BoatId> {
    let has_taken_it = move |report: &Report| versions_in_use(report).any(|it| it == version);
    let boats = track.roster().boats.into_iter().map(|it| it.id);
    boats.filter(move |&it| track.reports.report(it).is_some_and(has_taken_it))
}

/// Oldest first, and then the orders to boats that are staged.
fn voided_stages(track: TrackFacts) -> impl Iterator<Item = (RecordId, Stage)> {
    let ledger = track.ledger;
    let is_missed = move |own: &&OwnStage| {
        own.epoch < ledger.trust().epoch()
            && ledger.record(own.id.into()).is_none()
            && ledger.live_release(own.version).is_ok_and(|release| release.id() == own.release)
            && own.shore == track.cx.node.station_key().public()
    };
    let missed = track.state.own_stages.iter().filter(is_missed);
    let stages = missed.filter_map(|own| Some((own.id, ledger.trust().voided(&own.record)?)));
    stages
        .chain(track.state.own_orders.iter().filter_map(move |own| Some((own.id, voided_order(track, own)?))))
}

/// The order is drawn up afresh, for the boats that lack it. It must stage no boat, and needs a number of the new epoch.
fn voided_order(track: TrackFacts, own: &OwnOrder) -> Option<Stage> {
    let ledger = track.ledger;
    let release = ledger.live_release(own.version).ok().filter(|it| it.id() == own.release)?;
    let stands = !own.is_waiver && ledger.record(own.id.into()).is_some();
    if stands || own.epoch >= ledger.trust().epoch() || own.shore != track.cx.node.station_key().public() {
        return None;
    }
    let lacks_it = |boat| ledger.allows(release, boat) && !(own.is_waiver && ledger.waives(release, boat));
    let boats = Vec::from_iter(own.boats.iter().map(BoatId).filter(|&boat| lacks_it(boat)));
    let roster = (!boats.is_empty()).then(|| track.roster())?;
    let names = Vec::from_iter(boats.into_iter().filter_map(|boat| Some(roster.get(boat)?.name.clone())));
    let order = stage_to_retry(track, own.version, &names).ok()?;
    Some(if own.is_waiver { order.into_waiver() } else { order })
}

/// The newest version whose stages are narrower than the operator had them here. The log lacks the record of a stage
/// that was imported, or that version 0.3.0 signed.
fn narrowed(track: TrackFacts) -> Option<Version> {
    let ledger = track.ledger;
    let on_trial = ledger.on_trial().map(|(release, _)| release.version);
    let state = track.state;
    let is_narrowed = |release: &&Release| {
        let facts = state.releases.of(release.version);
        release.epoch < ledger.trust().epoch()
            && facts.is_some_and(|it| it.staged_here_before_amendment > ledger.staged_percent(release))
    };
    let mut newest =
        ledger.live().take_while(|it| Some(it.version) >= on_trial && ledger.is_recent(it.version));
    newest.find(is_narrowed).map(|release| release.version)
}

/// What the log must keep of a record that shore has just signed.
pub(crate) fn own_stage(cx: &Context, record: &Record) -> Option<Box<OwnStage>> {
    let Content::Stage(stage @ Stage { retry: 0, .. }) = &record.content else { return None };
    let (release, signed_at) = (stage.release, stage.plan.signed_at);
    let mut earlier = cx.state.track(stage.track).own_stages.iter();
    Some(Box::new(OwnStage {
        id: record.id,
        version: stage.version,
        release,
        epoch: stage.epoch,
        signed_at,
        shore: cx.node.station_key().public(),
        is_repeat: earlier.any(|it| (it.release, it.signed_at) == (release, signed_at)),
        record: record.bytes.clone(),
    }))
}

/// What the log must keep of a retry or a waiver that shore has just signed.
pub(crate) fn own_order(cx: &Context, record: &Record) -> Option<Box<OwnOrder>> {
    let Content::Stage(stage @ Stage { retry: 1.., .. }) = &record.content else { return None };
    Some(Box::new(OwnOrder {
        id: record.id,
        version: stage.version,
        release: stage.release,
        epoch: stage.epoch,
        shore: cx.node.station_key().public(),
        is_waiver: stage.is_waiver(),
        boats: stage.boats.clone()?,
    }))
}
