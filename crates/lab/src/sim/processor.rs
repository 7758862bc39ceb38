//! What decoding and encoding cost a boat in virtual time.

use std::{collections::BTreeSet, time::Duration};

use driftnet_store::{ChunkRef, Job};

use crate::{scenario::FleetSettings, units::Micros};

const MEGABYTE: u64 = 1_000_000;

/// How long a boat takes to decode a megabyte, and to encode one.
#[derive(Clone, Copy)]
pub(super) struct Processor {
    decode: Micros,
    encode: Micros,
}

impl Processor {
    pub fn new(fleet: &FleetSettings) -> Self {
        Self { decode: fleet.decode.0, encode: fleet.encode.0 }
    }

    /// The real code works through the whole chunk, however few symbols it is asked for, so the whole chunk is charged.
    pub fn time(self, job: &Job) -> Duration {
        let (ChunkRef { release, part, number }, per_megabyte) = match job {
            Job::Encode(chunk, ..) => (chunk, self.encode),
            // Taking other chunks out of XOR-coded symbols is one encoding for each set of them.
            Job::Assemble(chunk, symbols) => {
                let sets = symbols.iter().map(|symbol| symbol.xor).filter(|xor| !xor.is_empty());
                (chunk, self.decode + self.encode * BTreeSet::from_iter(sets).len() as u64)
            }
            _ => return Duration::ZERO,
        };
        let bytes = release.layout(*part).code(*number).chunk_len() as u64;
        Duration::from_micros(per_megabyte.saturating_mul(bytes) / MEGABYTE)
    }
}
