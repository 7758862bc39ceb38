//! The end of a boat's log, on its way to shore. It is compressed, and cut into signed pieces that travel as reports do.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BoatId, Hash, MAX_REPORT_SIZE, Roster, Secret, Trust, Verified, VerifyError, role,
    signed::{self, SIGNATURE_SIZE, Statement, kind},
};

/// The most bytes of its log that a boat sends.
pub const MAX_LOG_SIZE: usize = 8192;
/// A log that does not compress into this many pieces loses its older part.
const MOST_PIECES: usize = 12;
/// A piece's other fields take at most 20 bytes.
const PIECE_SIZE: usize = MAX_REPORT_SIZE - SIGNATURE_SIZE - 20;
const COMPRESSION_LEVEL: i32 = 9;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPiece {
    pub boat: BoatId,
    /// The number of the [`Instruction`](crate::Instruction) that this answers.
    pub answers: u32,
    /// Of the whole compressed log. A boat that is asked again sends a newer log, whose pieces must not be mixed with these.
    pub digest: [u8; 4],
    pub place: u8,
    pub count: u8,
    pub bytes: Bytes,
}

impl Statement for LogPiece {
    const KIND: u8 = kind::LOG_PIECE;
    type Signer = role::Boat;
}

impl LogPiece {
    /// The signed pieces of the end of `log`.
    pub fn cut(
        log: &[u8],
        boat: BoatId,
        answers: u32,
        key: &Secret<role::Boat>,
        trust: &Trust,
    ) -> Vec<Bytes> {
        let packed = pack(last_lines(log, MAX_LOG_SIZE));
        let digest = (Hash::of(&packed).short() as u32).to_le_bytes();
        let count = packed.len().div_ceil(PIECE_SIZE) as u8;
        let sign = |(bytes, place)| {
            let piece = Self { boat, answers, digest, place, count, bytes: Bytes::copy_from_slice(bytes) };
            signed::sign(&piece, key, trust.fleet())
        };
        packed.chunks(PIECE_SIZE).zip(0..).map(sign).collect()
    }

    /// Checks a piece against the key of the boat that it claims to come from.
    pub fn verify(bytes: &[u8], roster: &Roster, trust: &Trust) -> Result<Verified<Self>, VerifyError> {
        let Self { boat, place, count, .. } = signed::peek(bytes)?;
        if place >= count || usize::from(count) > MOST_PIECES || bytes.len() > MAX_REPORT_SIZE {
            return Err(VerifyError::Malformed);
        }
        let member = roster.member(trust, boat).ok_or(VerifyError::Invalid("no such boat is enrolled"))?;
        Ok(Verified(signed::verify(bytes, &member.key, trust.fleet())?.0))
    }

    /// The text of a log, from the bytes of all its pieces in order. It is safe to print, whatever the boat sent.
    pub fn unpack(packed: &[u8]) -> String {
        match zstd::bulk::decompress(packed, MAX_LOG_SIZE) {
            Ok(log) => printable(&String::from_utf8_lossy(&log)),
            Err(_) => "The boat signed a log that cannot be read.\n".into(),
        }
    }
}

fn pack(log: &[u8]) -> Vec<u8> {
    let packed = zstd::bulk::compress(log, COMPRESSION_LEVEL).expect("any bytes can be compressed");
    if packed.len() <= MOST_PIECES * PIECE_SIZE { packed } else { pack(last_lines(log, log.len() * 3 / 4)) }
}

/// At most the last `most` bytes, from the start of a line if that leaves any.
fn last_lines(log: &[u8], most: usize) -> &[u8] {
    let end = &log[log.len().saturating_sub(most)..];
    let line_end = end.trim_ascii_end().iter().position(|&byte| byte == b'\n').filter(|_| log.len() > most);
    &end[line_end.map_or(0, |at| at + 1)..]
}

/// Escapes every character that could steer a terminal or reorder text, and keeps line ends and tabs.
pub fn printable(text: &str) -> String {
    let escape = |it: char| match it {
        '\n' | '\t' | '\\' | '\'' | '"' => it.to_string(),
        _ => it.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}
