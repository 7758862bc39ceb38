//! What fitting did to a model, or why it could not be done.

use std::io;

use driftnet_release::ModelError;
use driftnet_tensors::Defect;
use serde::Serialize;

use crate::{selection::Selection, target::Target};

#[derive(Debug, thiserror::Error)]
pub enum FitError {
    #[error("what must be sent exactly takes {least} bytes")]
    OverBudget { least: u64, kept: Vec<Kept> },
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Broken(#[from] Defect),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// Why a tensor that changed is not fitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The tensor's file is neither safetensors nor ONNX.
    Format,
    /// The tensor's numbers are not plain floats of 16 or 32 bits.
    Type,
    NoPartner,
    Small,
}

/// The tensors that changed, and are sent exactly for one reason.
#[derive(Clone, Debug, Serialize)]
pub struct Kept {
    pub reason: Reason,
    pub tensors: usize,
    pub bytes: u64,
}

/// A fitted tensor. Distances are root mean squares, as shares of that of the weights that moved.
#[derive(Debug, Serialize)]
pub struct Moved {
    pub name: String,
    pub weights: u64,
    /// The distance from the base's tensor to the new one.
    pub moved: f64,
    /// The distance from the new tensor to the fitted one.
    pub error: f64,
    /// The rank of its factors, if it has any.
    pub rank: Option<u8>,
}

#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    pub delta_bytes: u64,
    /// Whether the model was within the budget as it was, and so was merely copied.
    pub exact: bool,
    pub fitted_weights: u64,
    pub bits_per_weight: f64,
    /// As for one tensor, but over all that were fitted.
    pub moved: f64,
    pub error: f64,
    /// Those that moved most come first.
    pub tensors: Vec<Moved>,
    pub kept: Vec<Kept>,
}

impl Outcome {
    pub(crate) fn exact(delta_bytes: u64) -> Self {
        Self { delta_bytes, exact: true, ..Self::default() }
    }

    /// `floor` is the part of the delta that is not the weights' steps.
    pub(crate) fn fitted(
        selection: &Selection,
        targets: &[Target],
        errors: &[f64],
        len: u64,
        floor: u64,
    ) -> Self {
        let share = |squares: f64, size: f64| if size > 0.0 { (squares / size).sqrt() } else { 0.0 };
        let (mut tensors, mut moved, mut size, mut bits) =
            (Vec::new(), 0.0, 0.0, 8 * len.saturating_sub(floor));
        for ((chosen, target), &error) in selection.chosen.iter().zip(targets).zip(errors) {
            moved += chosen.change.moved;
            size += chosen.change.size;
            // Each digit of the factors stands for six bits.
            bits += chosen.factors.as_ref().map_or(0, |factors| 6 * factors.text.len() as u64);
            tensors.push(Moved {
                name: chosen.tensor.name.clone(),
                weights: target.count,
                moved: share(chosen.change.moved, chosen.change.size),
                error: share(error, chosen.change.size),
                rank: chosen.factors.as_ref().map(|factors| factors.rank),
            });
        }
        tensors.sort_by(|a, b| b.moved.total_cmp(&a.moved));
        let fitted_weights = tensors.iter().map(|tensor| tensor.weights).sum();
        Self {
            delta_bytes: len,
            exact: false,
            fitted_weights,
            bits_per_weight: bits.min(8 * len) as f64 / fitted_weights as f64,
            moved: share(moved, size),
            error: share(errors.iter().sum(), size),
            tensors,
            kept: selection.kept.clone(),
        }
    }
}
