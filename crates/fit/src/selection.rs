//! Chooses the tensors to fit, and accounts for those that changed but must be sent exactly.

use std::{collections::BTreeMap, io};

use driftnet_release::{ModelSource, View};
use driftnet_tensors::{Defect, Edit, FactorText, MIN_FITTED, Note, Pair, Tensor, pairs};

use crate::{Kept, Models, Reason, band::Band, change::Change, factors, progress::Progress};

/// Shorter vectors are biases, scales and variances. They cost little, and a rounded variance could be negative.
const MIN_FITTED_VECTOR: u64 = 16_384;

pub(crate) struct Chosen {
    /// The tensor's index among those of the new model.
    pub number: usize,
    pub tensor: Tensor,
    pub change: Change,
    pub factors: Option<FactorText>,
}

pub(crate) struct Selection {
    pub chosen: Vec<Chosen>,
    pub kept: Vec<Kept>,
}

enum Finding {
    Unchanged,
    Keep(Reason),
    Fit(Change, Option<FactorText>),
}

impl Selection {
    pub fn new(models: Models, progress: Progress) -> io::Result<Self> {
        let pairs = pairs(models.base, models.new);
        let findings =
            progress.map("Comparing", &pairs, |pair| pair.tensor.count(), |pair| examine(pair, models))?;
        let (mut chosen, mut kept) = (Vec::new(), BTreeMap::new());
        for (number, (Pair { tensor, .. }, finding)) in pairs.into_iter().zip(findings).enumerate() {
            match finding {
                Finding::Unchanged => {}
                Finding::Fit(change, factors) => chosen.push(Chosen { number, tensor, change, factors }),
                Finding::Keep(reason) => {
                    let kept = kept.entry(reason).or_insert(Kept { reason, tensors: 0, bytes: 0 });
                    kept.tensors += 1;
                    kept.bytes += tensor.size();
                }
            }
        }
        let mut selection = Self { chosen, kept: kept.into_values().collect() };
        // Factors live in the metadata, which a tool may strip. A few of them are not worth that risk.
        if 2 * selection.weights(|chosen| chosen.factors.is_some()) < selection.weights(|_| true) {
            selection.drop_factors();
        }
        Ok(selection)
    }

    fn weights(&self, counts: impl Fn(&&Chosen) -> bool) -> u64 {
        self.chosen.iter().filter(counts).map(|chosen| chosen.tensor.count()).sum()
    }

    /// Returns whether there were any.
    pub fn drop_factors(&mut self) -> bool {
        self.chosen.iter_mut().filter_map(|chosen| chosen.factors.take()).count() > 0
    }

    /// The edit of each file that describes a chosen tensor, with the file's number.
    pub fn edits(&self, note: &Note, model: &dyn ModelSource) -> Result<Vec<(usize, Edit)>, Defect> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for Chosen { tensor, factors, .. } in &self.chosen {
            files.entry(tensor.file).or_default().extend(factors.as_ref().map(|factors| (tensor, factors)));
        }
        files
            .into_iter()
            .map(|(file, factors)| Ok((file, note.edit(model, file, factors.into_iter())?)))
            .collect()
    }
}

fn examine(Pair { tensor, view, .. }: &Pair, models: Models) -> io::Result<Finding> {
    // Any factors that the new model has from an earlier fitting go with its old note.
    let view = view.map(|view| View { low_rank: None, ..view });
    if view.map_or(Ok(false), |view| tensor.equals(view, models.base, models.new))? {
        return Ok(Finding::Unchanged);
    }
    let least = |view: View| if view.new[0] == 1 { MIN_FITTED_VECTOR } else { MIN_FITTED };
    Ok(match view {
        _ if !Note::fits_in(&models.new.files()[tensor.file].path) => Finding::Keep(Reason::Format),
        _ if tensor.precision().is_none() => Finding::Keep(Reason::Type),
        None => Finding::Keep(Reason::NoPartner),
        Some(view) if tensor.count() < least(view) => Finding::Keep(Reason::Small),
        Some(view) => {
            let bands = || Band::all(tensor.range.start, view, models, models.new);
            let change = Change::of(bands())?;
            Finding::Fit(change, factors::find(view, bands(), &change)?)
        }
    })
}
