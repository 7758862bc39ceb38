//! The two tracks that carry Driftnet itself: its program, and its config. docs/upgrading.md describes them.

use std::env::consts::ARCH;

use driftnet_launcher::{Kind, Slot};
use driftnet_release::{Release, TrackName};
use driftnet_store::version_folder;

pub const KINDS: [Kind; 2] = [Kind::Program, Kind::Config];
/// The one file of version 1, on either track.
pub const PLACEHOLDER: &str = "as-installed";

fn name(kind: Kind) -> &'static str {
    match kind {
        Kind::Program => "driftnet",
        Kind::Config => "driftnet-config",
    }
}

pub fn track_of(kind: Kind) -> TrackName {
    name(kind).parse().expect("both are valid names")
}

/// `None` for a track of models.
pub fn kind_of(track: TrackName) -> Option<Kind> {
    KINDS.into_iter().find(|&kind| name(kind) == track.as_str())
}

/// `None` for a model, and for version 1, which stands for the packaged program or the boat's own config.
pub fn slot_of(release: &Release) -> Option<Slot> {
    let kind = kind_of(release.track()).filter(|_| !release.is_factory())?;
    Some(Slot { kind, name: version_folder(release).file_name()?.to_str()?.to_owned() })
}

/// The name that a release gives its program for a processor, such as `driftnet-aarch64`.
pub fn program_for(processor: &str) -> String {
    format!("driftnet-{processor}")
}

pub fn program_for_this_boat() -> String {
    program_for(ARCH)
}
