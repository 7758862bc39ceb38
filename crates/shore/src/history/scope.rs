//! Which boats a question about the history must consider, and which of them could have got a version.

use std::collections::{BTreeMap, BTreeSet};

use driftnet_release::{BoatId, Version};

use crate::{context::TrackFacts, reverts::Forbidden};

/// The clock that dates a stage is no wall clock, and may have been set since.
const STAGE_MARGIN_S: u64 = 86_400;

#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Every boat that was ever enrolled, with its name, and whether its labels put it on the track.
    pub boats: BTreeMap<BoatId, (String, bool)>,
    /// Those that a stage of the version includes, or may have included. Revoked boats are among them.
    pub could_get: BTreeSet<BoatId>,
    /// No stage of the version is older, if shore can tell.
    pub staged_after_s: Option<u64>,
    /// The versions that were rolled back or withdrawn.
    pub recalled: BTreeSet<Version>,
}

impl Scope {
    pub(crate) fn of(track: TrackFacts, version: Option<Version>) -> Self {
        let (cx, ledger, exposures) = (track.cx, track.ledger, &track.state.exposures);
        let enrolled = cx.credentials.roster.ever_enrolled(cx.trust());
        let boats = enrolled.map(|it| (it.id, (it.name.clone(), cx.trust().is_run_by(track.name, it.id))));
        let boats = BTreeMap::from_iter(boats);
        let Some(version) = version else { return Self { boats, ..Self::default() } };

        let release = ledger.release(version);
        let stages = release.map_or(&[][..], |it| ledger.stages(it));
        // A rotation, a restore or time may have taken stages from the ledger. The factory's version needs none.
        let is_restored = Some(version) <= exposures.restored_at || cx.state.branches.awaits_catching_up();
        let lacks_stages = is_restored
            || match release {
                Some(it) => {
                    it.is_factory()
                        || it.epoch < cx.trust().epoch()
                        || exposures.reused.contains(&version)
                        || ledger.staged_percent(it)
                            < track.state.releases.of(version).map_or(0.0, |it| it.reached)
                        || stages.is_empty() && !ledger.is_recent(version)
                }
                None => version < ledger.releases()[0].version,
            };
        let forbidden = Forbidden::on(track);
        let could_get = |(&boat, &(_, is_on_track)): (&BoatId, &(String, bool))| {
            let ran_the_track = is_on_track || exposures.could_get(boat, version);
            let is_staged = ran_the_track && (lacks_stages || stages.iter().any(|it| it.includes(boat)));
            let is_exposed =
                || forbidden.standing_of(boat).reverts(&[version].into()).exposed_to.contains(&version);
            (is_staged || exposures.heirs.contains(&boat) && !stages.is_empty() || is_exposed())
                .then_some(boat)
        };
        let (now_s, clock_s) = (cx.unix_s(cx.now), u64::from(cx.verdict_clock().0));
        let first = stages.iter().map(|it| u64::from(it.plan.signed_at.0)).min().filter(|_| !lacks_stages);
        let staged_after_s =
            first.map(|it| it.saturating_sub(clock_s.saturating_sub(now_s) + STAGE_MARGIN_S));
        let rolled_back =
            ledger.releases().into_iter().filter(|it| ledger.is_rolled_back(it)).map(|it| it.version);
        let recalled = rolled_back.chain(exposures.recalled.iter().copied()).collect();
        Self { could_get: boats.iter().filter_map(could_get).collect(), boats, staged_after_s, recalled }
    }
}
