//! `[radio.other_traffic]`: vessel control and telemetry, which the stations are not told about.

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::{
    radio::MAX_DATAGRAM,
    units::{Share, Size},
};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OtherTrafficSettings {
    /// Of the air where it is busiest, with its retries and acknowledgements, when nothing else is sent. For
    /// [`Pattern::Even`] it is the mean of all places.
    pub share: Share,
    /// Of each frame, without the IP and UDP headers.
    pub size: Size,
    pub pattern: Pattern,
    /// How many times a frame is sent before its radio gives up.
    pub tries: u8,
    pub gate: Gate,
}

/// Who sends to whom, and how often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pattern {
    /// Every boat sends to one neighbour, at the same rate.
    Local,
    /// As `Local`, at rates that differ so that every place has about the same share.
    Even,
    /// Messages go to and from the nearest shore, hop by hop, at the same rate for every boat.
    Relayed,
}

/// Which hosts hold other traffic until their station rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Gate {
    None,
    EveryHop,
    /// The radios forward by themselves, so a message meets only its first host's gate.
    Source,
}

impl OtherTrafficSettings {
    pub fn is_on(&self) -> bool {
        self.share.0 > 0.0
    }

    pub fn is_gated(&self) -> bool {
        self.is_on() && self.gate != Gate::None
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!(self.share.0 < 1.0, "share must be under 1");
        ensure!((1..=MAX_DATAGRAM as u64).contains(&self.size.0), "size must be from 1B to {MAX_DATAGRAM}B");
        ensure!(self.tries > 0, "tries must be 1 or more");
        Ok(())
    }
}

impl Default for OtherTrafficSettings {
    fn default() -> Self {
        Self { share: Share(0.0), size: Size(200), pattern: Pattern::Local, tries: 7, gate: Gate::None }
    }
}
