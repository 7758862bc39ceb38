use crate::common::noise;
use bytes::Bytes;
use driftnet_release::*;
use proptest::prelude::*;

fn coded(len: usize, expansion: u8) -> (Vec<u8>, Code, Vec<Symbol>) {
    let (chunk, code) = (noise(1, len), Code::new(len, expansion));
    let symbols = code.encode(&chunk, 0..code.length());
    (chunk, code, symbols)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_k_decode_and_fewer_do_not(len in 1..80_000usize, expansion in Code::EXPANSIONS, seed: u8) {
        let (chunk, code, mut symbols) = coded(len, expansion);
        symbols.sort_by_cached_key(|symbol| Hash::of(&[&[seed][..], &symbol.number.to_le_bytes()].concat()));
        let k = usize::from(code.needed());
        prop_assert_eq!(code.decode(&symbols[..k]), Some(chunk.into()));
        prop_assert_eq!(code.decode(&symbols[..k - 1]), None);
    }

    #[test]
    fn any_k_of_each_half_decode_beside_whole_symbols(len in 1..80_000usize, whole in 0..=4usize, seed: u8) {
        let (chunk, code, mut symbols) = coded(len, 3);
        let mut shuffle = |salt: u8, skipped: usize| {
            symbols[skipped..].sort_by_cached_key(|it| Hash::of(&[[seed, salt], it.number.to_le_bytes()].concat()));
            symbols[skipped..].to_vec()
        };
        let (k, whole) = (usize::from(code.needed()), usize::from(code.needed()) * whole / 5);
        let mut given = shuffle(2, 0)[..whole].to_vec();
        for half in Half::BOTH {
            given.extend(shuffle(half as u8, whole)[..k - whole].iter().flat_map(|it| it.only(half)));
        }
        prop_assert_eq!(code.decode(&given), Some(chunk.into()));
        prop_assert_eq!(code.decode(&given[..given.len() - 1]), None);
    }

    #[test]
    fn a_symbol_does_not_depend_on_which_others_were_asked_for(len in 1..80_000usize, a: u16, b: u16) {
        let (chunk, code, symbols) = coded(len, 3);
        let [a, b] = [a, b].map(|end| end % (code.length() + 1));
        let (start, end) = (a.min(b), a.max(b));
        prop_assert_eq!(&code.encode(&chunk, start..end), &symbols[usize::from(start)..usize::from(end)]);
    }
}

#[test]
fn the_largest_chunk_decodes_from_repair_symbols_alone() {
    let (chunk, code, symbols) = coded(2 << 20, 8);
    assert_eq!(code.decode(&symbols[symbols.len() - usize::from(code.needed())..]), Some(chunk.into()));
}

#[test]
fn one_bad_symbol_is_an_error() {
    let (chunk, code, symbols) = coded(10_000, 2);
    let good = &symbols[3..][..usize::from(code.needed())];
    let decode = |symbols: &[Symbol]| Chunk::decode(symbols, code, Hash::of(&chunk), &Direct);
    assert!(decode(good).is_ok());
    let wrong =
        Symbol { number: good[0].number, xor: XorSet::NONE, half: None, bytes: noise(2, SYMBOL_SIZE).into() };
    let short = Symbol { number: good[0].number, xor: XorSet::NONE, half: None, bytes: Bytes::new() };
    let beyond = Symbol { number: u16::MAX, xor: XorSet::NONE, half: None, bytes: good[0].bytes.clone() };
    let mislabelled = Symbol { half: Some(Half::First), ..good[0].clone() };
    for bad in [wrong, short, mislabelled, beyond, good[1].clone()] {
        assert_eq!(decode(&[&[bad], &good[1..]].concat()), Err(BadChunk));
    }
}
