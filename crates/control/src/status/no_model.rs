//! What is said of a track that has no factory model. A boat on its version 1 keeps its detector stopped.

use driftnet_node::ReleaseStatus;
use driftnet_release::Version;

/// The state of a boat that is on such a version.
pub const STATE: &str = "has no model, so its detector is stopped";

/// Whether the version stands for no model.
pub fn is_meant_by(releases: &[ReleaseStatus], version: Option<Version>) -> bool {
    let is_blank = releases.last().is_some_and(|factory| factory.is_blank);
    is_blank && version == Some(Version::FACTORY)
}

/// What the operator must know before rolling this version back, if that can leave a boat with no model.
pub fn warning(releases: &[ReleaseStatus], version: Version) -> Option<&'static str> {
    let is_fallback = |it: &ReleaseStatus| {
        it.version < version && !it.is_blank && !it.rolled_back && it.staged_percent > 0.0
    };
    is_meant_by(releases, Some(Version::FACTORY)).then(|| match releases.iter().any(is_fallback) {
        true => {
            "This track has no factory model, so a boat that never ran an earlier version stops its detector."
        }
        false => "This track has no earlier model, so each boat that runs this version stops its detector.",
    })
}
