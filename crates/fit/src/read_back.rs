//! Reads the fitted model from its files, as a loader would, and compares it with the trained one.
//!
//! Every error that `fit` reports is measured here, so none rests on what the rounding meant to write.

use std::{collections::BTreeMap, io};

use driftnet_release::{BLOCK_SIZE, ModelSource, View};
use driftnet_tensors::{Tensor, described, may_be_rounded};

use crate::{
    FitError, Models, Moved, band::Band, change::Squares, progress::Progress, selection::Chosen,
    target::Target,
};

/// Measures each fitted tensor. Fails if anything differs from the trained model that should not.
pub(crate) fn compare(
    tensors: &[(&Chosen, &Target)],
    models: Models,
    fitted: &dyn ModelSource,
    progress: Progress,
) -> Result<Vec<Moved>, FitError> {
    ensure_the_rest_is_intact(tensors, models.new, fitted)?;
    let measure = |&(chosen, target): &_| measure(chosen, target, models, fitted);
    let measured = progress.map("Checking", tensors, |(_, target)| target.count, measure)?;
    let or_damaged = |(moved, (chosen, _)): (Option<_>, &(&Chosen, _))| {
        moved.ok_or_else(|| FitError::Damaged(chosen.tensor.name.clone()))
    };
    measured.into_iter().zip(tensors).map(or_damaged).collect()
}

/// Each tensor that any file describes must have its trained bytes, or lie in a fitted tensor just where it did.
fn ensure_the_rest_is_intact(
    tensors: &[(&Chosen, &Target)],
    trained: &dyn ModelSource,
    fitted: &dyn ModelSource,
) -> Result<(), FitError> {
    let by_start: BTreeMap<_, _> =
        tensors.iter().map(|(it, target)| (it.tensor.range.start, (&it.tensor, target.start))).collect();
    let is_fitted = |was: &Tensor, is: &Tensor| {
        by_start.range(..=was.range.start).next_back().is_some_and(|(source, (whole, start))| {
            was.range.end <= whole.range.end
                && was.precision() == whole.precision()
                && is.range.start == start + (was.range.start - source)
        })
    };
    let mut written = described(fitted).into_iter();
    for was in described(trained) {
        match written.next().filter(|is| is.name == was.name && is.size() == was.size()) {
            Some(is) if is_fitted(&was, &is) || are_equal((&was, trained), (&is, fitted))? => {}
            _ => return Err(FitError::Damaged(was.name)),
        }
    }
    Ok(())
}

fn are_equal(one: (&Tensor, &dyn ModelSource), other: (&Tensor, &dyn ModelSource)) -> io::Result<bool> {
    for skipped in (0..one.0.size()).step_by(BLOCK_SIZE) {
        let read = |(tensor, model): (&Tensor, &dyn ModelSource)| {
            let start = tensor.range.start + skipped;
            model.read(start..tensor.range.end.min(start + BLOCK_SIZE as u64))
        };
        if read(one)? != read(other)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `None` if a weight that must be kept exactly was not, or if another is not finite.
fn measure(
    chosen: &Chosen,
    target: &Target,
    models: Models,
    fitted: &dyn ModelSource,
) -> io::Result<Option<Moved>> {
    let (mut start, mut error, mut sizes) = (target.start, 0.0, Squares::EMPTY);
    for band in Band::all(chosen.tensor.range.start, View { low_rank: None, ..target.view }, models, fitted) {
        let band = band?;
        let written = fitted.read(start..start + band.new.len() as u64)?;
        start += written.len() as u64;
        for ((old, trained), written) in band.pairs().zip(band.precision.values(&written)) {
            if may_be_rounded(old, trained) && written.is_finite() {
                error += (f64::from(written) - f64::from(trained)).powi(2);
            } else if written.to_bits() != trained.to_bits() {
                return Ok(None);
            }
            if trained.is_finite() && trained != 0.0 {
                sizes.add(trained);
            }
        }
    }
    let size = sizes.without_outliers();
    let share = |squares: f64| if size > 0.0 { (squares / size).sqrt() } else { 0.0 };
    Ok(Some(Moved {
        name: chosen.tensor.name.clone(),
        weights: target.count,
        moved: share(chosen.change.moved),
        error: share(error),
        rank: chosen.factors.as_ref().map(|factors| factors.rank),
    }))
}
