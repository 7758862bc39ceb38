//! The large files that each release brought in, so that `publish` notices weights that come back after a rollback.
//!
//! A manifest hashes a model only as a whole, and shore removes a model that is rolled back. So the publisher keeps
//! a [list](crate::file_list), with a line for each file: the hash of its model's index, and its own hash.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::Result;
use driftnet_node::Ledger;
use driftnet_release::{BLOCK_SIZE, Model, ModelSource, Release, places};

use super::terminal::shown;
use crate::{
    control::{Client, Denied},
    file_list::{self, Lines},
    warn,
};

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

pub struct PublishedFiles<'a> {
    /// The copy beside the key. A dry run needs no key.
    own: Option<PathBuf>,
    shore: Option<&'a Client>,
    lines: Lines,
}

impl<'a> PublishedFiles<'a> {
    /// Fails only if the caller's token may not publish, which is better learnt now than after packing and signing.
    pub fn open(key: Option<&Path>, shore: Option<&'a Client>) -> Result<Self> {
        let own = key.map(|key| key.with_file_name(file_list::NAME));
        let mut list = Self { own, shore, lines: Lines::new() };
        list.lines = list.merge(Lines::new(), "Files of rolled-back versions may go unnoticed")?;
        Ok(list)
    }

    /// Returns the lines of both copies. The list only prompts a question, so a failure is a warning.
    fn merge(&self, lines: Lines, consequence: &str) -> Result<Lines> {
        let own = self.own.as_ref().map(|path| file_list::merge(path, lines.clone()));
        let at_shore = match self.shore.map(|shore| shore.merge_file_list(lines)) {
            Some(Err(error)) if error.is::<Denied>() => return Err(error),
            other => other,
        };
        let or_warn = |merged: Result<Lines>| {
            merged.inspect_err(|error| warn(format_args!("Warning: {error:#}. {consequence}."))).ok()
        };
        Ok(own.into_iter().chain(at_shore).filter_map(or_warn).flatten().collect())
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

    pub fn note(&self, model: Model, introduced: &Introduced) {
        let lines = introduced.0.iter().map(|(_, hash)| line(model, hash)).collect();
        // If the token has been revoked, the upload is refused for that.
        let _ = self.merge(lines, "If this version is rolled back, `publish` may not know its files");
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
