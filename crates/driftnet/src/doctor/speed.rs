//! Checks that the disk is fast enough for a revert, which must read a whole model and load it within 30 seconds.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::Instant,
};

use bytesize::ByteSize;
use driftnet_host::config::Config;
use driftnet_node::{LOADED_BY, Ledger};
use driftnet_release::ModelSource;
use driftnet_store::ModelFiles;

use super::{Findings, Grade, timers};

const PROMISED_S: f64 = 30.0;
/// A load that has not ended by then is broken off, to leave `stop` its time.
const LOADED_BY_S: f64 = LOADED_BY.as_secs_f64();
/// Reading a model for longer than this would leave the detector no time to load it.
const MOST_READING_S: f64 = 22.0;
/// The most that is read to measure the disk.
const SAMPLE_BYTES: u64 = 128 << 20;
/// Direct reads get no read-ahead, so each is made about as large as that would be.
const READ_SIZE: usize = 4 << 20;
const ALIGNMENT: usize = 4096;

pub(super) fn examine(config: &Config, ledger: &Ledger, findings: &mut Findings) {
    let largest = ledger.live().map(|release| release.model.len).max().unwrap_or(0);
    let rate = bytes_per_second(&config.current());
    let (grade, detail) = match &rate {
        Ok(rate) => judge(*rate, largest),
        Err(error) => (Grade::Warning, format!("cannot measure the disk, so time a revert by hand: {error}")),
    };
    findings.add("revert", grade, detail);
    let (detector, left) =
        (&config.detector, rate.map_or(LOADED_BY_S, |rate| LOADED_BY_S - largest as f64 / rate));
    if grade == Grade::Ok && detector.activate.is_some() && detector.activate_limit.as_secs_f64() > left {
        let advice = "so that a model which loads too slowly for a revert is refused when it comes";
        findings.add(
            "limit",
            Grade::Warning,
            format!("lower `activate_limit` to {} s, {advice}", left.floor()),
        );
    }
}

fn judge(bytes_per_second: f64, model: u64) -> (Grade, String) {
    let reading = model as f64 / bytes_per_second;
    let measured = format!(
        "the disk reads {}/s, so verifying a fallback of {} takes {reading:.0} s",
        ByteSize(bytes_per_second as u64).display().si(),
        ByteSize(model).display().si()
    );
    if reading <= MOST_READING_S {
        let left = (LOADED_BY_S - reading).floor();
        return (Grade::Ok, format!("{measured}, which leaves {left:.0} s to load it"));
    }
    let needed = ByteSize((model as f64 / MOST_READING_S) as u64).display().si();
    (Grade::Warning, format!("{measured}; to revert within {PROMISED_S} s, fit a disk that reads {needed}/s"))
}

/// Reads the model past the page cache, where a fallback is unlikely to be when it is needed.
fn bytes_per_second(folder: &Path) -> io::Result<f64> {
    let mut files = ModelFiles::open(folder)?.files().to_vec();
    // An empty folder is an entry too, and cannot be opened for direct reading.
    files.retain(|file| file.len > 0);
    if files.is_empty() {
        return Err(io::Error::other("`current` has nothing to read"));
    }
    files.sort_by_key(|file| std::cmp::Reverse(file.len));
    let mut buffer = vec![0; READ_SIZE + ALIGNMENT];
    let aligned = buffer.as_ptr().align_offset(ALIGNMENT);
    let (began, mut read) = (Instant::now(), 0);
    for file in files {
        let opened = open_direct(&folder.join(file.path))?;
        for offset in (0..file.len).step_by(READ_SIZE) {
            read += opened.read_at(&mut buffer[aligned..][..READ_SIZE], offset)? as u64;
            if read >= SAMPLE_BYTES || began.elapsed() >= timers::DISK_SAMPLE_TIME {
                return Ok(read as f64 / began.elapsed().as_secs_f64());
            }
        }
    }
    Ok(read as f64 / began.elapsed().as_secs_f64())
}

fn open_direct(file: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_too_slow_for_its_model_is_a_warning() {
        assert!(judge(30e6, 600_000_000).0 == Grade::Ok);
        assert!(judge(25e6, 600_000_000).0 == Grade::Warning);
        assert!(judge(30e6, 700_000_000).0 == Grade::Warning);
    }

    #[test]
    fn an_empty_folder_in_the_model_does_not_stop_the_measuring() {
        let model = tempfile::tempdir().unwrap();
        std::fs::create_dir(model.path().join("assets")).unwrap();
        assert!(bytes_per_second(model.path()).unwrap_err().to_string().contains("nothing to read"));
        std::fs::write(model.path().join("weights"), [1; ALIGNMENT]).unwrap();
        assert!(bytes_per_second(model.path()).unwrap() > 0.0);
    }

    #[test]
    fn the_time_to_load_ends_when_the_daemon_would_break_in() {
        assert!(judge(100e6, 900_000_000).1.ends_with("takes 9 s, which leaves 17 s to load it"));
    }
}
