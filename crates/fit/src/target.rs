//! A tensor that is being fitted.

use std::io;

use driftnet_release::View;
use driftnet_tensors::{Pair, pairs};

use crate::{
    Models,
    band::Band,
    change::Change,
    draft::Draft,
    plan::{self, Treatment},
    progress::Progress,
    rounding,
    selection::{Chosen, Selection},
};

/// The samples of all tensors have about this many weights between them, and none has fewer than the second.
const SAMPLED_WEIGHTS: u64 = 2_000_000;
const MIN_SAMPLE: u64 = 4096;

/// A sample is made of runs of neighbours, since neighbours are compressed together. A prime keeps in step with no row.
const RUN: usize = 251;

pub(crate) struct Target {
    pub count: u64,
    /// What is left for the steps to make up, after any factors.
    pub change: Change,
    pub sample: Band,
    /// The bytes that it should take if it is not rounded.
    pub exact_cost: u64,
    /// Where it begins in the new model.
    source: u64,
    /// Where it begins in the draft.
    pub start: u64,
    pub view: View,
}

impl Target {
    /// Finds the chosen tensors in the draft, whose views have the factors.
    pub fn survey_all(
        selection: &Selection,
        models: Models,
        draft: &Draft,
        progress: Progress,
    ) -> io::Result<Vec<Self>> {
        let (pairs, count) = (pairs(models.base, draft.model()), |chosen: &Chosen| chosen.tensor.count());
        let every = selection.chosen.iter().map(count).sum::<u64>() / SAMPLED_WEIGHTS;
        progress.map("Sampling", &selection.chosen, count, |chosen| match pairs.get(chosen.number) {
            Some(&Pair { ref tensor, view: Some(view), .. }) => {
                let (source, start, count) = (chosen.tensor.range.start, tensor.range.start, tensor.count());
                let bands = Band::all(source, view, models, draft.model());
                let (change, sample) = survey(bands, view, every.min(count / MIN_SAMPLE).max(1) as usize)?;
                let exact_cost = plan::cost(&sample, count, Treatment::Exact)?;
                Ok(Self { count, change, sample, exact_cost, source, start, view })
            }
            _ => Err(io::Error::other(crate::CHANGED)),
        })
    }

    /// Writes the fitted tensor into the draft.
    pub fn write(&self, coarseness: f64, models: Models, draft: &Draft) -> io::Result<()> {
        let (treatment, _) = plan::cheapest(self, coarseness)?;
        let mut start = self.start;
        for band in Band::all(self.source, self.view, models, draft.model()) {
            let fitted = rounding::apply(&band?, treatment);
            draft.overwrite(start, &fitted)?;
            start += fitted.len() as u64;
        }
        Ok(())
    }
}

/// The sample has one run in `every`, and is a single row.
fn survey(
    bands: impl Iterator<Item = io::Result<Band>>,
    view: View,
    every: usize,
) -> io::Result<(Change, Band)> {
    let (mut old, mut new, width) = (Vec::new(), Vec::new(), view.width().bytes());
    let mut sample = |band: &Band| {
        for (sample, weights) in [(&mut old, &band.old), (&mut new, &band.new)] {
            weights.chunks(RUN * width).step_by(every).for_each(|run| sample.extend_from_slice(run));
        }
    };
    let change = Change::of(bands.map(|band| band.inspect(&mut sample)))?;
    let precision = view.precision().expect("only floats are fitted");
    Ok((change, Band { precision, columns: new.len() / width, old, new }))
}
