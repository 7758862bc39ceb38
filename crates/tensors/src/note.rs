//! The note that `fit` leaves in the metadata of each file that it changes.
//!
//! The note's fields are separated by spaces. They are the hash of the base's index, the hash of the base's weights, and the
//! budget. Then each tensor with low-rank factors has four more: a hash of its name, the rank, the exponent and the text.

use std::{collections::BTreeMap, fmt::Write, ops::Range};

use driftnet_release::{BLOCK_SIZE, Hash, LowRank, ModelSource, places};

use crate::{Defect, Edit, Parsed, Tensor, extension, find, onnx, parse, safetensors};

/// The note's key in the metadata.
pub(crate) const KEY: &str = "driftnet.fit";

/// Room for the fields before the factors.
const HEAD_SIZE: u64 = 160;

/// What a model was fitted to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Note {
    pub base_index: Hash,
    /// See [`hash_of_weights`].
    pub base_weights: Hash,
    pub budget: u64,
}

/// The factors of one tensor, as [`LowRank`] describes them.
pub struct FactorText {
    pub rank: u8,
    pub exponent: i8,
    pub text: String,
}

impl Note {
    /// The note of the first file that has one.
    pub fn of(model: &dyn ModelSource) -> Option<Self> {
        let mut files = places(model.files()).filter(|(file, _)| Self::fits_in(&file.path));
        let place = files.find_map(|(file, place)| parse(model, &file.path, &place).ok()?.note)?;
        let head = model.read(place.start..place.end.min(place.start + HEAD_SIZE)).ok()?;
        let mut fields = str::from_utf8(&head).ok()?.split(' ');
        let (base_index, base_weights) = (Hash::from_hex(fields.next()?)?, Hash::from_hex(fields.next()?)?);
        Some(Self { base_index, base_weights, budget: fields.next()?.parse().ok()? })
    }

    /// Whether a file of this name has metadata that can hold a note.
    pub fn fits_in(path: &str) -> bool {
        ["onnx", "safetensors"].contains(&extension(path).as_str())
    }

    /// The edit that puts this note and these factors into one of the model's files, in place of any earlier note.
    pub fn edit<'a>(
        &self,
        model: &dyn ModelSource,
        file: usize,
        factors: impl Iterator<Item = (&'a Tensor, &'a FactorText)>,
    ) -> Result<Edit, Defect> {
        let mut note = format!("{} {} {}", self.base_index, self.base_weights, self.budget);
        for (tensor, FactorText { rank, exponent, text }) in factors {
            write!(note, " {} {rank} {exponent} {text}", tag(tensor)).expect("a String always has room");
        }
        let (file, place) = places(model.files()).nth(file).expect("the model has this file");
        let edit = if extension(&file.path) == "onnx" { onnx::add_note } else { safetensors::add_note };
        edit(model, &place, note)
            .map_err(|error| Defect { path: file.path.clone(), reason: error.to_string() })
    }
}

fn tag(tensor: &Tensor) -> String {
    format!("{:.12}", Hash::of(tensor.name.as_bytes()))
}

/// A hash of a model's tensors that does not depend on their names, their order or their files.
pub fn hash_of_weights(model: &dyn ModelSource) -> std::io::Result<Hash> {
    let mut hashes = Vec::new();
    for Tensor { range, .. } in find(model).tensors {
        for start in range.clone().step_by(BLOCK_SIZE) {
            hashes.push(Hash::of(&model.read(start..range.end.min(start + BLOCK_SIZE as u64))?).0);
        }
    }
    hashes.sort_unstable();
    Ok(Hash::of(hashes.as_flattened()))
}

/// The factors in a model's notes, each with the end of its text, by file and tag.
#[derive(Default)]
pub(crate) struct Factors(BTreeMap<(usize, String), (LowRank, u64)>);

impl Factors {
    pub fn read(model: &dyn ModelSource, notes: &BTreeMap<usize, Range<u64>>) -> Self {
        let mut factors = Self::default();
        // A damaged note costs bytes, which `publish` then warns of.
        notes.iter().for_each(|(&file, place)| _ = factors.add(model, file, place));
        factors
    }

    fn add(&mut self, model: &dyn ModelSource, file: usize, place: &Range<u64>) -> Parsed<()> {
        let note = model.read(place.clone())?;
        let fields: Vec<_> = str::from_utf8(&note)?.split(' ').skip(3).collect();
        for &[tag, rank, exponent, text] in fields.as_chunks().0 {
            let Range { start, end } = crate::place_of(text.as_bytes(), &note, place.start);
            let low_rank = LowRank { start, rank: rank.parse()?, exponent: exponent.parse()? };
            self.0.insert((file, tag.to_owned()), (low_rank, end));
        }
        Ok(())
    }

    pub fn of(&self, tensor: &Tensor) -> Option<LowRank> {
        let &(low_rank, end) = self.0.get(&(tensor.file, tag(tensor)))?;
        let is_usable = (1..=LowRank::MAX_LEN).contains(&(end - low_rank.start));
        (is_usable && low_rank.place(tensor.matrix()?).end == end).then_some(low_rank)
    }
}
