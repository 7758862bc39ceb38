//! A last look at a release before it is signed: what it ships, and what about it may be a slip.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, IsTerminal, Write},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use driftnet_control::status::words::{list, shown};
use driftnet_host::warn;
use driftnet_node::Ledger;
use driftnet_release::{BLOCK_SIZE, MemoryModel, Model, ModelFile, ModelSource, Version, places};
use serde::Serialize;

use super::introduced::Withdrawn;
use crate::secrets::is_compressed;

/// Versions only rise, so a mistyped one cannot be taken back.
const LONGEST_STEP: u32 = 100;
/// The text lists this many files, and each new one from outside the folder. `--json` lists them all.
const FILES_SHOWN: usize = 20;
/// This many bytes tell how a file is compressed.
const HEAD: u64 = 8;
/// A smaller delta arrives too soon to be worth any advice.
const LARGE_DELTA: u64 = 1_000_000;

/// Each file of the model and of its base, the changed ones first.
#[derive(Clone, Default, Serialize)]
pub struct Listing(Vec<Line>);

#[derive(Clone, Serialize)]
struct Line {
    path: String,
    bytes: u64,
    change: Change,
    /// Where it really lies, if that is outside the model's folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    from: Option<String>,
    #[serde(skip)]
    is_compressed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Missing,
    New,
    Changed,
    Same,
}

impl Listing {
    pub fn new(
        base: &impl ModelSource,
        model: &impl ModelSource,
        origin_of: impl Fn(&str) -> Option<PathBuf>,
    ) -> io::Result<Self> {
        let line = |file: &ModelFile, change| Line {
            path: file.path.clone(),
            bytes: file.len,
            change,
            from: origin_of(&file.path).map(|it| it.to_string_lossy().into()),
            is_compressed: false,
        };
        let mut earlier: BTreeMap<_, _> = places(base.files()).map(|place| (&place.0.path, place)).collect();
        let mut lines = Vec::new();
        for (file, range) in places(model.files()) {
            let head = model.read(range.start..range.end.min(range.start + HEAD))?;
            let change = match earlier.remove(&file.path) {
                None => Change::New,
                Some((old, was)) if old == file && are_equal(base, was.start, model, range)? => Change::Same,
                Some(_) => Change::Changed,
            };
            lines.push(Line { is_compressed: is_compressed(&head), ..line(file, change) });
        }
        let is_blank = base.files() == MemoryModel::blank().files;
        earlier.retain(|path, _| !is_blank && *path != driftnet_host::own_tracks::PLACEHOLDER);
        lines.extend(earlier.into_values().map(|(file, _)| line(file, Change::Missing)));
        lines.sort_by_key(|line| (line.change, line.from.is_none()));
        Ok(Self(lines))
    }

    /// What to say if compressed files that have changed may be most of a large delta.
    pub fn advice_to_unpack(&self, delta_len: u64) -> Option<String> {
        let packed = || self.0.iter().filter(|line| line.is_compressed && line.change != Change::Same);
        let bytes: u64 = packed().map(|line| line.bytes).sum();
        (delta_len >= LARGE_DELTA && bytes > delta_len / 2).then(|| {
            format!(
                "A compressed file is sent nearly whole, however little has changed inside it: {}. Unpack it, and \
                 publish the files that it holds.",
                list(packed().map(|line| shown(&line.path)))
            )
        })
    }

    /// A folder that holds only clutter arrives empty, and is no change.
    pub fn has_no_change(&self) -> bool {
        self.0.iter().all(|line| line.change == Change::Same || line.path.ends_with('/'))
    }
}

fn are_equal(
    base: &impl ModelSource,
    from: u64,
    model: &impl ModelSource,
    range: Range<u64>,
) -> io::Result<bool> {
    for start in range.clone().step_by(BLOCK_SIZE) {
        let (len, old) = ((range.end - start).min(BLOCK_SIZE as u64), from + start - range.start);
        if model.read(start..start + len)? != base.read(old..old + len)? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl fmt::Display for Listing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_shown = |(place, line): &(usize, &Line)| {
            *place < FILES_SHOWN || line.change == Change::New && line.from.is_some()
        };
        let lines = Vec::from_iter(self.0.iter().enumerate().filter(is_shown));
        for (_, Line { path, bytes, change, from, .. }) in &lines {
            let change = match change {
                Change::Missing => "missing",
                Change::New => "new",
                Change::Changed => "changed",
                Change::Same => "same",
            };
            let from = from.as_ref().map(|from| format!(", from {}", shown(from))).unwrap_or_default();
            writeln!(f, "  {change:7}  {:>9}  {}{from}", ByteSize(*bytes).display().si(), shown(path))?;
        }
        match self.0.len() - lines.len() {
            0 => Ok(()),
            more => writeln!(f, "  and {more} more files"),
        }
    }
}

/// A sentence for each thing that the publisher may not have meant.
pub fn concerns(
    ledger: &Ledger,
    withdrawn: &Withdrawn,
    version: Version,
    model: Model,
    listing: &Listing,
) -> Vec<String> {
    let recalled = withdrawn.fate_of(model.index);
    let recalled = recalled
        .map(|(version, fate)| format!("These are the very bytes of version {version}, which was {fate}."));
    let missing =
        listing.0.iter().filter(|line| line.change == Change::Missing).map(|line| shown(&line.path));
    // A release of Driftnet's own program or config has had its files checked by name already.
    let is_model = driftnet_host::own_tracks::kind_of(ledger.track()).is_none();
    let missing = missing.clone().next().filter(|_| is_model).map(|_| {
        format!("Files of the base version are missing, and boats will not have them: {}.", list(missing))
    });
    let newest = ledger.releases()[0].version;
    let jump = (version.0.saturating_sub(newest.0) > LONGEST_STEP).then(|| {
        format!(
            "Version {version} is far ahead of version {newest}, and no lower number can be used after it."
        )
    });
    [recalled, missing, jump].into_iter().flatten().collect()
}

/// Warns of each concern. If there is one and `must_ask`, a person must agree to go on.
pub fn raise(concerns: impl IntoIterator<Item = String>, must_ask: bool) -> Result<()> {
    let count = concerns.into_iter().map(|concern| warn(format_args!("Warning: {concern}"))).count();
    if count > 0 && must_ask { confirm() } else { Ok(()) }
}

/// Only a person can answer. A pipeline is refused.
fn confirm() -> Result<()> {
    if !io::stdin().is_terminal() {
        bail!("nothing was signed, because of the warning above; if it is intended, add --yes");
    }
    write!(io::stderr(), "Sign it all the same? [y/N] ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()), "nothing was signed");
    Ok(())
}
