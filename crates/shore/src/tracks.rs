//! What shore keeps in memory for each track.
//!
//! The default track also stands for the fleet: the log's upkeep and the alerts about shore itself are entered on that one.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
};

use driftnet_base::Time;
use driftnet_node::{Ledgers, Radio, RadioNumber};
use driftnet_release::{BoatId, Part, Stamp, TrackName};

use crate::{
    alerts::Troubles,
    context::{Conclusion, Context, TrackFacts},
    delivery::{Delivery, Tracker, forecast, radios},
    log::AuditAction,
    reports::ReportTable,
    rollout::Judging,
};

/// Every track that the node has a ledger of, the default one first.
pub(crate) struct Tracks(BTreeMap<TrackName, Track>);

pub(crate) struct Track {
    name: TrackName,
    pub reports: ReportTable,
    pub judging: Judging,
    pub troubles: Troubles,
    tracker: Option<Tracker>,
}

impl Tracks {
    pub fn new(boot: u32, ledgers: &Ledgers) -> Self {
        let mut tracks =
            Self([(TrackName::DEFAULT, Track::new(TrackName::DEFAULT, ReportTable::new(boot)))].into());
        tracks.follow(ledgers);
        tracks
    }

    /// Call whenever the node may have heard of another track.
    pub fn follow(&mut self, ledgers: &Ledgers) {
        for name in ledgers.iter().skip(1).map(|it| it.track()) {
            if !self.0.contains_key(&name) {
                self.0.insert(name, Track::new(name, self[TrackName::DEFAULT].reports.for_another_track()));
            }
        }
    }

    pub fn names(&self) -> Vec<TrackName> {
        self.0.keys().copied().collect()
    }

    pub fn get(&self, name: TrackName) -> Option<&Track> {
        self.0.get(&name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Track> {
        self.0.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Track> {
        self.0.values_mut()
    }

    pub fn facts<'a>(&'a self, cx: &'a Context) -> Vec<TrackFacts<'a>> {
        self.iter().map(|track| track.facts(cx)).collect()
    }

    /// Whether the boat has reported on any track since shore started.
    pub fn have_heard(&self, boat: BoatId) -> bool {
        self.iter().any(|track| track.reports.since_start(boat).is_some())
    }

    /// The boot in shore's lists. One list serves every track, so all date their reports by the same boot and stamps.
    pub fn boot(&self) -> u32 {
        self[TrackName::DEFAULT].reports.boot()
    }

    pub fn set_boot(&mut self, boot: u32) {
        self.iter_mut().for_each(|track| track.reports.set_boot(boot));
    }

    pub fn note_stamp(&mut self, now: Time, stamp: Stamp) {
        self.iter_mut().for_each(|track| track.reports.note_stamp(now, stamp));
    }
}

const UNKNOWN: &str = "the name of a track is checked against the ledgers first";

impl Index<TrackName> for Tracks {
    type Output = Track;

    fn index(&self, name: TrackName) -> &Track {
        self.get(name).expect(UNKNOWN)
    }
}

impl IndexMut<TrackName> for Tracks {
    fn index_mut(&mut self, name: TrackName) -> &mut Track {
        self.0.get_mut(&name).expect(UNKNOWN)
    }
}

impl Track {
    fn new(name: TrackName, reports: ReportTable) -> Self {
        Self { name, reports, judging: Judging::default(), troubles: Troubles::default(), tracker: None }
    }

    pub fn facts<'a>(&'a self, cx: &'a Context) -> TrackFacts<'a> {
        TrackFacts::new(cx, self.name, &self.reports)
    }

    pub fn judging_mut<'a>(&'a mut self, cx: &'a Context) -> (&'a mut Judging, TrackFacts<'a>) {
        (&mut self.judging, TrackFacts::new(cx, self.name, &self.reports))
    }

    pub fn troubles_mut<'a>(&'a mut self, cx: &'a Context) -> (&'a mut Troubles, TrackFacts<'a>) {
        (&mut self.troubles, TrackFacts::new(cx, self.name, &self.reports))
    }

    /// How far the newest live release has spread, unless that is the factory's.
    pub fn delivery(&self) -> Option<&Delivery> {
        self.tracker.as_ref().map(|tracker| &tracker.delivery)
    }

    /// `None` if shore has only one radio, and deliveries get all that its config allows.
    pub fn radios_as_one(&self, cx: &Context) -> Option<Radio> {
        let radio = self.as_one(cx, cx.node.radios_as_limited().collect());
        Some(radio).filter(|&it| it != cx.node.radio() || cx.node.radios().count() > 1)
    }

    fn as_one(&self, cx: &Context, mut own: Vec<(RadioNumber, Radio)>) -> Radio {
        if let [(_, only)] = own[..] {
            return only;
        }
        // A shore that hears nobody at all reaches the fleet by its gateways.
        if own.iter().any(|&(number, _)| cx.node.has_neighbours_on(number)) {
            own.retain(|&(number, _)| cx.node.has_neighbours_on(number));
        }
        let boats = self.facts(cx).roster().boats;
        let reported = boats.iter().filter_map(|boat| Some(&self.reports.report(boat.id)?.radios[..]));
        radios::as_one(&own, reported)
    }

    /// Follows that delivery. Returns how long it took, for later forecasts to go by.
    pub fn follow_delivery(&mut self, cx: &Context) -> Option<Conclusion> {
        let (track, now) = (TrackFacts::new(cx, self.name, &self.reports), cx.now);
        let release = track.ledger.newest_live();
        let (version, delta) = (release.version, release.layout(Part::Delta));
        self.tracker.take_if(|tracker| tracker.delivery.version != version);
        if release.is_factory() {
            return None;
        }
        let boats = track.roster().boats;
        let heard = boats.iter().filter_map(|boat| {
            Some((track.reports.report(boat.id)?, track.reports.silence(boat.id, now)?.as_secs_f64()))
        });
        let is_logged = track.state.releases.of(version).is_some_and(|facts| facts.is_delivered);
        let (past, radio) = (&track.state.deliveries, self.radios_as_one(cx).unwrap_or(cx.node.radio()));
        let speed = radios::speed_of(radio, self.as_one(cx, cx.node.radios().collect()));
        let tracker = self.tracker.get_or_insert_with(|| match is_logged {
            true => Tracker::of_finished(version, now),
            false => {
                Tracker::new(version, now, forecast::by_history(radio, past, delta.len).map(|it| it * speed))
            }
        });
        tracker.note_speed(now, speed, cx.node.is_paused());
        let timing = tracker.look(now, boats.len(), &heard.collect::<Vec<_>>(), radio, delta);
        // The entry is written when nine boats in ten hold it, and the forecast goes on for the rest.
        let timing = timing.filter(|_| !is_logged)?;
        Some((version, AuditAction::Delivered { delta_bytes: delta.len, timing, radio: Some(radio) }))
    }
}
