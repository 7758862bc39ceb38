//! What withdrawn or [outgoing](super::outgoing) commands have left in a detector that no other commands control.
//!
//! Moving `current` does not take that model off, so the node may soon think that it is gone. The record remembers it,
//! and the commands run again only if it is rolled back.

use driftnet_node::Node;
use driftnet_release::{Epoch, Release, TrackName};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct LeftBehind {
    /// The signed manifests of the live versions that the detector may have. A factory version has none.
    manifests: Vec<Vec<u8>>,
    /// The detector may also have a version that was rolled back by then.
    is_forbidden: bool,
    /// The releases of those manifests, as the keys of this epoch verify them.
    #[serde(skip)]
    verified: Option<(Epoch, Vec<Release>)>,
}

impl LeftBehind {
    /// What the node knows of the detector now.
    pub fn of(node: &Node, track: TrackName) -> Self {
        let known = Self::among(node, track, node.detector_may_have(track));
        Self { is_forbidden: known.is_forbidden || node.suspicion(track).is_some(), ..known }
    }

    /// One of these releases.
    pub fn among<'a>(node: &Node, track: TrackName, may_have: impl Iterator<Item = &'a Release>) -> Self {
        let may_have = Vec::from_iter(may_have);
        let records = node.ledger_of(track).records();
        let manifests = records.filter(|it| it.content.release().is_some_and(|it| may_have.contains(&it)));
        Self {
            manifests: manifests.map(|record| record.bytes.to_vec()).collect(),
            is_forbidden: may_have.iter().any(|release| node.ledgers().is_rolled_back(release)),
            verified: None,
        }
    }

    pub fn can_be_rolled_back(&self) -> bool {
        self.is_forbidden || !self.manifests.is_empty()
    }

    /// `None` unless the detector must be rid of its model. Otherwise the rolled-back versions that are known by name.
    pub fn rolled_back(&mut self, node: &Node) -> Option<Vec<Release>> {
        let trust = node.ledgers().trust();
        self.verified.take_if(|(epoch, _)| *epoch != trust.epoch());
        let verify = |bytes: &Vec<u8>| match trust.verify(bytes.clone().into()) {
            Ok(record) => record.content.release().cloned(),
            Err(_) => trust.withdrawn(bytes),
        };
        let verify_all = || (trust.epoch(), self.manifests.iter().filter_map(verify).collect());
        let (_, releases) = self.verified.get_or_insert_with(verify_all);
        let rolled_back = releases.iter().filter(|release| node.ledgers().is_rolled_back(release));
        Some(Vec::from_iter(rolled_back.cloned())).filter(|all| self.is_forbidden || !all.is_empty())
    }
}
