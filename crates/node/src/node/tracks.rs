//! The station's tracks: how one begins, how it is lent what they all share, and what the driver tells each.

use std::time::Duration;

use driftnet_base::Time;
use driftnet_release::{Diagnosis, Release, TrackName, Version};
use driftnet_store::Contents;
use driftnet_transfer::Input;

use super::Node;
use crate::{
    install::Has,
    ledger::Ledger,
    output::{Answer, Hook},
    reports::{Reporter, wanted_metrics},
    retention::Retention,
    track::{CrewsHold, Demand, Shared, Track},
};

const UNKNOWN: &str = "a driver names only tracks that are among the node's ledgers";

/// Each of these panics unless the track is among [`Node::ledgers`].
impl Node {
    pub fn ledger_of(&self, track: TrackName) -> &Ledger {
        self.ledgers.of(track).expect(UNKNOWN)
    }

    /// A detector command has ended. With none configured, give [`Answer::unset`] at once.
    pub fn handle_detector(&mut self, now: Time, track: TrackName, hook: Hook, answer: Answer) {
        self.cx.now = now;
        self.with_track(track, |track, shared| track.handle_detector(shared, hook, answer));
        self.note_answer(track, hook, answer);
        self.review();
    }

    /// The `health` command has ended, with the metrics that it gave: none if it failed or hung.
    pub fn handle_sample(&mut self, now: Time, track: TrackName, metrics: &[(&str, f64)]) {
        self.cx.now = now;
        self.with_track(track, |track, shared| track.handle_sample(shared, Some(metrics)));
        self.review();
    }

    /// The names of the metrics that the stages want from `health`, while it runs on this version.
    pub fn wanted_metrics(&self, track: TrackName, version: Version) -> Vec<&str> {
        wanted_metrics(self.ledger_of(track), self.cx.id, version)
    }

    /// The `health` command could not be run. That says nothing of the version, but the command may have gone with its
    /// detector, so it counts towards a reload.
    pub fn handle_unrunnable_sample(&mut self, now: Time, track: TrackName) {
        self.with_track(track, |track, _| track.note_no_score(now));
        self.handle_no_sample(now, track);
    }

    /// No sample was taken. That is no score, and no failure.
    pub fn handle_no_sample(&mut self, now: Time, track: TrackName) {
        self.cx.now = now;
        self.with_track(track, |track, shared| track.handle_sample(shared, None));
        self.review();
    }

    /// What this boat's reports are to say of why it is stuck. Only its driver can know that.
    pub fn set_diagnosis(&mut self, track: TrackName, diagnosis: Diagnosis) {
        self.with_track(track, |track, _| track.set_diagnosis(diagnosis));
    }

    /// Call for a version that someone else has found corrupt. The node reads it now, and not when the scrub comes
    /// round.
    pub fn doubt(&mut self, track: TrackName, version: Version) {
        self.with_track(track, |track, shared| track.doubt(shared.ledger, version));
    }

    /// Call if the track's detector may not have what it last confirmed. Its model is loaded again.
    pub fn doubt_detector(&mut self, track: TrackName) {
        self.with_track(track, |track, _| track.doubt_detector());
    }

    /// Whether the release is built here, and is neither known nor suspected to be damaged.
    pub fn has_built(&self, release: &Release) -> bool {
        self.track(release.track()).has_built(release)
    }

    /// Whether a hold keeps the boat on this release.
    pub fn is_held_on(&self, release: &Release) -> bool {
        self.track(release.track()).installed().is_held_on(release)
    }

    /// Whether the boat still keeps off some of the [`unproven`](Contents::unproven) versions that it started with.
    pub fn is_unproven(&self) -> bool {
        self.tracks.iter().any(Track::is_unproven)
    }

    /// What the track's detector has, as far as this boat can know.
    pub fn detector_has(&self, track: TrackName) -> Has<'_> {
        self.track(track).has(self.cx.now)
    }

    /// The versions that the track's detector may have, or may take if it restarts by itself.
    pub fn detector_may_have(&self, track: TrackName) -> impl Iterator<Item = &Release> {
        self.track(track).detector_may_have()
    }

    /// Call if the release's detector may still have it, because no command ran for the loads since.
    pub fn add_to_detector(&mut self, release: &Release) {
        self.with_track(release.track(), |track, _| track.add_to_detector(release));
    }

    /// Call if the boat has ever given the track's detector a model. It then obeys the track's rollbacks, whatever its
    /// labels and its data folder say.
    pub fn mind(&mut self, track: TrackName) {
        self.with_track(track, |track, shared| track.mind(shared.cx.now, shared.ledger));
    }

    /// Keeps the track from moving forward for this long, in place of any earlier hold. A rollback is not held. The
    /// hold comes too late if the detector is already being given a version, which is then the error.
    pub fn hold(&mut self, now: Time, track: TrackName, lease: Duration) -> Result<(), Version> {
        self.cx.now = now;
        self.with_track(track, |track, shared| track.hold(now, shared.out, shared.ledger, lease))
    }

    /// What the driver must save with a hold that has just been granted.
    pub fn hold_began_on(&self, track: TrackName) -> Option<Version> {
        self.track(track).hold_began_on(self.cx.now)
    }

    /// Takes up a hold that an earlier run granted. Call this as soon as the track is known.
    pub fn resume_hold(&mut self, track: TrackName, hold: CrewsHold) {
        self.with_track(track, |track, shared| track.resume_hold(shared.cx.now, hold));
    }

    /// How long the track's detector has been owed a `stop` for a rolled-back version that it may have. The driver
    /// notes when that began, so that a restart does not put off the `stop`.
    pub fn suspicion(&self, track: TrackName) -> Option<Duration> {
        self.track(track).suspicion(self.cx.now)
    }

    /// Takes off the time until `stop` what earlier runs of the daemon have `spent` of it.
    pub fn resume_suspicion(&mut self, track: TrackName, spent: Duration) {
        self.with_track(track, |track, _| track.resume_suspicion(spent));
        self.review();
    }

    /// Ask whenever the outputs are empty. The queued verifications of these tracks must be given up, since they stand in
    /// the way of one that is to replace a forbidden model.
    pub fn verifications_in_the_way(&self) -> impl Iterator<Item = TrackName> {
        let is_needed = self.tracks.iter().any(|track| track.verifies_urgently() == Some(true));
        let in_the_way =
            self.tracks.iter().filter(move |it| is_needed && it.verifies_urgently() == Some(false));
        in_the_way.map(|track| track.name)
    }

    pub(super) fn track(&self, name: TrackName) -> &Track {
        self.tracks.iter().find(|track| track.name == name).expect(UNKNOWN)
    }

    /// Lends the track the parts that it shares with the rest of the station.
    pub(super) fn with_track<T>(
        &mut self,
        name: TrackName,
        act: impl FnOnce(&mut Track, &mut Shared) -> T,
    ) -> T {
        let Self { tracks, cx, interfaces, out, ledgers, gossip, table, router, .. } = self;
        let track = tracks.iter_mut().find(|track| track.name == name).expect(UNKNOWN);
        let ledger = ledgers.of(name).expect(UNKNOWN);
        out.on_track(name, |out| {
            act(track, &mut Shared { cx, interfaces, out, ledgers, ledger, gossip, table, router })
        })
    }
}

