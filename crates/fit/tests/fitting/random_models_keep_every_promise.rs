//! Each seed draws a model, what training did to each of its tensors, a format and a budget.

use driftnet_fit::{FitError, Outcome};
use driftnet_release::{
    MemoryModel, ModelSource,
    Precision::{self, BF16, F16, F32},
};
use fastrand::Rng;

use crate::models::{Matrix, bytes, fit, model, onnx_over_shards, random, send};

const SEEDS: u64 = 60;

struct Layer {
    names: [String; 2],
    /// Before and after training.
    weights: [Matrix; 2],
    /// Whether `fit` must leave it alone.
    is_kept: bool,
}

fn layer(dice: &mut Rng, number: usize, is_lora: bool) -> Layer {
    let (rows, columns) = (dice.choice([40, 64, 96]).unwrap(), dice.choice([48, 64, 96]).unwrap());
    let (size, training) = (10_f32.powi(dice.i32(-2..2)), dice.u8(..10));
    let mut noise = |rows, columns, share| random(dice.u64(..), rows, columns, share * size);
    let old = noise(rows, columns, 1.0);
    let tuned = &old + noise(rows, columns, 0.05);
    let new = match training {
        0 => old.clone(),
        1 => old.transpose(),
        _ if is_lora => &old + noise(rows, 2, 0.02) * noise(2, columns, 1.0 / size),
        2 => tuned.transpose(),
        3 => tuned.map(|it| if it.abs() < 0.3 * size { 0.0 } else { it }),
        4 => tuned.map_with_location(|row, column, it| if row < 20 { old[(row, column)] } else { it }),
        5 => noise(rows, columns, 0.02),
        _ => tuned,
    };
    let prefix = if training != 5 && dice.bool() { "module." } else { "" };
    Layer {
        names: [format!("{number}"), format!("{prefix}{number}")],
        weights: [old, new],
        is_kept: training < 2,
    }
}

fn save(dice: &mut Rng, layers: &[Layer], side: usize, precision: Precision) -> MemoryModel {
    let mut tensors: Vec<_> = layers.iter().map(|it| (&it.names[side][..], &it.weights[side])).collect();
    dice.shuffle(&mut tensors);
    match dice.usize(..4) {
        0 => model(precision, &tensors),
        each => onnx_over_shards(precision, &tensors.chunks(each).collect::<Vec<_>>()),
    }
}

/// Checks each tensor as each file describes it.
fn check(layers: &[Layer], precision: Precision, fitted: &MemoryModel, outcome: &Outcome) {
    let values = |bytes: &[u8]| precision.values(bytes).map(f64::from).collect::<Vec<_>>();
    for tensor in driftnet_tensors::described(fitted) {
        let layer = layers.iter().find(|it| it.names[1] == tensor.name).unwrap();
        let trained = values(&bytes(&layer.weights[1], precision));
        let written = values(&fitted.read(tensor.range).unwrap());
        let Some(said) = outcome.tensors.iter().find(|it| it.name == tensor.name && !layer.is_kept) else {
            assert!(written == trained, "{} changed", tensor.name);
            continue;
        };
        let squares: f64 = written.iter().zip(&trained).map(|(a, b)| (a - b).powi(2)).sum();
        let error = (squares / trained.iter().map(|it| it * it).sum::<f64>()).sqrt();
        assert!((said.error - error).abs() <= 1e-6 * error, "{said:?} is really {error} off");
        assert!(written.iter().zip(&trained).all(|(&written, &trained)| trained != 0.0 || written == 0.0));
        let share = said.weights as f64 / outcome.fitted_weights as f64;
        assert!(outcome.error >= 0.999 * error * share.sqrt(), "{said:?} is hidden");
    }
}

#[test]
fn what_is_not_fitted_is_identical_and_each_error_is_the_true_one() {
    let mut rounded = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let dice = &mut Rng::with_seed(seed);
        let is_lora = dice.u8(..4) == 0;
        let layers: Vec<_> = (0..dice.usize(2..7)).map(|number| layer(dice, number, is_lora)).collect();
        let precision = dice.choice([F32, F16, BF16]).unwrap();
        let before = if dice.bool() { F32 } else { precision };
        let (base, new) = (save(dice, &layers, 0, before), save(dice, &layers, 1, precision));
        let (exact, tenths) = (send(&base, &new), dice.usize(2..=10));
        match fit(&base, &new, exact * tenths / 10) {
            Ok((fitted, outcome)) => {
                assert_eq!((outcome.exact, fitted == new), (tenths == 10, tenths == 10));
                check(&layers, precision, &fitted, &outcome);
                rounded += u64::from(!outcome.exact);
            }
            Err(error) => assert!(tenths < 10 && matches!(error, FitError::OverBudget { .. }), "{error}"),
        }
    }
    assert!(rounded > SEEDS / 2, "only {rounded} models were rounded");
}
