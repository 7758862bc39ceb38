//! Reads the counts of other traffic from the file that `radio.counters` names. It has a thread of its own, since the
//! file's disk may hang.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use driftnet_node::InterfaceCounters;

use crate::station::{spawn_thread, timers};

const LONGEST_FILE: u64 = 256;

pub(super) fn follow(file: PathBuf, tell: impl Fn(InterfaceCounters) + Send + 'static) -> io::Result<()> {
    let mut has_warned = false;
    spawn_thread("counters", move || {
        loop {
            thread::sleep(timers::COUNTERS_INTERVAL);
            let read = read(&file).map(&tell);
            if let Some(error) = read.as_ref().err().filter(|_| !has_warned) {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot read {}; trying again each second",
                    file.display()
                );
            }
            has_warned = read.is_err();
        }
    })
}

fn read(file: &Path) -> Result<InterfaceCounters> {
    parse(&io::read_to_string(File::open(file)?.take(LONGEST_FILE))?)
}

fn parse(text: &str) -> Result<InterfaceCounters> {
    let numbers: Option<Vec<u64>> = text.split_whitespace().map(|word| word.parse().ok()).collect();
    let [frames_sent, bytes_sent, frames_received, bytes_received] = numbers
        .and_then(|numbers| numbers.try_into().ok())
        .context("it must hold four totals: frames sent, bytes sent, frames received and bytes received")?;
    Ok(InterfaceCounters { frames_sent, bytes_sent, frames_received, bytes_received, frames_forwarded: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_four_whole_numbers_are_taken() {
        let counters = InterfaceCounters {
            frames_sent: 1,
            bytes_sent: 2,
            frames_received: 3,
            bytes_received: 4,
            frames_forwarded: None,
        };
        assert_eq!(parse(" 1 2\n3 4\n").unwrap(), counters);
        assert!(["", "1 2 3", "1 2 3 4 5", "1 2 3 -4"].iter().all(|text| parse(text).is_err()));
    }
}
