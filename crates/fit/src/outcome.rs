//! What fitting did to a model, or why it could not be done.

use std::io;

use driftnet_release::ModelError;
use driftnet_tensors::Defect;
use serde::Serialize;

use crate::selection::Selection;

#[derive(Debug, thiserror::Error)]
pub enum FitError {
    #[error("what must be sent exactly takes {least} bytes")]
    OverBudget { least: u64, kept: Vec<Kept> },
    #[error("the tensor {0:?} would be damaged; publish the model as it is")]
    Damaged(String),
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

/// A fitted tensor. Distances are root mean squares, as shares of that of its trained weights without their outliers.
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
    /// The root mean squares of the tensors' figures. Each counts by its number of weights, however large those are.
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
    pub(crate) fn fitted(selection: &Selection, mut tensors: Vec<Moved>, len: u64, floor: u64) -> Self {
        // Each digit of the factors stands for six bits.
        let factors = selection.chosen.iter().filter_map(|chosen| chosen.factors.as_ref());
        let bits = 8 * len.saturating_sub(floor) + factors.map(|it| 6 * it.text.len() as u64).sum::<u64>();
        tensors.sort_by(|a, b| b.moved.total_cmp(&a.moved));
        let fitted_weights: u64 = tensors.iter().map(|tensor| tensor.weights).sum();
        let overall = |figure: fn(&Moved) -> f64| {
            let squares = tensors.iter().map(|tensor| tensor.weights as f64 * figure(tensor).powi(2));
            (squares.sum::<f64>() / fitted_weights.max(1) as f64).sqrt()
        };
        Self {
            delta_bytes: len,
            exact: false,
            fitted_weights,
            bits_per_weight: bits.min(8 * len) as f64 / fitted_weights as f64,
            moved: overall(|tensor| tensor.moved),
            error: overall(|tensor| tensor.error),
            tensors,
            kept: selection.kept.clone(),
        }
    }
}
