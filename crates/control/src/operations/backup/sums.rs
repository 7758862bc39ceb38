//! The list of a backup's files, each with its hash. It shows what has been lost or has rotted since, which the files
//! that are left could not.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use driftnet_host::{files, warn};

const FILE: &str = "sums.json";

type Sums = BTreeMap<String, String>;

pub fn write(backup: &Path) -> Result<()> {
    files::create(&backup.join(FILE), &serde_json::to_vec_pretty(&of(backup)?)?, files::PUBLIC)
}

/// Fails unless `copy` has all that `backup` had when it was made.
pub fn check(backup: &Path, copy: &Path) -> Result<()> {
    let path = backup.join(FILE);
    let listed = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            warn(format_args!("Warning: this backup has no {FILE}, so what it has lost may go unnoticed."));
            return Ok(());
        }
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let advice = || format!("to take the backup as it is, remove {}", path.display());
    // The parser's error is left out, since it may quote whatever file a link has put in this one's place.
    let listed: Sums =
        serde_json::from_slice(&listed).ok().with_context(|| format!("its list is damaged; {}", advice()))?;
    let found = of(copy)?;
    for (name, sum) in &listed {
        let fault = if found.contains_key(name) { "has changed" } else { "is missing" };
        ensure!(found.get(name) == Some(sum), "{name} {fault} since the backup was made; {}", advice());
    }
    Ok(())
}

fn of(root: &Path) -> io::Result<Sums> {
    let (mut sums, mut unseen) = (Sums::new(), vec![root.to_owned()]);
    while let Some(folder) = unseen.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let (path, kind) = (entry.path(), entry.file_type()?);
            if kind.is_dir() {
                unseen.push(path);
            } else if kind.is_file() {
                let sum = blake3::Hasher::new().update_reader(File::open(&path)?)?.finalize();
                let name = path.strip_prefix(root).expect("it was found there").to_string_lossy();
                sums.insert(name.into(), sum.to_string());
            }
        }
    }
    Ok(sums)
}
