//! The large files that each release brought in, so that `publish` notices weights that come back after a rollback.
//!
//! A manifest hashes a model only as a whole, and shore removes a model that is rolled back. So the publisher keeps
//! this list beside the release key, with a line for each file: the hash of its model's index, and its own hash.

use std::{
    collections::BTreeSet,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use driftnet_node::Ledger;
use driftnet_release::{BLOCK_SIZE, Model, ModelSource, Release, places};

use super::terminal::shown;
use crate::{files, warn};

const FILE: &str = "published-files";

/// A file is large if it has a mebibyte, or a tenth of its model. Labels and settings may come back without a question.
const LARGE: u64 = 1 << 20;

/// The large files of a model that its base has under no name: the path and hash of each.
pub struct Introduced(Vec<(String, String)>);

impl Introduced {
    pub fn find(base: &dyn ModelSource, model: &dyn ModelSource) -> io::Result<Self> {
        let least = LARGE.min(model.size().div_ceil(10));
        let large: Vec<_> = places(model.files()).filter(|(file, _)| file.len >= least).collect();
        let alike = places(base.files()).filter(|(old, _)| large.iter().any(|(new, _)| new.len == old.len));
        let inherited = alike.map(|(_, place)| hash(base, place)).collect::<io::Result<BTreeSet<_>>>()?;
        let hashed = large.into_iter().map(|(file, place)| Ok((file.path.clone(), hash(model, place)?)));
        let mut files = hashed.collect::<io::Result<Vec<_>>>()?;
        files.retain(|(_, hash)| !inherited.contains(hash));
        Ok(Self(files))
    }
}

pub struct PublishedFiles {
    path: PathBuf,
    lines: BTreeSet<String>,
}

impl PublishedFiles {
    pub fn beside(key: &Path) -> Result<Self> {
        let path = key.with_file_name(FILE);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(Self { lines: text.lines().map(str::to_owned).collect(), path })
    }

    /// A sentence for each file that a rolled-back release brought in, and no live one did.
    pub fn concerns(&self, ledger: &Ledger, introduced: &Introduced) -> Vec<String> {
        let concern = |(path, hash): &(String, String)| {
            let brought_it = |release: &&Release| self.lines.contains(&line(release.model, hash));
            let releases: Vec<_> = ledger.releases().into_iter().filter(brought_it).collect();
            let version = releases.first()?.version;
            releases.iter().all(|release| ledger.is_rolled_back(release)).then(|| {
                format!("{} is a file that only version {version} had, which was rolled back.", shown(path))
            })
        };
        introduced.0.iter().filter_map(concern).collect()
    }

    /// The release is out already, so a failure is only a warning.
    pub fn note(mut self, model: Model, introduced: &Introduced) {
        self.lines.extend(introduced.0.iter().map(|(_, hash)| line(model, hash)));
        let text: String = self.lines.iter().flat_map(|line| [line, "\n"]).collect();
        if let Err(error) = files::replace(&self.path, text.as_bytes()) {
            warn(format_args!(
                "Warning: {error:#}. If this version is rolled back, `publish` will not know its files."
            ));
        }
    }
}

fn line(model: Model, file_hash: &str) -> String {
    format!("{} {file_hash}", blake3::Hash::from(model.index.0))
}

fn hash(model: &dyn ModelSource, place: Range<u64>) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    for start in place.clone().step_by(BLOCK_SIZE) {
        hasher.update(&model.read(start..place.end.min(start + BLOCK_SIZE as u64))?);
    }
    Ok(hasher.finalize().to_string())
}
