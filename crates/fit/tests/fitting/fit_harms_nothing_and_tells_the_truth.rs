use driftnet_fit::FitError;
use driftnet_release::Precision::{BF16, F16, F32};

use crate::{
    fleet,
    models::{
        Matrix, bytes, external, fit, initializer, matrix, model, onnx_file, onnx_over_shards, random, send,
        tensor, tuned, weights,
    },
};

#[test]
fn no_shard_moves_under_the_onnx_file_that_points_into_it() {
    let [frozen, old, unlisted] = [1, 2, 3].map(|seed| weights(seed, 128, 128));
    let form =
        |w, unlisted| onnx_over_shards(F32, &[&[("frozen", &frozen), ("w", w), ("unlisted", unlisted)]]);
    let trained = [tuned(&old, 1), tuned(&unlisted, 2)];
    let new = form(&trained[0], &trained[1]);
    let (fitted, outcome) = fit(&form(&old, &unlisted), &new, 20_000).unwrap();
    assert_eq!(fitted.files[0], new.files[0]);
    assert!(tensor(&fitted, "frozen") == tensor(&new, "frozen"));
    assert!((matrix(&fitted, F32, &old) - &trained[0]).norm() < 0.01 * old.norm() && !outcome.exact);
}

#[test]
fn a_model_is_refused_if_fitting_one_tensor_would_change_another() {
    let form = |matrix: &Matrix| {
        let seen_as = |name, precision| initializer(name, precision, matrix, external("location", "data"));
        let graph = onnx_file(&[seen_as("w", F32), seen_as("halves", F16)].concat());
        fleet::model(&[("data", &bytes(matrix, F32)), ("model.onnx", &graph)])
    };
    let old = weights(1, 128, 128);
    let result = fit(&form(&old), &form(&tuned(&old, 1)), 8_000);
    assert!(matches!(result, Err(FitError::Damaged(name)) if name == "halves"));
}

#[test]
fn a_tensor_of_large_numbers_hides_no_other_tensors_error() {
    let (old, anchors) = (weights(1, 300, 300), random(2, 300, 4, 300.0));
    let new = &old + random(3, 300, 300, 0.02);
    let form = |w, anchors| model(F32, &[("w", w), ("anchors", anchors)]);
    let (fitted, outcome) = fit(&form(&old, &anchors), &form(&new, &tuned(&anchors, 1)), 20_000).unwrap();
    let error = f64::from((matrix(&fitted, F32, &new) - &new).norm() / new.norm());
    assert!(error > 0.1 && outcome.error > 0.99 * error, "{} for {error}", outcome.error);
}

#[test]
fn an_error_is_a_share_of_the_trained_weights_however_large_the_base_is() {
    let (old, new) = (random(1, 200, 200, 1.0), random(2, 200, 200, 0.02));
    let (fitted, outcome) = fit(&model(F32, &[("w", &old)]), &model(F32, &[("w", &new)]), 30_000).unwrap();
    let error = f64::from((matrix(&fitted, F32, &new) - &new).norm() / new.norm());
    assert!((outcome.error / error - 1.0).abs() < 0.001, "{} for {error}", outcome.error);
}

#[test]
fn a_frozen_tensor_is_kept_though_another_that_is_nearly_the_same_has_its_name() {
    let (one, old) = (weights(1, 128, 128), weights(2, 128, 128));
    let mut other = one.clone();
    other.set_row(127, &tuned(&one, 1).row(127));
    let base = model(F32, &[("1", &one), ("2", &other), ("w", &old)]);
    for (name, precision, frozen) in
        [("module.2", F32, &other), ("1", F32, &other), ("1", F16, &other.transpose())]
    {
        let new = model(precision, &[(name, frozen), ("w", &tuned(&old, 2))]);
        assert!(tensor(&fit(&base, &new, 5_000).unwrap().0, name) == tensor(&new, name), "{name}");
    }
}

#[test]
fn a_new_tensor_is_kept_though_it_begins_as_an_old_one_does() {
    let padded = |seed| weights(seed, 40, 64).insert_rows(0, 20, 0.0);
    let old = weights(1, 200, 200);
    let new = model(F32, &[("head", &padded(2)), ("w", &tuned(&old, 1))]);
    let (fitted, _) = fit(&model(F32, &[("gone", &padded(3)), ("w", &old)]), &new, 20_000).unwrap();
    assert!(tensor(&fitted, "head") == tensor(&new, "head"));
}

#[test]
fn a_mask_that_grew_is_still_a_mask() {
    let mask = |side| Matrix::from_fn(side, side, |row, column| f32::from(column <= row));
    let old = weights(1, 200, 200);
    let new = model(F32, &[("mask", &mask(160)), ("w", &tuned(&old, 1))]);
    let (fitted, _) = fit(&model(F32, &[("mask", &mask(128)), ("w", &old)]), &new, 12_000).unwrap();
    assert!(tensor(&fitted, "mask") == tensor(&new, "mask"));
}

#[test]
fn the_factors_of_a_merged_lora_move_no_weight_that_training_left() {
    let old = weights(1, 384, 384);
    let new = &old + random(2, 384, 1, 0.03) * random(3, 1, 384, 0.03);
    for (precision, budget) in [(F16, 20_000), (F16, 5_000), (BF16, 10_000)] {
        let [base, new] = [&old, &new].map(|it| model(precision, &[("w", it)]));
        let (fitted, outcome) = fit(&base, &new, budget).unwrap();
        assert_eq!(outcome.tensors[0].rank, Some(1));
        let [base, new, fitted] = [base, new, fitted].map(|it| matrix(&it, precision, &old));
        assert!(base.iter().zip(&new).zip(&fitted).all(|((old, new), fitted)| old != new || fitted == new));
    }
}

#[test]
fn a_tied_model_that_is_just_within_its_budget_is_copied() {
    let old = weights(1, 500, 128);
    let [base, new] = [&old, &tuned(&old, 1)].map(|it| model(F32, &[("embedding", it), ("head", it)]));
    let (fitted, outcome) = fit(&base, &new, send(&base, &new)).unwrap();
    assert!(outcome.exact && fitted == new);
}
