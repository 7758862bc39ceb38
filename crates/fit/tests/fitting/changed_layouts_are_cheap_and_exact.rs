use driftnet_release::Precision::{BF16, F16, F32};

use crate::models::{fit, model, send, tensor, tuned, weights};

#[test]
fn unchanged_weights_cost_next_to_nothing_in_any_layout() {
    // The second shape has rows that are too long to be read whole when it is transposed.
    for old in [weights(1, 700, 500), weights(1, 120, 3001)] {
        let (base, (rows, columns)) = (model(F32, &[("w", &old)]), old.shape());
        let resized = |rows, columns| old.clone().resize(rows, columns, 0.25);
        let layouts = [
            old.clone(),
            old.transpose(),
            resized(rows + 8, columns),
            resized(rows - 8, columns),
            resized(rows, columns + 3),
            resized(rows, columns - 3),
            resized(rows + 8, columns).transpose(),
            resized(rows, columns - 3).transpose(),
        ];
        for (new, precision) in
            layouts.iter().flat_map(|new| [F32, F16, BF16].map(|precision| (new, precision)))
        {
            let len = send(&base, &model(precision, &[("renamed", new)]));
            assert!(len < 8000, "{len} bytes for {:?} in {precision:?}", new.shape());
        }
    }
}

#[test]
fn tuned_tensors_find_their_partners_when_their_names_shift() {
    let [a, b, c] = [1, 2, 3].map(|seed| weights(seed, 100, 100));
    let [x, y, z] = [tuned(&a, 1), tuned(&b, 2), tuned(&c, 3)];
    let base = model(F32, &[("1", &a), ("2", &b), ("3", &c)]);
    let plain = send(&base, &model(F32, &[("1", &x), ("2", &y), ("3", &z)]));
    let shifted = send(&base, &model(F32, &[("1", &z), ("2", &y.transpose()), ("prefix.3", &x)]));
    assert!(shifted < plain + plain / 100, "{shifted} for {plain}");
}

#[test]
fn a_narrow_tensor_is_not_taken_for_its_own_transpose_by_a_corner() {
    let mut old = weights(1, 2, 4096);
    old[(0, 1)] = old[(1, 0)] + 0.001;
    let mut new = old.clone();
    new.set_row(0, &tuned(&old, 1).row(0));
    (new[(0, 0)], new[(0, 1)]) = (old[(0, 0)], old[(1, 0)]);
    let [base, new] = [&old, &new].map(|it| model(F32, &[("w", it)]));
    let (hints, _) = driftnet_tensors::hints(&base, &new);
    assert!(hints.iter().filter_map(|it| it.derived.as_ref()).all(|it| !it.view.is_transposed));
    let frozen = |model| tensor(model, "w").split_off(4 * 4096);
    assert!(frozen(&fit(&base, &new, 6_000).unwrap().0) == frozen(&new));
}

#[test]
fn a_mask_of_huge_whole_numbers_is_never_rounded() {
    let old = weights(1, 200, 200);
    let mut new = tuned(&old, 1);
    new.row_mut(0).fill(-1.234_567e10);
    let [base, new] = [&old, &new].map(|it| model(F32, &[("w", it)]));
    let mask = |model| tensor(model, "w")[..4 * 200].to_vec();
    assert!(mask(&fit(&base, &new, 25_000).unwrap().0) == mask(&new));
    assert!(!driftnet_tensors::may_be_rounded(0.1, -1e10));
}

#[test]
fn a_complex_tensor_is_never_rounded_and_may_grow() {
    let (table, old) = (weights(1, 64, 64), weights(2, 200, 200));
    let base = model(F32, &[("complex", &table), ("w", &old)]);
    let grown = table.clone().resize(128, 64, 0.25);
    assert!(send(&base, &model(F32, &[("complex", &grown), ("w", &old)])) < 1_000);
    for table in [tuned(&table, 1), grown, table] {
        let new = model(F32, &[("complex", &table), ("w", &tuned(&old, 2))]);
        assert!(tensor(&fit(&base, &new, 25_000).unwrap().0, "complex") == tensor(&new, "complex"));
    }
}

#[test]
fn a_hint_that_leads_outside_the_base_costs_only_bytes() {
    let old = weights(1, 100, 100);
    let [base, new] = [&old, &tuned(&old, 1).transpose()].map(|it| model(F32, &[("w", it)]));
    let (mut hints, _) = driftnet_tensors::hints(&base, &new);
    hints[0].derived.as_mut().unwrap().view.start += 1_000;
    assert!(driftnet_release::delta_len(&base, &new, &hints, u64::MAX, |_, _| {}).unwrap() < 40_000);
}
