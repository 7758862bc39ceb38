//! Which files of a folder make the model: all but [clutter](super::clutter), and as the publisher says.

use std::{
    collections::BTreeMap,
    path::{self, Component, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftnet_control::status::words::shown;
use driftnet_host::warn;
use driftnet_release::{Model, ModelSource};
use driftnet_store::ModelFiles;

use super::{clutter::Clutter, open_model};

#[derive(Args, Clone, Default)]
pub struct Parts {
    /// Send this file or folder of the model, though it would be left out as clutter. May be repeated
    #[arg(long, value_name = "PATH")]
    include: Vec<PathBuf>,
    /// Leave out this file or folder of the model. May be repeated
    #[arg(long, value_name = "PATH")]
    exclude: Vec<PathBuf>,
}

/// By its path in the model, each thing that was passed over, and why if the publisher did not ask for that.
pub type LeftOut = BTreeMap<String, Option<Clutter>>;

impl Parts {
    pub fn open(&self, model: &Path) -> Result<(ModelFiles, LeftOut)> {
        let (files, left_out) = self.open_with(model, |_| false)?;
        for (named, path) in self.include.iter().zip(within(model, &self.include)) {
            let is_there = files.files().iter().any(|file| Path::new(&file.path).starts_with(&path));
            ensure!(is_there, "--include names {}, which is not in {}", named.display(), model.display());
        }
        // A pipeline may exclude what only some of its models have, but a slip of the keys must be seen.
        for path in
            within(model, &self.exclude).iter().filter(|it| model.join(it).symlink_metadata().is_err())
        {
            warn(format_args!(
                "Warning: --exclude names {}, which is not in {}.",
                path.display(),
                model.display()
            ));
        }
        Ok((files, left_out))
    }

    /// The user's own copy of a released model. Clutter is passed over, unless the release has it too.
    pub fn open_copy(&self, path: &Path, released: Model) -> Result<ModelFiles> {
        for parts in [self, &Self::default()] {
            for is_kept in [|_: &Clutter| false, Clutter::is_doubtful] {
                let files = parts.open_with(path, is_kept)?.0.expecting(released);
                if files.resembles(released) {
                    return Ok(files);
                }
            }
        }
        Ok(open_model(path)?.expecting(released))
    }

    /// As [`Self::open`], but what is to be included need not be there.
    pub fn files(&self, model: &Path) -> Result<ModelFiles> {
        Ok(self.open_with(model, |_| false)?.0)
    }

    fn open_with(&self, model: &Path, is_kept: fn(&Clutter) -> bool) -> Result<(ModelFiles, LeftOut)> {
        let cannot_read = || format!("cannot read {}", model.display());
        let folder =
            model.canonicalize().with_context(cannot_read).context("name the model's file or folder")?;
        let (include, exclude) = (within(model, &self.include), within(model, &self.exclude));
        let mut left_out = LeftOut::new();
        // The folders that are entered only on the way to something that is included.
        let mut passed: Vec<PathBuf> = Vec::new();
        let keep = |name: &str| {
            let path = Path::new(name);
            let is_excluded = exclude.iter().any(|it| it == path);
            if !is_excluded && include.iter().any(|it| it == path) {
                return true;
            }
            let clutter = Clutter::named(name.rsplit('/').next().unwrap_or(name))
                .or_else(|| Clutter::behind_link(&folder, &folder.join(path)))
                .or_else(|| passed.iter().any(|it| path.parent() == Some(it)).then_some(Clutter::Litter))
                .filter(|clutter| !is_kept(clutter));
            if !is_excluded && include.iter().any(|it| it.starts_with(path)) {
                passed.extend(clutter.map(|_| path.to_owned()));
                return true;
            }
            let is_left_out = is_excluded || clutter.is_some();
            left_out.extend(is_left_out.then(|| (name.to_owned(), clutter.filter(|_| !is_excluded))));
            !is_left_out
        };
        let files = ModelFiles::open_only(model, keep).with_context(cannot_read)?;
        Ok((files, left_out))
    }
}

/// A path may count from the model's folder, or be the one that a shell completes, which leads through that folder.
fn within(model: &Path, paths: &[PathBuf]) -> Vec<PathBuf> {
    let inside = |named: &PathBuf| {
        let through =
            || Some(path::absolute(named).ok()?.strip_prefix(path::absolute(model).ok()?).ok()?.to_owned());
        let is_from_the_folder = named.is_relative() && model.join(named).symlink_metadata().is_ok();
        let path = through().filter(|_| !is_from_the_folder).unwrap_or_else(|| named.clone());
        path.components().filter(|part| *part != Component::CurDir).collect()
    };
    paths.iter().map(inside).collect()
}

/// A question for each thing that was left out and may be part of the model.
pub fn questions(left_out: &LeftOut) -> impl Iterator<Item = String> {
    left_out.iter().filter_map(|(path, clutter)| {
        let why = match clutter.as_ref()? {
            Clutter::Settings => "may hold passwords".to_owned(),
            Clutter::Link(place) => format!("is a link to {}", shown(&place.to_string_lossy())),
            Clutter::Litter | Clutter::Private => return None,
        };
        let path = shown(path);
        Some(format!("{path} {why}, so it is left out. Name it with --include if the boats need it, or else with --exclude."))
    })
}
