//! Version 1 of a track that was declared with no model.
//!
//! Every track has a version 1, so there it is [the blank model](Release::blank). The node treats that as any other
//! version. The daemon runs `stop` where it would load it, and takes no score of it.

use std::path::Path;

use driftnet_node::Node;
use driftnet_release::{Release, TrackName, Version};
use driftnet_store::ModelFiles;

pub fn is_meant_by(node: &Node, track: TrackName, version: Version) -> bool {
    version == Version::FACTORY && node.ledger_of(track).factory().model == Release::blank().model
}

pub fn is_in(folder: &Path) -> bool {
    ModelFiles::open(folder).is_ok_and(|files| files.resembles(Release::blank().model))
}
