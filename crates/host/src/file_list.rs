//! The list of the releases so far, and of the large files that each brought in. `publish` makes and reads its lines.
//!
//! Shore keeps one copy, for a pipeline whose folder is new each time. Another lies beside the release key, for a
//! computer that signs with no station. Lines are only ever added, so the copies are merged by union. Shore's log
//! also has the lines of recent releases, for the other shores and for a shore that loses its data folder.

use std::{collections::BTreeSet, fs, io, path::Path};

use anyhow::{Context, Result};

use crate::files;

pub const NAME: &str = "published-files";

pub type Lines = BTreeSet<String>;

/// Adds `lines` to the file, and returns all that it then has. With nothing to add, nothing is written.
pub fn merge(path: &Path, mut lines: Lines) -> Result<Lines> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let known: Lines = text.lines().map(str::to_owned).collect();
    let has_news = !lines.is_subset(&known);
    lines.extend(known);
    if has_news {
        files::replace(path, lines.iter().flat_map(|line| [line, "\n"]).collect::<String>().as_bytes())?;
    }
    Ok(lines)
}
