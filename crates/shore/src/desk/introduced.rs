//! What `publish` must know of earlier releases besides their records, so that it knows rolled-back weights at any shore.
//!
//! A publisher lists a release's large files before it uploads, with a line for each: the hash of the model's index, and
//! the file's own. They enter the log with the release, and so does a line for the release itself, and one for its
//! rollback. Those two are all that is left of either after a rotation that was made from an earlier export.

use std::collections::BTreeSet;

use driftnet_node::Ledger;
use driftnet_release::{Content, Epoch, Manifest, TrackName, Version};
use serde::{Deserialize, Serialize};

use super::Desk;
use crate::context::Context;

/// Bad weights come back with all their shards, so a few are enough to know them by.
const MOST_FILES: usize = 16;
const LINE_LEN: usize = 64 + 1 + 64;

/// What a line says of one release.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Listed {
    /// With the hash of its model's index.
    Published(Epoch, Version, String),
    RolledBack(Epoch, Version),
}

impl Listed {
    pub fn of(manifest: &Manifest) -> Self {
        Self::Published(manifest.epoch, manifest.version, manifest.model.index.to_string())
    }

    pub fn line(&self, ledger: &Ledger) -> String {
        heading(ledger) + &serde_json::to_string(self).expect("it is plain data")
    }

    /// What these lines say of the ledger's releases.
    pub fn among<'a>(lines: &'a BTreeSet<String>, ledger: &Ledger) -> impl Iterator<Item = Self> + use<'a> {
        let heading = heading(ledger);
        lines.iter().filter_map(move |line| serde_json::from_str(line.strip_prefix(&heading)?).ok())
    }
}

/// One list may serve several fleets and tracks.
fn heading(ledger: &Ledger) -> String {
    format!("{} ", ledger.factory().id().0)
}

impl Desk {
    /// Takes all the lines that publishers have listed here, and returns them with those that the track's log has.
    pub fn merge_file_list(
        &mut self,
        cx: &Context,
        track: TrackName,
        mut lines: BTreeSet<String>,
    ) -> BTreeSet<String> {
        self.listed.clone_from(&lines);
        lines.extend(cx.state.track(track).releases.introduced.iter().cloned());
        lines
    }

    /// The lines that go into this record's entry.
    pub fn files_to_note(&self, cx: &Context, content: &Content) -> Vec<String> {
        let Ok(ledger) = cx.node.ledgers().of(content.track().unwrap_or_default()) else {
            return Vec::new();
        };
        match content {
            Content::Release(release) if !release.is_factory() => {
                let model = release.model.index.to_string();
                let files = self.listed.iter().filter(|it| it.len() == LINE_LEN && it.starts_with(&model));
                files.take(MOST_FILES).cloned().chain([Listed::of(release).line(ledger)]).collect()
            }
            Content::Rollback(it) => vec![Listed::RolledBack(it.epoch, it.version).line(ledger)],
            _ => Vec::new(),
        }
    }
}
