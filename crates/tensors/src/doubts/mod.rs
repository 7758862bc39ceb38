//! Looks for weights that are ruined although their file is in order, mostly by comparing each with the base's.
//!
//! This needs no list of endings, and works on formats that are not known here. What it finds could be meant, so it is
//! a question for a person. It is asked once, since the next release has this one for its base.

mod files;
mod numbers;
mod runs;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
};

use driftnet_release::{ModelSource, places};

use crate::{Format, Tensor, find, pairing::queues, tflite};

/// One file of the new model or of its base.
struct File<'a> {
    model: &'a dyn ModelSource,
    path: &'a str,
    place: Range<u64>,
}

impl File<'_> {
    fn len(&self) -> u64 {
        self.place.end - self.place.start
    }
}

/// A tensor of the new model, and the one of its name in the base.
struct Namesakes<'a> {
    new: &'a Tensor,
    old: Option<&'a Tensor>,
}

/// A sentence for each file that looks ruined. For a first model, `base` is any that has none of its files.
pub fn doubts(base: &dyn ModelSource, model: &dyn ModelSource) -> io::Result<Vec<String>> {
    let (old_tensors, tensors) = (tensors_of(base)?, tensors_of(model)?);
    let namesakes = namesakes((base, &old_tensors), (model, &tensors));
    let earlier: BTreeMap<_, _> = files_of(base).map(|file| (file.path, file)).collect();
    let mut doubts = Vec::new();
    for file in files_of(model) {
        let old = earlier.get(file.path);
        let first_at = |place: u64| namesakes.partition_point(|it| it.new.range.start < place);
        let inside = &namesakes[first_at(file.place.start)..first_at(file.place.end)];
        let mut reason = files::doubt(old, &file)?;
        if reason.is_none() {
            reason = numbers::doubt(base, &old_tensors, model, inside)?;
        }
        if reason.is_none() {
            // Only the floats of a TFLite file are known, and a hole may lie anywhere in it.
            let is_tflite = Format::of(model, &file.place)? == Some(Format::Tflite);
            reason = runs::doubt(base, old, &file, if is_tflite { &[] } else { inside })?;
        }
        doubts.extend(reason.map(|reason| format!("{:?} looks ruined: {reason}.", file.path)));
    }
    Ok(doubts)
}

/// In order of place. They include those of TFLite files, which a delta takes for plain bytes.
fn tensors_of(model: &dyn ModelSource) -> io::Result<Vec<Tensor>> {
    let mut tensors = find(model).tensors;
    for (number, file) in files_of(model).enumerate() {
        if Format::of(model, &file.place)? == Some(Format::Tflite) {
            // `inspect` tells of a file that cannot be read.
            let mut floats = tflite::floats(model, &file.place).unwrap_or_default();
            floats.iter_mut().for_each(|tensor| tensor.file = number);
            tensors.extend(floats);
        }
    }
    tensors.sort_by_key(|tensor| tensor.range.start);
    tensors.dedup_by(|later, earlier| later.range.start < earlier.range.end);
    Ok(tensors)
}

fn files_of(model: &dyn ModelSource) -> impl Iterator<Item = File<'_>> {
    places(model.files()).map(move |(file, place)| File { model, path: &file.path, place })
}

/// A name counts in the same file, or anywhere if the base has it only once, as after new sharding. A pickled module
/// gives many tensors one name, and those are paired in order.
fn namesakes<'a>(
    (base, old): (&dyn ModelSource, &'a [Tensor]),
    (model, new): (&dyn ModelSource, &'a [Tensor]),
) -> Vec<Namesakes<'a>> {
    let mut by_file = queues(old.iter().map(|it| (&base.files()[it.file].path, &it.name)).enumerate());
    let by_name = queues(old.iter().map(|it| &it.name).enumerate());
    let pair = |new: &'a Tensor| {
        let here = by_file.get_mut(&(&model.files()[new.file].path, &new.name)).map(VecDeque::pop_front);
        let only = by_name.get(&new.name).filter(|all| all.len() == 1 && new.name != crate::npy::NAME);
        Namesakes { new, old: here.unwrap_or(only.map(|all| all[0])).map(|number| &old[number]) }
    };
    new.iter().map(pair).collect()
}
