//! What `publish` can see to be wrong with a release of Driftnet's own program or config.
//!
//! What no boat could use is an error. What only some boats could use is a concern, which `--yes` overrides.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use driftnet_control::status::words::{list, shown};
use driftnet_host::{overlay::Overlay, own_tracks::program_for};
use driftnet_launcher::Kind;
use driftnet_release::{ModelFile, ModelSource, places};

/// Each processor, with its number in an ELF header.
const PROCESSORS: [(&str, u64); 2] = [("x86_64", 62), ("aarch64", 183)];
/// How the header of a 64-bit, little-endian ELF file begins, and its length.
const ELF_MAGIC: &[u8] = b"\x7fELF\x02\x01";
const ELF_HEADER: u64 = 64;
const LARGEST_CONFIG: u64 = 1 << 20;

pub fn concerns(kind: Kind, release: &impl ModelSource) -> Result<Vec<String>> {
    match kind {
        Kind::Program => about_programs(release),
        Kind::Config => about_config(release),
    }
}

fn about_config(release: &impl ModelSource) -> Result<Vec<String>> {
    let [file] = release.files() else { bail!("a release of the config is one file; name that file") };
    let name = shown(&file.path);
    ensure!(file.len <= LARGEST_CONFIG, "{name} is over 1 MiB, which is too large for a config");
    let bytes = release.read(0..file.len)?;
    let text = str::from_utf8(&bytes).with_context(|| format!("{name} is not UTF-8 text"))?;
    let overlay = Overlay::parse(text).with_context(|| format!("correct {name}"))?;
    Ok(Vec::from_iter(overlay.doubt().map(|doubt| format!("Boats may refuse {name}: {doubt:#}."))))
}

fn about_programs(release: &impl ModelSource) -> Result<Vec<String>> {
    let names = PROCESSORS.map(|(processor, _)| program_for(processor));
    ensure!(
        release.files().iter().any(|file| names.contains(&file.path)),
        "a release of the program is a folder with these files: {}",
        list(&names)
    );
    let mut concerns = Vec::new();
    for (name, (processor, machine)) in names.iter().zip(PROCESSORS) {
        let defect = match places(release.files()).find(|(file, _)| file.path == *name) {
            Some((file, place)) => {
                defect(file, &release.read(place.start..place.end.min(place.start + ELF_HEADER))?, machine)
            }
            None => Some("is missing"),
        };
        concerns.extend(defect.map(|defect| format!("{name} {defect}, so {processor} boats cannot run it.")));
    }
    Ok(concerns)
}

fn defect(file: &ModelFile, header: &[u8], machine: u64) -> Option<&'static str> {
    if !header.starts_with(ELF_MAGIC) || file.len < ELF_HEADER {
        return Some("is not a 64-bit Linux program");
    }
    let field = |at: Range<usize>| header[at].iter().rfold(0, |number, &byte| number << 8 | u64::from(byte));
    // The table of sections is the last thing in the file: its offset, then the size and the count of its entries.
    let end = field(0x28..0x30).saturating_add(field(0x3a..0x3c) * field(0x3c..0x3e));
    match () {
        () if field(0x12..0x14) != machine => Some("is built for another processor"),
        () if end > file.len => Some("is cut short"),
        () if !file.executable => Some("is not executable (see `chmod +x`)"),
        () => None,
    }
}
