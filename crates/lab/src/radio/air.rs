//! The radio's count of the bytes that it carried.

use serde::{Deserialize, Serialize};

use super::HEADERS;
use crate::{scenario::Station, units::Micros};

/// Datagrams shorter than this count as control.
const CONTROL_BELOW: usize = 1200;
/// Links that carried less than this share of a copy are left out of the mean.
const IN_USE: f64 = 0.01;

/// The `air` of a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AirUse {
    pub copies_per_link: f64,
    pub busiest_link: f64,
    pub copies_sent_per_boat: f64,
    pub control_share: f64,
    /// The most of any station's radio that the fleet held, in any ten seconds. Only if `radio.share` is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub busiest_share: Option<f64>,
}

pub(super) struct AirMeter {
    pub counting: bool,
    /// The bytes that each station has sent since the run began, whether or not they were counted.
    pub sent_by: Vec<u64>,
    /// Stations whose frames and links are not counted.
    pub left_out: Vec<bool>,
    pub shadows: Vec<Shadow>,
    counted: u64,
    control: u64,
}

/// How often a full frame would meet one of a captured boat's, if its sender could not hear that boat.
#[derive(Clone, Copy, Default)]
pub(super) struct Shadow {
    last_ended: Option<Micros>,
    /// The time that was watched, and the part of it in which such a frame could not have begun.
    watched: Micros,
    covered: Micros,
}

impl Shadow {
    /// Notes a frame that ends `now`, and that meets any which began within `reach` before that.
    pub fn note(&mut self, now: Micros, reach: Micros) {
        let gap = now - self.last_ended.replace(now).unwrap_or(now);
        self.watched += gap;
        self.covered += gap.min(reach);
    }

    pub fn share(self) -> f64 {
        self.covered as f64 / self.watched.max(1) as f64
    }
}

impl AirMeter {
    pub fn new(stations: usize) -> Self {
        Self {
            counting: false,
            sent_by: vec![0; stations],
            left_out: vec![false; stations],
            shadows: vec![Shadow::default(); stations],
            counted: 0,
            control: 0,
        }
    }

    /// Notes one frame, and returns the bytes to charge to each link that it was sent on.
    pub fn note(&mut self, from: Station, length: usize) -> u64 {
        let bytes = (length + HEADERS) as u64;
        self.sent_by[from] += bytes;
        let counted = if self.counting && !self.left_out[from] { bytes } else { 0 };
        self.counted += counted;
        if length < CONTROL_BELOW {
            self.control += counted;
        }
        counted
    }

    /// Reads the `meters` of some radios together. `links` has each link's bytes, and `copy` is the size of one copy.
    pub fn read(meters: &[&Self], links: impl Iterator<Item = u64>, copy: u64) -> AirUse {
        let counted: u64 = meters.iter().map(|it| it.counted).sum();
        let control: u64 = meters.iter().map(|it| it.control).sum();
        if copy == 0 || counted == 0 {
            return AirUse::default();
        }
        let copies = |bytes: u64| bytes as f64 / copy as f64;
        let in_use: Vec<u64> = links.filter(|&bytes| copies(bytes) >= IN_USE).collect();
        let boats = meters[0].left_out[1..].iter().filter(|&&left_out| !left_out).count().max(1);
        AirUse {
            copies_per_link: copies(in_use.iter().sum()) / in_use.len().max(1) as f64,
            busiest_link: copies(in_use.iter().copied().max().unwrap_or(0)),
            copies_sent_per_boat: copies(counted) / boats as f64,
            control_share: control as f64 / counted as f64,
            busiest_share: None,
        }
    }
}