impl Node {
    pub(super) fn with_each_track(&mut self, mut act: impl FnMut(&mut Track, &mut Shared)) {
        for at in 0..self.tracks.len() {
            self.with_track(self.tracks[at].name, &mut act);
        }
    }

    pub(super) fn tracks_with_ledgers(&self) -> impl Iterator<Item = (&Track, &Ledger)> {
        self.tracks.iter().map(|track| (track, self.ledger_of(track.name)))
    }

    /// Begins a track, at the start or when its declaration is heard.
    pub(super) fn add_track(&mut self, contents: &Contents) {
        let (name, cx, interface, out) =
            (contents.factory.track(), &self.cx, &self.interfaces[0], &mut self.out);
        let ledger = self.ledgers.of(name).expect("a track's ledger comes first");
        let reporter = (!cx.id.is_shore())
            .then(|| Reporter::new(cx.now, self.boot as u16, self.key.clone(), self.licence.clone()));
        let (retention, sample_every) = (self.retention, self.sample_every.get(&name).copied());
        let mut track = out.on_track(name, |out| {
            Track::new(cx, interface, out, ledger, contents, (retention, sample_every), reporter)
        });
        if self.may_switch.contains(&name) {
            track.ask_before_switching(cx.now);
        }
        if self.is_ending {
            track.end(cx.now);
        }
        self.tracks.reserve_exact(1);
        self.tracks.push(track);
    }

    /// A hold on the whole boat binds each of its tracks. While the second place is awaited no track moves forward, and an
    /// order that the place is about to tell of would pass for a new one.
    pub(super) fn share_hold(&mut self) {
        let (now, trust) = (self.cx.now, self.ledgers.trust());
        self.tracks.iter().for_each(|track| track.share_hold(now, trust, &mut self.hold));
        if !self.gossip.waking.awaits_a_place {
            self.tracks.iter_mut().for_each(|track| track.obey_boats_hold(now, trust, &self.hold));
        }
    }

    /// Has each track plan its versions, and the transfer fetch what those plans need.
    pub(super) fn review_versions(&mut self) {
        let Self { tracks, cx, interfaces, out, ledgers, gossip, table, router, transfers, .. } = self;
        let (ledgers, model_cost) = (&*ledgers, transfers[0].strategy.model_cost());
        let ledger_of = |track: &Track| ledgers.of(track.name).expect(UNKNOWN);
        let review = |track: &mut Track| {
            let ledger = ledger_of(track);
            out.on_track(track.name, |out| {
                track.review_versions(
                    &mut Shared { cx, interfaces, out, ledgers, ledger, gossip, table, router },
                    model_cost,
                )
            })
        };
        let Demand { wants, mut on_disk } = Demand::merge(tracks.iter_mut().map(review).collect());
        on_disk.extend(&self.spares.at_work_on);
        if cx.now < self.submissions.open_until && !cx.id.is_shore() {
            // A bundle's old deltas come one by one, and lead nowhere until the last is here.
            for track in tracks.iter() {
                let lacking = ledger_of(track).in_demand(Retention::SHORE.shelved).into_iter();
                on_disk.extend(lacking.take_while(|release| !track.installed().has(release)));
            }
        }
        let models: Vec<_> = tracks.iter().flat_map(|it| it.installed().servable(ledger_of(it))).collect();
        table.arrange(cx, out, wants, &on_disk, &models, gossip.awake());
        table.ask_for_vouchers(cx, interfaces);
        self.cache.keep_only(|stream| table.is_owned(stream));
        for place in 0..self.transfers.len() {
            self.transfers[place].stripes.review(self.cx.now, &self.interfaces, place);
            self.tell_strategy(place, Input::Changed);
        }
        self.with_each_track(Track::scrub);
    }

    /// Has each track take a sample and send a report, if either is due.
    pub(super) fn review_reports(&mut self) {
        let unhealthy = self.tracks.iter().filter(|track| track.is_unhealthy());
        let unhealthy: Vec<_> = unhealthy.map(|track| track.name).collect();
        self.with_each_track(|track, shared| {
            track.review_health(shared, unhealthy.iter().any(|&other| other != track.name))
        });
    }
}
