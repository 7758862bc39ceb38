//! The large files that each release brought in, by which `publish` knows rolled-back weights at any shore.
//!
//! A publisher lists them before it uploads, with a line for each: the hash of the model's index, and the file's own.
//! They then enter the log with the release, and so outlast whatever the release does.

use std::collections::BTreeSet;

use driftnet_release::{Content, TrackName};

use crate::{Station, shore::Shore};

/// Bad weights come back with all their shards, so a few are enough to know them by.
const MOST_FILES: usize = 16;
const LINE_LEN: usize = 64 + 1 + 64;

impl Station {
    /// Takes all the lines that publishers have listed here, and returns them with those that the track's log has.
    pub fn merge_file_list(&mut self, track: TrackName, mut lines: BTreeSet<String>) -> BTreeSet<String> {
        if let Self::Shore(shore) = self {
            shore.desk.listed.clone_from(&lines);
            lines.extend(shore.state.track(track).releases.introduced.iter().cloned());
        }
        lines
    }
}

impl Shore {
    /// The lines that go into this record's entry.
    pub(super) fn files_to_note(&self, content: &Content) -> Vec<String> {
        let Some(model) = content.release().map(|it| it.model.index.to_string()) else { return Vec::new() };
        let lines = self.desk.listed.iter().filter(|line| line.len() == LINE_LEN && line.starts_with(&model));
        lines.take(MOST_FILES).cloned().collect()
    }
}
