//! The part of a report that says why a boat is stuck. It is for people, and no verdict reads it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Hook, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// The daemon's own version: major, minor and patch.
    pub daemon: [u8; 3],
    /// How many runs of the daemon in a row, just before this one, were short.
    pub short_runs: u8,
    /// The config has no `activate`, so nothing confirms that the detector has loaded what `current` points at.
    pub no_activate: bool,
    /// The config has no `health`, so the boat has no metrics.
    pub no_health: bool,
    pub disk: Option<DiskTrouble>,
    /// The detector's last, unless it has done better since. A metric that `health` leaves out, or prints unreadably,
    /// is such a failure with an exit status of 0.
    pub failure: Option<HookFailure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskTrouble {
    Full,
    ReadOnly,
    /// The disk gives other errors.
    Failing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HookFailure {
    pub hook: Hook,
    pub version: Version,
    /// As a shell gives it: 128 and its number for a signal. `None` if the command hung, or could not be run.
    pub exit_status: Option<u8>,
    /// The last that it printed, or else why it has no exit status.
    pub line: Line,
}

/// Text from a boat, which may be captured. It is short, and printable ASCII, so it cannot steer a terminal or begin
/// a line of a log. Any other is refused when it is read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Line(String);

impl Line {
    const LONGEST: usize = 80;

    /// Stands for the start of a line that was cut.
    const CUT: &str = "...";

    /// Keeps the end of `text`, with `?` for what is not allowed.
    pub fn new(text: &str) -> Self {
        let mut line = Self(text.chars().map(|c| if is_printable(c) { c } else { '?' }).collect());
        line.keep_end(Self::LONGEST);
        line
    }

    /// Cuts the line to at most this many bytes. The start goes, because an error message ends with its cause.
    fn keep_end(&mut self, most: usize) {
        if self.0.len() > most {
            let end = most.checked_sub(Self::CUT.len()).map(|kept| &self.0[self.0.len() - kept..]);
            self.0 = end.map(|end| [Self::CUT, end].concat()).unwrap_or_default();
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Line {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_allowed = text.len() <= Self::LONGEST && text.chars().all(is_printable);
        is_allowed.then_some(Self(text)).ok_or("a line is short, and printable ASCII")
    }
}

fn is_printable(c: char) -> bool {
    matches!(c, ' '..='~')
}

/// The boat's own words are quoted and escaped, so that they cannot pass for shore's.
impl fmt::Display for HookFailure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let hook = match self.hook {
            Hook::Check => "check",
            Hook::Activate => "activate",
            Hook::ActivateFolder => "activate_folder",
            Hook::Health => "health",
            Hook::Stop => "stop",
            Hook::MaySwitch => "may_switch",
        };
        write!(f, "`{hook}` of version {} ", self.version)?;
        match self.exit_status {
            None => write!(f, "failed")?,
            Some(status) => write!(f, "exited with status {status}")?,
        }
        if self.line.as_str().is_empty() { Ok(()) } else { write!(f, ": {:?}", self.line.as_str()) }
    }
}

impl Diagnosis {
    /// Takes this many bytes off its line, or all that there are.
    pub fn shorten(&mut self, bytes: usize) {
        if let Some(HookFailure { line, .. }) = &mut self.failure {
            line.keep_end(line.0.len().saturating_sub(bytes));
        }
    }

    pub fn without_line(mut self) -> Self {
        self.shorten(Line::LONGEST);
        self
    }
}
