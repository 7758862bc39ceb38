//! Training that diverges fills tensors with NaN or infinities, though frozen layers stay sound.

use driftnet_release::ModelSource;

use crate::{Parsed, Tensor, float::Class, kind::Floats};

const READ_SIZE: usize = 1 << 20;
/// A layer of weights is larger than this.
const MOST_BOUNDS: u64 = 64;

/// `tensors` are those of one file. What may be a constant counts only if that file has nothing sound.
pub(crate) fn ensure_numbers(model: &dyn ModelSource, tensors: &[Tensor]) -> Parsed<()> {
    let (mut all, mut diverged) = (0, Vec::new());
    for tensor in tensors.iter().filter(|tensor| !tensor.range.is_empty()) {
        let Some(floats) = tensor.kind.floats else { continue };
        let census = Census::of(model, tensor, floats)?;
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

/// How many of a tensor's floats are of each class.
#[derive(Default)]
struct Census {
    numbers: u64,
    nans: u64,
    /// The positive infinities, and the negative ones.
    infinities: [u64; 2],
}

impl Census {
    fn of(model: &dyn ModelSource, tensor: &Tensor, floats: Floats) -> Parsed<Self> {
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
