//! Fits a fine-tuned model to a budget, by writing a model that is near to it and far cheaper to send.
//!
//! Each weight of the fitted model is the base's, moved by a whole number of steps. A model that is within the budget is
//! merely copied. With any other, [`fit`] goes as follows:
//!
//! 1. `selection` chooses the tensors to fit. All else is kept exactly.
//! 2. `factors` looks for a change of low rank, as a merged LoRA has.
//! 3. `draft` copies the model, with a note in its metadata.
//! 4. `target` measures how far each tensor moved, and takes a sample of its weights.
//! 5. `plan` finds the finest steps that the budget allows, going by the samples.
//! 6. `rounding` and `steering` move the weights. The real delta is then measured, and `trials` corrects the steps until it fits.
//! 7. `read_back` checks the files that were written, and measures their error.

mod band;
mod change;
mod directions;
mod draft;
mod factors;
mod outcome;
mod plan;
mod progress;
mod read_back;
mod rounding;
mod selection;
mod steering;
mod target;
mod trials;

use std::{io, num::NonZero, path::Path, thread};

use driftnet_release::{Direct, Index, ModelError, ModelSource, delta_len};
use driftnet_store::ModelFiles;
use driftnet_tensors::{Edited, Note, hash_of_weights, hints, with_fixed_widths};

use self::{
    draft::Draft,
    progress::Progress,
    selection::Selection,
    target::Target,
    trials::{Trial, Trials},
};
pub use self::{
    outcome::{FitError, Kept, Moved, Outcome, Reason},
    progress::Watcher,
};

/// Each thread takes about 100 MB.
const MAX_THREADS: usize = 8;

/// The first correction aims this share below the budget. The margin doubles with each attempt, so that the attempts end.
const FIRST_MARGIN: f64 = 0.005;

/// A delta that is within this many margins of the budget is not worth another attempt.
const NEAR_ENOUGH: f64 = 3.0;

const CHANGED: &str = "a model changed while it was being read";

/// The two models that a fitted one lies between.
#[derive(Clone, Copy)]
struct Models<'a> {
    base: &'a dyn ModelSource,
    new: &'a dyn ModelSource,
}

/// Writes into `folder` a model like `new`, whose delta from `base` has at most `budget` bytes.
/// After an error, the folder holds nothing of use.
pub fn fit(
    base: &ModelFiles,
    new: &ModelFiles,
    budget: u64,
    folder: &Path,
    watcher: Watcher,
) -> Result<Outcome, FitError> {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().map_err(io::Error::other)?;
    let models = Models { base, new: &with_fixed_widths(new)? };
    let job = Job { models, budget, folder, progress: Progress(watcher) };
    pool.install(|| {
        let len = job.measure(new, budget)?;
        if len <= budget {
            Draft::copy(new, folder)?.sync()?;
            return Ok(Outcome::exact(len));
        }
        let mut selection = Selection::new(job.models, job.progress)?;
        match job.run(&selection) {
            Err(FitError::OverBudget { .. }) if selection.drop_factors() => job.run(&selection),
            result => result,
        }
    })
}

struct Job<'a> {
    models: Models<'a>,
    budget: u64,
    folder: &'a Path,
    progress: Progress<'a>,
}

impl Job<'_> {
    fn run(&self, selection: &Selection) -> Result<Outcome, FitError> {
        let Self { models: Models { base, new }, budget, .. } = *self;
        let base_index = Index::of(base, &Direct)?.model().index;
        let note = Note { base_index, base_weights: hash_of_weights(base)?, budget };
        let draft = Draft::copy(&Edited::new(new, selection.edits(&note, new)?), self.folder)?;
        let targets = Target::survey_all(selection, self.models, &draft, self.progress)?;
        let floor = self.attempt(&targets, plan::COARSEST, &draft)?;
        if floor > budget {
            return Err(FitError::OverBudget { least: floor, kept: selection.kept.clone() });
        }
        let len = self.use_the_budget(&targets, floor, &draft)?;
        draft.sync()?;
        let tensors: Vec<_> = selection.chosen.iter().zip(&targets).collect();
        let tensors = read_back::compare(&tensors, self.models, draft.model(), self.progress)?;
        Ok(Outcome::fitted(selection, tensors, len, floor))
    }

    /// Returns the delta's length. `floor` is its length if no fitted weight moves, which is within the budget.
    fn use_the_budget(&self, targets: &[Target], floor: u64, draft: &Draft) -> Result<u64, FitError> {
        let room = (self.budget - floor) as f64;
        let weights = targets.iter().map(|target| target.change.weights).sum();
        let mut coarseness = plan::estimate(targets, room, self.progress)?;
        let (mut margin, mut trials) = (FIRST_MARGIN, Trials::default());
        // Once the margin is the whole budget, the next attempt repeats one that was within it.
        while margin < 4.0 {
            let len = self.attempt(targets, coarseness, draft)?;
            let used = len.saturating_sub(floor) as f64;
            if used <= room && used >= room * (1.0 - NEAR_ENOUGH * margin) {
                return Ok(len);
            }
            let side = if used <= room { &mut trials.under } else { &mut trials.over };
            *side = Some(Trial { coarseness, used });
            coarseness = trials.aim_at(room * (1.0 - margin), weights);
            margin *= 2.0;
        }
        Err(io::Error::other(CHANGED).into())
    }

    fn attempt(&self, targets: &[Target], coarseness: f64, draft: &Draft) -> Result<u64, FitError> {
        let write = |target: &Target| target.write(coarseness, self.models, draft);
        self.progress.map("Fitting", targets, |target| target.count, write)?;
        Ok(self.measure(draft.model(), u64::MAX)?)
    }

    /// Packs the delta just as `publish` will, but stops once it has over `most` bytes.
    fn measure(&self, model: &ModelFiles, most: u64) -> Result<u64, ModelError> {
        let (hints, _) = hints(self.models.base, model);
        delta_len(self.models.base, model, &hints, most, |done, total| {
            self.progress.0("Measuring", done, total)
        })
    }
}
