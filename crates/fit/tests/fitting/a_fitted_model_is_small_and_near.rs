use driftnet_fit::{FitError, Reason};
use driftnet_release::{
    MemoryModel,
    Precision::{self, BF16, F16, F32},
};
use driftnet_tensors::Note;

use crate::{
    fleet,
    models::{Matrix, Stored, fit, matrix, model, onnx, random, safetensors, send, tensor, tuned, weights},
};

fn single(matrix: &Matrix) -> MemoryModel {
    model(F32, &[("w", matrix)])
}

/// The fitted model's distance from `new`, as a share of that from `old` to `new`.
fn error(fitted: &MemoryModel, precision: Precision, old: &Matrix, new: &Matrix) -> f32 {
    (matrix(fitted, precision, new) - new).norm() / (new - old).norm()
}

#[test]
fn two_bits_a_weight_keep_most_of_a_change_in_every_format() {
    let old = weights(1, 600, 500);
    let new = tuned(&old, 1);
    for precision in [F32, F16, BF16] {
        let forms = |it| {
            [
                model(precision, &[("w", it)]),
                onnx(precision, it, Stored::Raw),
                onnx(precision, it, Stored::External),
            ]
        };
        for (base, model) in forms(&old).iter().zip(forms(&new)) {
            let (fitted, outcome) = fit(base, &model, old.len() / 4).unwrap();
            // No code can do better than 0.25 on random moves.
            let error = error(&fitted, precision, &old, &new);
            assert!(error < 0.4 && outcome.bits_per_weight > 1.85, "{precision:?}: {error}, {outcome:?}");
        }
    }
}

#[test]
fn a_larger_budget_gives_a_nearer_model_and_at_last_an_exact_copy() {
    let old = weights(1, 200, 200);
    let new = tuned(&old, 1);
    let fits = [2_000, 3_000, 5_000, 10_000, 20_000, 30_000, 150_000]
        .map(|budget| fit(&single(&old), &single(&new), budget).unwrap());
    let errors = fits.each_ref().map(|(fitted, _)| error(fitted, F32, &old, &new));
    assert!(errors.is_sorted_by(|a, b| a > b), "{errors:?}");
    assert!(fits[0].1.delta_bytes > 1_500, "even a third of a bit is put to use");
    assert!(fits[6].1.exact && fits[6].0 == single(&new));
}

#[test]
fn what_cannot_be_rounded_is_kept_bit_for_bit() {
    for precision in [F32, F16, BF16] {
        let (mut old, ids, bias) = (weights(1, 200, 200), weights(2, 40, 40), weights(3, 1, 2000));
        let mut new = tuned(&old, 1);
        let (nan, infinity) = (f32::from_bits(0xffe5_0001), f32::INFINITY);
        let odd = [
            (nan, nan),
            (nan, 0.5),
            (0.5, nan),
            (f32::NAN, nan),
            (-infinity, -infinity),
            (infinity, 1.0),
            (1.0, -infinity),
            (-6e4, -6e4),
        ];
        for (column, values) in odd.into_iter().enumerate() {
            (old[(0, column)], new[(0, column)]) = values;
        }
        let base =
            model(precision, &[("w", &old), ("ids", &ids), ("bias", &bias), ("gone", &weights(4, 30, 50))]);
        let new = model(
            precision,
            &[
                ("w", &new),
                ("ids", &tuned(&ids, 2)),
                ("bias", &tuned(&bias, 3)),
                ("head", &weights(5, 30, 50)),
            ],
        );
        let (fitted, outcome) = fit(&base, &new, 7_000 * precision.width().bytes()).unwrap();
        let len = odd.len() * precision.width().bytes();
        assert_eq!(tensor(&fitted, "w")[..len], tensor(&new, "w")[..len], "{precision:?}");
        assert!(["ids", "bias", "head"].iter().all(|name| tensor(&fitted, name) == tensor(&new, name)));
        let reasons: Vec<_> = outcome.kept.iter().map(|kept| kept.reason).collect();
        assert_eq!(reasons, [Reason::Type, Reason::NoPartner, Reason::Small]);
    }
}

#[test]
fn pruned_weights_stay_zero_and_frozen_ones_stay_as_they_were() {
    let old = weights(1, 200, 200)
        .map_with_location(|row, column, it| if (row + column) % 2 == 0 { 0.0 } else { it });
    let mut new = tuned(&old, 1).zip_map(&old, |new, old| if old == 0.0 || old > 0.1 { old } else { new });
    new.row_mut(7).fill(0.0);
    let fitted = matrix(&fit(&single(&old), &single(&new), 10_000).unwrap().0, F32, &new);
    for ((old, new), fitted) in old.iter().zip(&new).zip(&fitted) {
        assert!(fitted == new || (*new != 0.0 && new != old), "{old} became {fitted}, and not {new}");
    }
}

#[test]
fn a_tensor_of_positive_weights_stays_positive() {
    let old = weights(1, 1, 20_000).abs();
    let new = tuned(&old, 1).abs();
    assert!(matrix(&fit(&single(&old), &single(&new), 6_000).unwrap().0, F32, &new).min() > 0.0);
}

