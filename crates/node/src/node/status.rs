//! What a node can say of itself.

use std::collections::BTreeMap;

use driftnet_base::{Coordinates, RadioKind, RadioNumber, UNREACHABLE};
use driftnet_release::{BoatId, Description, Epoch, Label, MaySwitch, Part, Release, TrackName, Version};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::{air::Interface, install::Stop, instructions::AirOrderStatus};

/// A station's status. The fields about versions and the detector describe one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub id: BoatId,
    pub track: TrackName,
    /// The boat's labels leave it out of the track.
    pub only_relays: bool,
    pub labels: Vec<Label>,
    /// Every track that the station knows, the default one first.
    pub track_names: Vec<TrackName>,
    /// What the detector has confirmed, unless it has stopped giving scores. `None` at shore, and on a boat whenever that is not known.
    pub running: Option<Version>,
    /// Whether a command loads the track's detector. If none does, `running` is only what `current` leads to. `None` from
    /// a daemon that does not say.
    #[serde(default)]
    pub controls_detector: Option<bool>,
    /// What `current` leads to, once this run of the daemon has verified that, and while it is not forbidden.
    pub current: Option<Version>,
    /// Whether the daemon is giving the detector a model, which it has just verified. `None` from version 0.2.0.
    pub loading: Option<bool>,
    /// Set from the end of the detector's `stop` until it confirms a version.
    pub stop: Option<Stop>,
    /// False after a start, until the station is sure enough of its records to load a model.
    pub awake: bool,
    /// Why the second place cannot be used, while it cannot.
    pub second_place_error: Option<String>,
    /// The stations in range of any radio.
    pub neighbours: u32,
    /// How many of those are boats.
    #[serde(default)]
    pub boats_in_range: u32,
    /// How many neighbours, and peers on the backhaul, have said that they hold the same records as this station.
    pub neighbours_in_step: u32,
    /// In the order of their numbers. Empty from version 0.3.0 and earlier.
    #[serde(default)]
    pub radios: Vec<RadioStatus>,
    /// `None` without a recent fix.
    pub position: Option<Coordinates>,
    pub records: usize,
    /// How many of the records are amendments.
    pub amendments: usize,
    pub epoch: Epoch,
    /// The fleet's frame key has been replaced, and this station was not sent the new one.
    pub shut_out: bool,
    /// The seconds that are left of any hold on activation, rounded up.
    pub held_for_s: u64,
    #[serde(default, skip_serializing_if = "MaySwitch::is_unset")]
    pub may_switch: MaySwitch,
    /// The order about the air, while one binds the station.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub air_order: Option<AirOrderStatus>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pauses: Vec<super::PauseStatus>,
    /// The versions that this boat is kept from by a pause which a rotation has voided, and shore has yet to repeat or end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub voided_pauses: Vec<Version>,
    /// How often the transfers of all radios have noted each event, as `event` or `event.reason`.
    /// See docs/internals/transfer.md.
    pub transfer: BTreeMap<String, u64>,
    /// Newest first. The last is the factory version.
    pub releases: Vec<ReleaseStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RadioStatus {
    pub number: RadioNumber,
    pub kind: RadioKind,
    pub neighbours: u32,
    /// By this radio's neighbours, or an uplink. `None` if none of them claims a way.
    pub hops_to_shore: Option<u8>,
    /// Whether the station's reports leave by this radio.
    pub carries_reports: bool,
    /// The seconds since its last frame came. `None` if none has since the start.
    pub silent_for_s: Option<u64>,
    /// Whether a release is moving on it.
    pub is_busy: bool,
    /// The frames that it has heard which were made for another radio. Two radios are then bridged, or numbered
    /// differently on some station.
    pub strays: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseStatus {
    pub version: Version,
    /// The hash of the release's manifest.
    pub id: String,
    pub description: Description,
    pub base: Option<Version>,
    pub model_bytes: u64,
    /// The release is version 1 of a track that was declared with no model.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_blank: bool,
    pub delta_bytes: u64,
    /// How much of the delta is verified and on disk.
    pub held_bytes: u64,
    /// At shore: whether the second place has the manifest and all of the delta too, or why the last try failed.
    pub spared: bool,
    pub spare_error: Option<String>,
    pub staged_percent: f64,
    /// Whether the records let this boat run the release.
    pub allowed: bool,
    pub rolled_back: bool,
    pub built: bool,
    pub damaged: bool,
    /// The detector would not load the release.
    pub failed: bool,
}

impl Node {
    /// The status of the default track.
    pub fn status(&self) -> Status {
        self.status_of(TrackName::DEFAULT)
    }

    /// How many neighbours last said that they have the same records as this station.
    pub fn neighbours_in_step(&self) -> usize {
        let digest = self.ledgers.digest().0;
        self.interfaces.neighbours().filter(|(_, it)| it.digest == digest).count()
    }

    fn peers_in_step(&self) -> usize {
        self.peer_digests.iter().filter(|&&it| it == self.ledgers.digest()).count()
    }

    /// The track must be among [`Node::ledgers`].
    pub fn status_of(&self, name: TrackName) -> Status {
        let (track, trust) = (self.track(name), self.ledgers.trust());
        let mut transfer = BTreeMap::new();
        for (&(event, reason), count) in self.transfers.iter().flat_map(|it| it.counters.iter()) {
            let name = if reason.is_empty() { event.to_owned() } else { format!("{event}.{reason}") };
            *transfer.entry(name).or_default() += count;
        }
        Status {
            id: self.cx.id,
            track: name,
            track_names: self.ledgers.iter().map(|ledger| ledger.track()).collect(),
            only_relays: !self.cx.id.is_shore() && !trust.is_run_by(name, self.cx.id),
            labels: trust.labels_of(self.cx.id).into_iter().cloned().collect(),
            running: track.running(self.cx.now),
            controls_detector: Some(!self.cx.id.is_shore() && !track.lacks_activate()),
            current: track.current(),
            loading: Some(track.is_loading()),
            stop: track.stop(),
            awake: self.gossip.awake() && self.gossip.is_sure(&self.cx, track.installed()),
            second_place_error: self.second.error.clone(),
            neighbours: self.interfaces.neighbour_count() as u32,
            boats_in_range: self.interfaces.neighbours().filter(|(id, _)| !id.is_shore()).count() as u32,
            neighbours_in_step: (self.neighbours_in_step() + self.peers_in_step()) as u32,
            radios: self.interfaces.each(|it| self.describe_radio(it)),
            position: self.cx.position().map(|position| position.coordinates()),
            records: self.ledgers.records().count(),
            amendments: trust.changes().count(),
            epoch: trust.epoch(),
            shut_out: self.keyring().generation() < trust.generation()
                && trust.shuts_out(self.cx.id, &self.key),
            held_for_s: track.held_for(self.cx.now).as_secs_f64().ceil() as u64,
            may_switch: track.may_switch(self.cx.now),
            air_order: self.air_order().filter(|it| it.left_s > 0),
            pauses: self.describe_pauses(name),
            voided_pauses: self.describe_voided_pauses(name),
            transfer,
            releases: self.ledger_of(name).releases().into_iter().map(|it| self.describe(it)).collect(),
        }
    }

    fn describe_radio(&self, interface: &Interface) -> RadioStatus {
        RadioStatus {
            number: interface.number,
            kind: interface.radio.kind,
            neighbours: interface.neighbours.count() as u32,
            hops_to_shore: Some(interface.neighbours.direct_hops()).filter(|&hops| hops < UNREACHABLE),
            carries_reports: interface.place == self.interfaces.homeward().place,
            silent_for_s: interface.heard_at.map(|at| self.true_age(self.cx.now, self.cx.now - at).as_secs()),
            is_busy: interface.egress.is_busy(self.cx.now),
            strays: interface.strays,
        }
    }

    fn describe(&self, release: &Release) -> ReleaseStatus {
        let (ledger, installed) = (self.ledger_of(release.track()), self.track(release.track()).installed());
        let delta_bytes = release.layout(Part::Delta).len;
        let spare = self.spares.state(release);
        ReleaseStatus {
            version: release.version,
            id: release.id().0.to_string(),
            description: release.description.clone(),
            base: ledger.base_of(release).filter(|base| !base.is_blank()).map(|base| base.version),
            model_bytes: release.model.len,
            is_blank: release.version == Version::FACTORY && release.model == Release::blank().model,
            delta_bytes,
            held_bytes: delta_bytes - self.table.bytes_lacking(release, Part::Delta),
            spared: spare == Some(Ok(())) && self.has_manifest_in_second(release),
            spare_error: spare.and_then(Result::err),
            staged_percent: ledger.staged_percent(release),
            allowed: ledger.allows(release, self.cx.id),
            rolled_back: ledger.is_rolled_back(release),
            built: installed.has(release),
            damaged: installed.is_damaged(release),
            failed: installed.did_not_load(release),
        }
    }
}
