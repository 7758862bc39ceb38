//! What `publish` remembers of each release besides the records, so that it notices what comes back after a rollback.
//!
//! A manifest hashes a model only as a whole, and shore removes a model that is rolled back. So the publisher keeps
//! a [list](driftnet_host::file_list), with a line for each file: the hash of its model's index, and its own hash.
//! The list also has [lines](Listed) for releases and their rollbacks.

use std::{
    collections::BTreeSet,
    io,
    iter::successors,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::Result;
use driftnet_control::{Client, Denied, status::words::shown};
use driftnet_host::{
    file_list::{self, Lines},
    warn,
};
use driftnet_node::{Ledger, LedgerError};
use driftnet_release::{BLOCK_SIZE, Hash, Manifest, ModelSource, Release, Version, places};
use driftnet_shore::Listed;

/// A file is large if it has a mebibyte, or a tenth of its model. Labels and settings may come back without a question.
const LARGE: u64 = 1 << 20;

pub struct LargeFile {
    path: String,
    hash: String,
    /// Whether the base has it, under any name.
    is_inherited: bool,
}

impl LargeFile {
    pub fn find(base: &dyn ModelSource, model: &dyn ModelSource) -> io::Result<Vec<Self>> {
        let least = LARGE.min(model.size().div_ceil(10));
        let large: Vec<_> = places(model.files()).filter(|(file, _)| file.len >= least).collect();
        let alike = places(base.files()).filter(|(old, _)| large.iter().any(|(new, _)| new.len == old.len));
        let inherited = alike.map(|(_, place)| hash(base, place)).collect::<io::Result<BTreeSet<_>>>()?;
        let hashed = large.into_iter().map(|(file, place)| {
            let hash = hash(model, place)?;
            Ok(Self { path: file.path.clone(), is_inherited: inherited.contains(&hash), hash })
        });
        hashed.collect()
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

    /// The releases that are in the list or were withdrawn by name, and that the ledger has lost to a rotation.
    pub fn withdrawn<'l>(&self, ledger: &'l Ledger) -> Withdrawn<'l> {
        let (trust, track, listed) = (ledger.trust(), ledger.track(), || Listed::among(&self.lines, ledger));
        let unseen = listed().filter_map(|line| {
            let Listed::Published(epoch, version, index) = line else { return None };
            let is_lost =
                epoch < trust.epoch() && ledger.release(version).is_none() && !trust.has_kept(track, version);
            let is_its_rollback =
                |it| matches!(it, Listed::RolledBack(since, of) if of == version && since >= epoch);
            (is_lost && (!trust.has_withdrawn(track, version) || listed().any(is_its_rollback)))
                .then_some((version, from_hex(&index)?))
        });
        Withdrawn { ledger, unseen: unseen.collect() }
    }

    /// The files that a release on this base answers for, each with a sentence if a rolled-back release brought it in and
    /// no live one did. A file that the base has counts only with such a sentence.
    pub fn introduced<'f>(
        &self,
        ledger: &Ledger,
        base: &Release,
        files: &'f [LargeFile],
    ) -> Vec<(&'f LargeFile, Option<String>)> {
        let withdrawn = self.withdrawn(ledger);
        let lineage = Vec::from_iter(successors(Some(base), |it| ledger.base_of(it)));
        // A rotation takes a withdrawn release out of the ledger, so the lineage may end early.
        let oldest = lineage.last().filter(|it| !it.is_factory());
        let may_be_ancestor = |version| {
            lineage.iter().any(|it| it.version == version) || oldest.is_some_and(|it| version < it.version)
        };
        let concern = |file: &LargeFile| {
            let models = self.lines.iter().filter_map(|it| from_hex(it.strip_suffix(&file.hash)?.trim_end()));
            let models = BTreeSet::from_iter(models);
            let fates = models.iter().filter_map(|&index| withdrawn.fate_of(index));
            let (version, fate) = fates.filter(|it| !file.is_inherited || may_be_ancestor(it.0)).max()?;
            let (path, base) = (shown(&file.path), base.version);
            let is_live = ledger.live().any(|release| models.contains(&release.model.index));
            (!is_live).then(|| match file.is_inherited {
                true => format!("Version {base} inherited {path} from version {version}, which was {fate}."),
                false => format!("{path} is a file that only version {version} had, which was {fate}."),
            })
        };
        let judged = files.iter().map(|file| (file, concern(file)));
        judged.filter(|(file, concern)| !file.is_inherited || concern.is_some()).collect()
    }

    pub fn note_files<'f>(&self, manifest: &Manifest, files: impl Iterator<Item = &'f LargeFile>) {
        self.note(files.map(|file| format!("{} {}", manifest.model.index, file.hash)).collect());
    }

    /// Both copies also get the releases whose numbers were skipped, since `rotate` reads only the one beside the key.
    pub fn note_release(&self, ledger: &Ledger, manifest: &Manifest) {
        let skipped = BTreeSet::from_iter(self.withdrawn(ledger).unseen_numbers());
        let skipped = Listed::among(&self.lines, ledger)
            .filter(|it| matches!(it, Listed::Published(_, version, _) if skipped.contains(version)));
        self.note(skipped.chain([Listed::of(manifest)]).map(|it| it.line(ledger)).collect());
    }

    fn note(&self, lines: Lines) {
        // If the token has been revoked, the upload is refused for that.
        let _ = self.merge(lines, "If this version is rolled back, `publish` may not know its files");
    }
}

