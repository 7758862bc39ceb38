//! What a node can say of itself.

use std::collections::BTreeMap;

use driftnet_base::Coordinates;
use driftnet_release::{BoatId, Description, Epoch, Part, Release, Version};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::install::Stop;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub id: BoatId,
    /// What the detector has confirmed, unless it has stopped giving scores. `None` at shore, and on a boat whenever that is not known.
    pub running: Option<Version>,
    /// What `current` leads to, once this run of the daemon has verified that, and while it is not forbidden.
    pub current: Option<Version>,
    /// Set from the end of the detector's `stop` until it confirms a version.
    pub stop: Option<Stop>,
    /// False after a start, until records have been compared with the neighbours.
    pub awake: bool,
    /// Why the second place cannot be used, while it cannot.
    pub second_place_error: Option<String>,
    pub neighbours: u32,
    /// How many of them have said that they hold the same records as this station.
    pub neighbours_in_step: u32,
    /// `None` without a recent fix.
    pub position: Option<Coordinates>,
    pub records: usize,
    /// How many of them are amendments.
    pub amendments: usize,
    pub epoch: Epoch,
    /// The fleet's frame key has been replaced, and this station was not sent the new one.
    pub shut_out: bool,
    /// Seconds left of its hold on activation, rounded up.
    pub held_for_s: u64,
    /// How often the transfer strategy has noted each event, as `event` or `event.reason`. See docs/transfer.md.
    pub transfer: BTreeMap<String, u64>,
    /// Newest first. The last is the factory version.
    pub releases: Vec<ReleaseStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleaseStatus {
    pub version: Version,
    /// The hash of its manifest.
    pub id: String,
    pub description: Description,
    pub base: Option<Version>,
    pub model_bytes: u64,
    pub delta_bytes: u64,
    /// How much of the delta is verified and on disk.
    pub held_bytes: u64,
    /// At shore: whether the second place has the manifest and all of the delta too, or why the last try failed.
    pub spared: bool,
    pub spare_error: Option<String>,
    pub staged_percent: f64,
    /// Whether the records let this boat run it.
    pub allowed: bool,
    pub rolled_back: bool,
    pub built: bool,
    pub damaged: bool,
    /// The detector would not load it.
    pub failed: bool,
}

impl Node {
    pub fn status(&self) -> Status {
        let describe = |release: &Release| {
            let delta_bytes = release.layout(Part::Delta).len;
            let spare = self.spares.state(release);
            ReleaseStatus {
                version: release.version,
                id: release.id().0.to_string(),
                description: release.description.clone(),
                base: self.ledger.base_of(release).map(|base| base.version),
                model_bytes: release.model.len,
                delta_bytes,
                held_bytes: delta_bytes - self.table.bytes_lacking(release, Part::Delta),
                spared: spare == Some(Ok(())) && self.has_manifest_in_second(release),
                spare_error: spare.and_then(Result::err),
                staged_percent: self.ledger.staged_percent(release),
                allowed: self.ledger.allows(release, self.link.id),
                rolled_back: self.ledger.is_rolled_back(release),
                built: self.track.installed().has(release),
                damaged: self.track.installed().is_damaged(release),
                failed: self.track.installed().did_not_load(release),
            }
        };
        let counter = |(&(event, reason), &count): (&(&str, &str), &u64)| {
            (if reason.is_empty() { event.to_owned() } else { format!("{event}.{reason}") }, count)
        };
        let digest = self.ledger.digest().0;
        Status {
            id: self.link.id,
            running: self.track.running(self.link.now),
            current: self.track.current(),
            stop: self.track.stop(),
            awake: self.gossip.awake(),
            second_place_error: self.second.trouble.clone(),
            neighbours: self.link.neighbours.count() as u32,
            neighbours_in_step: self.link.neighbours.iter().filter(|(_, it)| it.digest == digest).count()
                as u32,
            position: self.link.position().map(|position| position.coordinates()),
            records: self.ledger.records().len(),
            amendments: self.ledger.trust().changes().count(),
            epoch: self.ledger.trust().epoch(),
            shut_out: self.keyring().generation() < self.ledger.trust().generation()
                && self.ledger.trust().shuts_out(self.link.id, &self.key),
            held_for_s: self.track.held_for(self.link.now).as_secs_f64().ceil() as u64,
            transfer: self.transfer.counters.iter().map(counter).collect(),
            releases: self.ledger.releases().into_iter().map(describe).collect(),
        }
    }
}
