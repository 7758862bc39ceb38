//! A station's log file, which its daemon and its stand-in detector both append to, and the rig follows.
//!
//! Unlike a pipe, a file never blocks a daemon while the rig is busy, and `--data` keeps the evidence.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
};

use driftnet_release::TrackName;
use driftnet_shore::Event;
use serde::{Deserialize, Serialize};

use crate::{
    history::Happening,
    scenario::{Chart, Version},
    units::Micros,
    witness,
};

#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// The writer's own reading of the wall clock.
    pub time_us: Micros,
    #[serde(default, skip_serializing_if = "TrackName::is_default")]
    pub track: TrackName,
    #[serde(flatten)]
    pub said: Logged,
}

impl Entry {
    /// In one write, because others append to the same file.
    pub fn write(&self, mut log: impl Write) -> io::Result<()> {
        log.write_all((serde_json::to_string(self)? + "\n").as_bytes())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Logged {
    /// The daemon's sockets are listening.
    Started,
    /// The stand-in detector has read the whole model.
    Running { version: Version, hash: String },
    /// One of many hosts saw this itself, and keeps it here until the hub has it.
    Seen { what: Happening },
    /// The stand-in detector was told to run nothing.
    Stopped,
    #[serde(untagged)]
    Node(Event),
}

impl Logged {
    pub fn happening(self, chart: &Chart) -> Option<Happening> {
        match self {
            Self::Started => None,
            Self::Running { version, hash } => Some(Happening::Running { version, hash }),
            Self::Seen { what } => Some(what),
            Self::Stopped => Some(Happening::Stopped),
            Self::Node(event) => witness::happening(&event, chart),
        }
    }
}

pub struct Log {
    path: PathBuf,
    reader: BufReader<File>,
    /// A line whose end has not been written yet.
    line: Vec<u8>,
    /// The last line that was not for programs. If the daemon exits, this is likely to say why.
    last_message: String,
}

impl Log {
    /// A log that is there already is read from its start.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = folder.join("log.jsonl");
        fs::create_dir_all(folder)?;
        let mut file = File::options().create(true).append(true).open(&path)?;
        if file.metadata()?.len() > 0 {
            // A power loss may have torn its last line.
            writeln!(file)?;
        }
        Ok(Self {
            reader: BufReader::new(File::open(&path)?),
            path,
            line: Vec::new(),
            last_message: String::new(),
        })
    }

    pub fn writer(&self) -> io::Result<File> {
        File::options().append(true).open(&self.path)
    }

    pub fn last_message(&self) -> &str {
        &self.last_message
    }

    /// The next entry that the rig has a use for, among those written so far.
    pub fn next_entry(&mut self) -> io::Result<Option<Entry>> {
        while self.reader.read_until(b'\n', &mut self.line)? > 0 && self.line.ends_with(b"\n") {
            let line = std::mem::take(&mut self.line);
            if let Ok(entry) = serde_json::from_slice(&line) {
                return Ok(Some(entry));
            }
            let line = String::from_utf8_lossy(&line);
            if !line.contains(r#""event":"#) && !line.starts_with("note: ") {
                self.last_message = line.trim().to_owned();
            }
        }
        Ok(None)
    }
}
