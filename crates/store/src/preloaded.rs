//! The stages that were put into the folder of a boat that has never heard one, such as the factory's image.
//!
//! They may be months old, and their releases long since rolled back. So they lie apart from the log: the boat builds
//! what they name, but neither switches on their word nor tells a neighbour of them.

use std::{io, path::Path};

use bytes::Bytes;
use driftnet_release::{Content, Record, Stage, TrackName, Trust, Verified};

use crate::{
    Disk, Store,
    paths::{PRELOADED, of_track},
    store::read_all,
};

/// A file that cannot be read only costs the boat a download.
pub(crate) fn read(disk: &dyn Disk, trust: &Trust, track: TrackName) -> Vec<Stage> {
    let file = read_all(disk, &of_track(PRELOADED, track)).ok().flatten().unwrap_or_default();
    let stage = |signed| match &trust.verify(signed).ok()?.content {
        Content::Stage(stage) => Some(stage.clone()),
        _ => None,
    };
    postcard::from_bytes::<Vec<Bytes>>(&file).unwrap_or_default().into_iter().filter_map(stage).collect()
}

impl Store {
    /// Replaces the track's [preloaded](crate::Contents::preloaded) stages.
    pub fn save_preloaded(&self, track: TrackName, stages: &[&Verified<Record>]) -> io::Result<()> {
        let signed = Vec::from_iter(stages.iter().map(|stage| &stage.bytes));
        let bytes = postcard::to_stdvec(&signed).expect("a Vec always has room");
        self.drafts.save(&*self.disk, Path::new(&of_track(PRELOADED, track)), &bytes.into())
    }
}
