//! Recipes that are written by hand from crates/store/README.md.
//! Boats at sea follow them, so their results must never change.

use driftnet_release::*;

use crate::common::{Fleet, one_file};

/// Whether a delta of this one recipe makes `new` of `base`.
fn makes(base: &[u8], recipe: &[u8], new: &[u8]) -> bool {
    let fleet = Fleet::new(one_file(base));
    let mut manifest = (*fleet.publish(&fleet.factory, one_file(new)).release).clone();
    let head = (Some(one_file(new).files), vec![Some((Hash::of(new), recipe.len()))]);
    let head = postcard::to_stdvec(&head).unwrap();
    let bytes = [&[1, head.len() as u8, 0, 0, 0][..], &head, recipe].concat();
    let (delta, hash) = (manifest.delta.as_mut().unwrap(), Hash::of(&bytes));
    (delta.len, delta.chunks) = (bytes.len() as u64, vec![hash]);
    let (chunk, base) = (Chunk::verify(bytes.into(), hash, &Direct).ok(), &fleet.factory.model);
    let patch =
        Patch::open(&fleet.sign(&manifest).0, &Index::of(base, &Direct).unwrap(), |_| chunk.clone(), &Direct);
    patch.unwrap().block(0, |range| base.read(range).ok()).is_some()
}

fn floats(values: &[f32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

/// The base, the recipe and the new model.
fn on_a_grid() -> [Vec<u8>; 3] {
    let recipe = [
        &[1, 5][..],               // One step, with a view
        &[0, 2, 2, 2, 3, 1],       // at 0, from 2 by 2 to 2 by 3, transposed,
        &[0, 0, 1, 0],             // of floats, from fp32 to fp16, with no factors.
        &[0, 12],                  // From its first number, make 12 bytes
        &[1, 0x80, 0x7f],          // on a grid whose step is 1.
        &[0, 4],                   // The literals are raw, with four digits to a byte.
        &[0b11_10_10_10, 0b11_00], // The codes are 1, 1, 1, an escape, 0 and an escape.
        &[5, 255, 0x01, 0x7e],     // The escapes are -3, and a whole NaN.
    ];
    // In fp16, 2049 and 2051 lie halfway between two numbers, and go to the even ones, 2048 and 2052.
    let new: [u16; 6] = [0x6800, 0x6802, 0x3c00, 0xc100, 0x0001, 0x7e01];
    [
        floats(&[2048.0, 0.5, 2050.0, 6e-8]),
        recipe.concat(),
        new.into_iter().flat_map(u16::to_le_bytes).collect(),
    ]
}

fn with_factors() -> [Vec<u8>; 3] {
    // The scale is 3. The rows' factors are 1 and -2, and the columns' are 4 and 0.
    let text = b"+1URXT";
    let recipe = [
        &[2, 0, 6][..],            // Two steps: 6 literals,
        &[5, 0, 2, 2, 2, 2, 0],    // and a view at 0, of 2 by 2,
        &[0, 0, 0, 1, 0, 1, 0xfd], // in fp32, with factors at 0, of rank 1, in eighths.
        &[0, 16, 0, 0], // From its first number, make 16 bytes, with no grid. The literals are raw.
        text,
        &[0; 16],
    ];
    [floats(&[1.0, 2.0, 4.0, 8.0]), recipe.concat(), [&text[..], &floats(&[2.5, 2.0, 1.0, 8.0])].concat()]
}

#[test]
fn each_recipe_gives_its_model() {
    for [base, recipe, new] in [on_a_grid(), with_factors()] {
        assert!(makes(&base, &recipe, &new));
    }
}

#[test]
fn a_damaged_recipe_is_refused_without_a_panic() {
    let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    for [base, recipe, new] in [on_a_grid(), with_factors()] {
        for at in 0..recipe.len() {
            assert!(!makes(&base, &recipe[..at], &new));
            for damage in [&[0][..], &[1], &[0x80], &[0xff, 0xff, 0xff, 0xff, 0xf], &huge] {
                makes(&base, &[&recipe[..at], damage, &recipe[at + 1..]].concat(), &new);
            }
        }
    }
}