/// The withdrawn releases of one track.
pub struct Withdrawn<'a> {
    ledger: &'a Ledger,
    /// The model of each that the rotation's maker never saw, or never saw rolled back.
    unseen: BTreeSet<(Version, Hash)>,
}

impl Withdrawn<'_> {
    pub fn unseen_numbers(&self) -> impl Iterator<Item = Version> {
        self.unseen.iter().map(|&(version, _)| version)
    }

    /// The number that was `asked` for, unless it is withdrawn, or else the next that has never been used.
    pub fn number(&self, asked: Option<u32>) -> Result<Version, LedgerError> {
        let has = |version: &Version| {
            self.unseen.iter().any(|(it, _)| it == version)
                || self.ledger.trust().has_withdrawn(self.ledger.track(), *version)
        };
        let mut later = (self.ledger.releases()[0].version.0..=u32::MAX).skip(1).map(Version);
        let version = asked.map(Version).or_else(|| later.find(|it| !has(it))).unwrap_or(Version(u32::MAX));
        if has(&version) { Err(LedgerError::Withdrawn(version)) } else { Ok(version) }
    }

    /// A version that had the model with this index and was taken off the boats, and how, in words.
    pub fn fate_of(&self, index: Hash) -> Option<(Version, &'static str)> {
        let Self { ledger, unseen } = self;
        let rolled_back =
            ledger.releases().into_iter().find(|it| it.model.index == index && ledger.is_rolled_back(it));
        let unseen = unseen.iter().find_map(|&(version, model)| (model == index).then_some(version));
        let withdrawn = ledger.trust().recalled_as(ledger.track(), index).or(unseen);
        rolled_back.map(|it| (it.version, "rolled back")).or(withdrawn.map(|it| (it, "withdrawn")))
    }
}

fn from_hex(text: &str) -> Option<Hash> {
    blake3::Hash::from_hex(text).ok().map(|hash| Hash(hash.into()))
}

fn hash(model: &dyn ModelSource, place: Range<u64>) -> io::Result<String> {
    let mut hasher = blake3::Hasher::new();
    for start in place.clone().step_by(BLOCK_SIZE) {
        hasher.update(&model.read(start..place.end.min(start + BLOCK_SIZE as u64))?);
    }
    Ok(hasher.finalize().to_string())
}
