//! The place of a fitted model. It appears there whole, or not at all.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use driftnet_host::files::{self, DraftFolder};

pub struct Output {
    path: PathBuf,
    draft: DraftFolder,
    /// The file's name in the draft, if the model is one file.
    only_file: Option<PathBuf>,
    /// This comes after the draft, so that it is dropped after it.
    _parents: NewFolders,
}

/// The folders that had to be made on the way to the output, innermost first. Those that end up empty are removed.
struct NewFolders(Vec<PathBuf>);

impl Drop for NewFolders {
    fn drop(&mut self) {
        self.0.iter().for_each(|folder| _ = std::fs::remove_dir(folder));
    }
}

impl Output {
    /// A file goes into `out` under its own name if that is a folder, as with `cp`.
    pub fn new(model: &Path, base: Option<&Path>, out: &Path) -> Result<Self> {
        let only_file = model.file_name().filter(|_| model.is_file()).map(PathBuf::from);
        let is_folder =
            out.is_dir() || out.as_os_str().as_encoded_bytes().ends_with(b"/") || out.extension().is_none();
        let path =
            only_file.as_ref().filter(|_| is_folder).map_or_else(|| out.to_owned(), |name| out.join(name));
        ensure!(
            only_file.is_none() || path.extension() == model.extension(),
            "the fitted model has the format of {}, so give --out the same ending",
            model.display()
        );
        let absolute = path::absolute(&path).context("--out names no place")?;
        let folder =
            absolute.ancestors().skip(1).find_map(|folder| folder.canonicalize().ok()).unwrap_or_default();
        for input in [model].into_iter().chain(base) {
            let is_inside = input.canonicalize().is_ok_and(|input| folder.starts_with(input));
            ensure!(!is_inside, "--out must lie outside {}", input.display());
        }
        let missing = absolute.ancestors().skip(1).take_while(|folder| !folder.exists());
        let _parents = NewFolders(missing.map(Path::to_owned).collect());
        Ok(Self { draft: DraftFolder::new(&path)?, path, only_file, _parents })
    }

    pub fn draft(&self) -> &Path {
        self.draft.path()
    }

    pub fn finish(self) -> Result<String> {
        match self.only_file {
            Some(name) => {
                files::finish_draft(&self.draft.path().join(name), &self.path).map_err(files::in_last_step)?
            }
            None => self.draft.finish()?,
        }
        Ok(self.path.display().to_string())
    }
}
