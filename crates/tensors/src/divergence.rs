//! Training that diverges fills tensors with NaN or infinities, though frozen layers stay sound.

use std::io;

use driftnet_release::{ModelSource, map_in_parallel};

use crate::{
    Parsed, Tensor,
    float::{Class, Float},
    kind::Floats,
};

const READ_SIZE: usize = 1 << 20;
/// A layer of weights is larger than this.
pub(crate) const MOST_BOUNDS: u64 = 64;

/// `tensors` are those of one file. What may be a constant counts only if that file has nothing sound.
pub(crate) fn ensure_numbers(model: &dyn ModelSource, tensors: &[Tensor]) -> Parsed<()> {
    let (mut all, mut diverged) = (0, Vec::new());
    for counted in censuses(model, tensors) {
        let (tensor, census) = counted?;
        all += 1;
        diverged.extend(census.has_diverged().then_some((&tensor.name, census)));
    }
    let count = diverged.len();
    diverged.iter().find(|(_, census)| count == all || !census.may_be_a_constant()).map_or(
        Ok(()),
        |(name, _)| {
            Err(format!(
                "{count} of its {all} tensors of floats, such as {name:?}, are all NaN or infinite, or mostly"
            )
            .into())
        },
    )
}

/// Each tensor of floats that is not empty, with its census.
pub(crate) fn censuses<'a>(
    model: &dyn ModelSource,
    tensors: impl IntoIterator<Item = &'a Tensor>,
) -> impl Iterator<Item = io::Result<(&'a Tensor, Census)>> {
    let floats =
        tensors.into_iter().filter(|it| !it.range.is_empty()).filter_map(|it| Some((it, it.kind.floats?)));
    map_in_parallel(floats, |(tensor, floats)| Ok((tensor, Census::of(model, tensor, floats)?)))
}

/// How many of a tensor's floats are of each class.
#[derive(Default)]
pub(crate) struct Census {
    pub numbers: u64,
    pub nans: u64,
    /// The positive infinities, and the negative ones.
    pub infinities: [u64; 2],
}

impl Census {
    fn of(model: &dyn ModelSource, tensor: &Tensor, floats: Floats) -> io::Result<Self> {
        let Floats { format, stride, offset, is_big_endian } = floats;
        let (mut census, mut varint, mut shift) = (Self::default(), 0, 0);
        let at_once = READ_SIZE / stride * stride;
        for start in tensor.range.clone().step_by(at_once) {
            let bytes = model.read(start..tensor.range.end.min(start + at_once as u64))?;
            if tensor.varints.is_some() {
                for byte in bytes {
                    varint |= u64::from(byte & 0x7f).checked_shl(shift).unwrap_or(0);
                    shift = shift.saturating_add(7);
                    if byte < 0x80 {
                        census.add(format.classify(varint));
                        (varint, shift) = (0, 0);
                    }
                }
            } else if are_surely_numbers(&bytes, floats) {
                census.numbers += (bytes.len() / stride) as u64;
            } else {
                let append = |pattern: u64, &byte| pattern << 8 | u64::from(byte);
                for float in bytes.chunks_exact(stride).map(|it| it[offset..][..format.bytes()].iter()) {
                    let pattern = if is_big_endian { float.fold(0, append) } else { float.rfold(0, append) };
                    census.add(format.classify(pattern));
                }
            }
        }
        Ok(census)
    }

    fn add(&mut self, class: Class) {
        match class {
            Class::Number => self.numbers += 1,
            Class::Nan => self.nans += 1,
            Class::Infinite { is_negative } => self.infinities[usize::from(is_negative)] += 1,
        }
    }

    /// A mask has infinities of one sign among its numbers, and a pair of bounds may have nothing else. Both are sound.
    fn has_diverged(&self) -> bool {
        let infinities: u64 = self.infinities.iter().sum();
        let is_mask = self.numbers > 0 && self.infinities.contains(&0);
        let is_meant = self.nans == 0 && (is_mask || infinities <= 2);
        self.nans + infinities > self.numbers && !is_meant
    }

    /// A graph may use a lone NaN, have a few open bounds, or cut its mask from a tensor of negative infinities.
    fn may_be_a_constant(&self) -> bool {
        matches!((self.nans, self.infinities), (1, [0, 0]) | (0, [0..=MOST_BOUNDS, _]))
    }
}

/// The usual case, in a loop that the compiler gives to the vector unit. It takes two floats of 16 bits at once.
fn are_surely_numbers(bytes: &[u8], floats: Floats) -> bool {
    let (high, low): (u32, u32) = match floats.format {
        Float::F32 => (0x7f80_0000, 0x7f80_0000),
        Float::BF16 => (0x7f80_0000, 0x7f80),
        Float::F16 => (0x7c00_0000, 0x7c00),
        _ => return false,
    };
    let (words, rest) = bytes.as_chunks();
    let has_no_number = |word: u32| (word & high == high) | (word & low == low);
    let is_plain = floats.stride == floats.format.bytes() && !floats.is_big_endian && rest.is_empty();
    is_plain && !words.iter().fold(false, |any, &word| any | has_no_number(u32::from_le_bytes(word)))
}