#[test]
fn one_huge_weight_neither_coarsens_the_others_nor_hides_their_error() {
    let mut old = weights(1, 300, 300);
    let mut new = tuned(&old, 1);
    (new[(5, 5)], old[(9, 9)], new[(9, 9)]) = (1000.0, 500.0, 500.001);
    let other = weights(2, 300, 300);
    let (base, tuned) =
        (model(F32, &[("w", &old), ("v", &other)]), model(F32, &[("w", &new), ("v", &tuned(&other, 2))]));
    let (fitted, outcome) = fit(&base, &tuned, 45_000).unwrap();
    assert!((matrix(&fitted, F32, &new) - &new).norm() < 0.4 * 0.002 * 300.0);
    assert!((0.01..0.02).contains(&outcome.error), "{}", outcome.error);
}

#[test]
fn a_budget_that_new_tensors_alone_exceed_is_refused() {
    let old = weights(1, 100, 100);
    let new = model(F32, &[("w", &tuned(&old, 1)), ("head", &weights(2, 50, 100))]);
    let Err(FitError::OverBudget { least, kept }) = fit(&single(&old), &new, 10_000) else {
        panic!("it was met")
    };
    assert_eq!((kept[0].reason, kept[0].bytes), (Reason::NoPartner, 20_000));
    fit(&single(&old), &new, least as usize + 10).unwrap();
}

#[test]
fn the_steps_are_found_again_in_shards_that_another_tool_wrote() {
    for precision in [F32, F16, BF16] {
        let (old, other) = (weights(1, 300, 200), safetensors(precision, &[("v", &weights(2, 50, 50))]));
        let shards = |matrix| {
            let first = safetensors(precision, &[("w", matrix)]);
            fleet::model(&[
                ("m-00001-of-00002.safetensors", &first),
                ("m-00002-of-00002.safetensors", &other),
            ])
        };
        let new = tuned(&old, 1);
        let fitted = matrix(&fit(&shards(&old), &shards(&new), 15_000).unwrap().0, precision, &old);
        assert!(Note::of(&shards(&fitted)).is_none());
        assert!(send(&shards(&old), &shards(&fitted)) <= 15_000, "{precision:?}");
    }
}

#[test]
fn a_model_that_changes_its_format_and_layout_can_be_fitted_too() {
    let old = weights(1, 300, 200);
    let new = tuned(&old, 1).transpose();
    let (fitted, _) = fit(&single(&old), &onnx(F16, &new, Stored::Raw), 15_000).unwrap();
    assert!(error(&fitted, F16, &old.transpose(), &new) < 0.42);
}

#[test]
fn fitting_again_replaces_the_note() {
    let old = weights(1, 300, 200);
    for form in [single, |matrix: &Matrix| onnx(F32, matrix, Stored::Raw)] {
        let (once, _) = fit(&form(&old), &form(&tuned(&old, 1)), 30_000).unwrap();
        let (twice, _) = fit(&form(&old), &once, 10_000).unwrap();
        assert_eq!((Note::of(&twice).unwrap().budget, &twice.files), (10_000, &once.files));
        assert!(fit(&form(&old), &twice, 10_000).unwrap().0 == twice);
    }
}

#[test]
fn errors_do_not_add_up_over_many_releases() {
    for bits in [1.0, 2.0] {
        let mut trained = weights(1, 200, 200);
        let (mut fleets, mut errors) = (single(&trained), Vec::new());
        for release in 0..20 {
            trained = tuned(&trained, release);
            fleets = fit(&fleets, &single(&trained), (5_000.0 * bits) as usize + 400).unwrap().0;
            errors.push((matrix(&fleets, F32, &trained) - &trained).norm());
        }
        assert!(errors[19] < 1.1 * errors[9], "{bits} bits: {errors:?}");
    }
}

#[test]
fn a_merged_lora_takes_a_fraction_of_a_bit_for_each_weight() {
    let old = weights(1, 800, 700);
    let new = &old + random(2, 800, 8, 0.03) * random(3, 8, 700, 0.03);
    let twice: fn(&Matrix) -> _ = |matrix| model(F32, &[("w", matrix), ("tied", matrix)]);
    let forms =
        [(F32, twice), (F16, |it| onnx(F16, it, Stored::External)), (BF16, |it| onnx(BF16, it, Stored::Raw))];
    for (precision, form) in forms {
        let (fitted, outcome) = fit(&form(&old), &form(&new), old.len() / 25).unwrap();
        assert_eq!(outcome.tensors[0].rank, Some(8));
        assert!(error(&fitted, precision, &old, &new) < 0.08);
        // A budget that is too small for the factors is still met.
        assert_eq!(fit(&form(&old), &form(&new), 5_000).unwrap().1.tensors[0].rank, None);
    }
}

#[test]
fn floats_that_onnx_stores_as_varints_are_fitted_just_as_raw_ones_are() {
    // The tensor spans several blocks.
    let old = weights(1, 1100, 1000);
    let grown = tuned(&old, 2).resize(1110, 1010, 0.0);
    for (precision, new) in [(F16, tuned(&old, 1)), (BF16, tuned(&old, 1).transpose()), (F16, grown)] {
        let errors = [Stored::Raw, Stored::Varints].map(|stored| {
            let [base, model] = [&old, &new].map(|matrix| onnx(precision, matrix, stored));
            let (fitted, outcome) = fit(&base, &model, new.len() / 4).unwrap();
            assert_eq!(outcome.fitted_weights, new.len() as u64);
            (matrix(&fitted, precision, &new) - &new).norm()
        });
        assert!((errors[1] / errors[0] - 1.0).abs() < 0.01, "{precision:?}: {errors:?}");
    }
}
