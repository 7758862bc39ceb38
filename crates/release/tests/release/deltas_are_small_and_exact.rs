use crate::common::{Fleet, Published, model, noise, one_file, overwritten};
use bytes::Bytes;
use driftnet_release::*;
use proptest::prelude::*;

/// Each block that the delta makes from `base`, or `None` if its head is unusable.
fn apply(base: &MemoryModel, new: &Published) -> Option<Vec<Option<Bytes>>> {
    let fetch = |number| new.chunks.get(usize::from(number)).cloned();
    let mut patch = Patch::open(&new.release, &Index::of(base, &Direct).unwrap(), fetch, &Direct)?;
    assert_eq!(patch.index().files(), new.model.files);
    let read = |range: std::ops::Range<u64>| (range.end <= base.size()).then(|| base.read(range).unwrap());
    let numbers = 0..new.model.blocks.len() as u16;
    Some(numbers.map(|number| patch.block(number, read).map(|block| block.bytes.clone())).collect())
}

/// Checks the round trip, and returns the delta's length.
fn delta_len(base: MemoryModel, new: MemoryModel) -> usize {
    hinted_len(base, new, &[])
}

fn hinted_len(base: MemoryModel, new: MemoryModel, hints: &[Hint]) -> usize {
    let fleet = Fleet::new(base);
    let new = fleet.publish_with(&fleet.factory, new, hints);
    let made = apply(&fleet.factory.model, &new).unwrap();
    assert!(made.into_iter().eq(new.model.blocks.iter().cloned().map(Some)));
    new.release.layout(Part::Delta).len as usize
}

#[test]
fn changed_runs_cost_their_own_length_within_a_thousandth() {
    let base = noise(1, 12_000_000);
    let runs = [(0, 300_000), (300_100, 1), (1_000_000, 1_000_000), (5_555_555, 77), (11_900_000, 100_000)];
    let new = runs.iter().fold(base.clone(), |bytes, (at, len)| overwritten(&bytes, *at, *len));
    let changed: usize = runs.iter().map(|(_, len)| len).sum();
    assert!(delta_len(one_file(&base), one_file(&new)) < changed + changed / 1000);
}

#[test]
fn an_unchanged_block_costs_one_byte() {
    let base = one_file(&noise(1, 10 * BLOCK_SIZE));
    assert!(delta_len(base.clone(), base) < 20);
}

#[test]
fn an_insertion_or_a_cut_does_not_cost_what_follows_it() {
    let base = noise(1, 5_000_000);
    let longer = [&base[..123_457], &noise(2, 10_001), &base[123_457..]].concat();
    assert!(delta_len(one_file(&base), one_file(&longer)) < 10_001 + 500);
    assert!(delta_len(one_file(&longer), one_file(&base)) < 500);
}

#[test]
fn renamed_and_reordered_files_cost_almost_nothing() {
    let (a, b) = (noise(1, 1_500_000), noise(2, 700_000));
    let new = model(&[("0/was-b", &b), ("bin/empty", b""), ("was-a", &a)]);
    assert!(delta_len(model(&[("a", &a), ("b", &b)]), new) < 500);
}

#[test]
fn the_same_new_bytes_are_sent_once_under_any_names() {
    let (base, large, small) = (one_file(&noise(1, 1000)), noise(2, 2_500_000), noise(3, 5000));
    let copies = model(&[("a", &small), ("b", &large), ("c", &small), ("d", &large), ("e", &large)]);
    assert!(delta_len(base.clone(), copies) < large.len() + small.len() + 1000);
    let wrapped = [&noise(4, 777), &large[..], &noise(5, 333)].concat();
    assert!(delta_len(base, model(&[("a.pt", &wrapped), ("a.safetensors", &large)])) < large.len() + 50_000);
}

#[test]
fn tuned_numbers_cost_as_little_when_written_as_varints() {
    let old: Vec<i16> = noise(1, 2_000_000).chunks(2).map(|it| i16::from_le_bytes([it[0], it[1]])).collect();
    let new: Vec<i16> =
        old.iter().zip(noise(2, old.len())).map(|(old, by)| old.wrapping_add(i16::from(by % 4))).collect();
    for (mask, count) in [(0xffff, old.len()), (u64::MAX, 300_000)] {
        let write = |numbers: &[i16]| -> Vec<u8> {
            numbers[..count]
                .iter()
                .flat_map(|it| postcard::to_stdvec(&(*it as u64 & mask)).unwrap())
                .collect()
        };
        let (old, new) = (write(&old), write(&new));
        for origin_len in [old.len(), 1000] {
            let hint = Hint {
                range: 0..new.len() as u64,
                width: Width::Two,
                origin: Some(0),
                varints: Some(origin_len as u64),
                derived: None,
            };
            let len = hinted_len(one_file(&old), one_file(&new), &[hint]);
            assert!(len < count / 3 || origin_len == 1000, "{len} bytes for {count} changes of two bits");
        }
    }
}

#[test]
fn an_empty_folder_is_an_entry_with_nothing_in_it() {
    let index = |files: &[(&str, &[u8])]| Index::of(&model(files), &Direct).is_ok();
    assert!(index(&[("a/1/", b""), ("b", b"1")]));
    for entries in [
        [("a/", &b""[..]), ("a/b", b"1")],
        [("a", b"1"), ("a/", b"")],
        [("a/", b"1"), ("b", b"1")],
        [("../", b""), ("b", b"1")],
    ] {
        assert!(!index(&entries), "{entries:?}");
    }
}

#[test]
fn new_bytes_are_compressed_where_that_helps() {
    assert!(delta_len(one_file(b"x"), one_file(&b"kestrel ".repeat(300_000))) < 1000);
}

const WIDTHS: [(Width, usize); 4] = [(Width::One, 1), (Width::Two, 2), (Width::Four, 4), (Width::Eight, 8)];

/// Each number of `size` bytes moves by -2 to 1, with carries and wrapping.
fn nudged(numbers: &[u8], size: usize) -> Vec<u8> {
    let nudge = |(number, by): (&[u8], u8)| {
        let number = number.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte));
        number.wrapping_add_signed(i64::from(by % 4) - 2).to_le_bytes().into_iter().take(size)
    };
    numbers.chunks(size).zip(noise(9, numbers.len())).flat_map(nudge).collect()
}

#[test]
fn a_tuned_tensor_costs_only_the_bits_that_moved_wherever_it_lies() {
    let old = noise(1, 2_400_000);
    for (width, size) in WIDTHS {
        let (base, new) = ([&b"ab"[..], &old].concat(), [&b"abcde"[..], &nudged(&old, size)].concat());
        let hint = Hint { range: 5..new.len() as u64, width, origin: Some(2), varints: None, derived: None };
        let two_bits_each = old.len() / size / 4;
        let len = hinted_len(one_file(&base), one_file(&new), &[hint]);
        assert!(len < two_bits_each + two_bits_each / 4, "{width:?}: {len}");
    }
}

#[test]
fn a_base_that_is_not_the_release_is_refused() {
    let fleet = Fleet::new(one_file(b"first"));
    let packed = pack(
        &fleet.factory.release,
        &one_file(b"rotten"),
        &one_file(b"new"),
        &[],
        |_| unreachable!(),
        |_, _| {},
    );
    assert!(matches!(packed, Err(ModelError::WrongBase)));
}

#[test]
fn paths_that_could_leave_the_folder_or_collide_are_refused() {
    let too_long = "x".repeat(256);
    let alone = ["", "/etc/passwd", "../up", "a/../../up", "a//b", "./a", "a/", "a\0", &too_long]
        .map(|path| vec![path]);
    for paths in alone.into_iter().chain([vec!["a", "a"], vec!["b", "a"], vec!["a", "a.b", "a/b"]]) {
        let files: Vec<_> = paths.iter().map(|path| (*path, &b"x"[..])).collect();
        assert!(matches!(Index::of(&model(&files), &Direct), Err(ModelError::BadPath(_))), "{paths:?}");
    }
    assert!(matches!(Index::of(&one_file(b""), &Direct), Err(ModelError::Empty)));
}

/// The publisher's mistake: other bytes, signed as the delta.
fn resigned(fleet: &Fleet, honest: &Published, bytes: Vec<u8>) -> Published {
    let (mut manifest, hash) = ((*honest.release).clone(), Hash::of(&bytes));
    let delta = manifest.delta.as_mut().unwrap();
    (delta.len, delta.chunks) = (bytes.len() as u64, vec![hash]);
    let chunks = vec![Chunk::verify(bytes.into(), hash, &Direct).unwrap()];
    Published { release: fleet.sign(&manifest).0, chunks, ..honest.clone() }
}

#[test]
fn a_malformed_delta_gives_the_right_block_or_none() {
    let base = noise(1, 20_000);
    let fleet = Fleet::new(one_file(&base));
    for literals in [noise(2, 50), vec![7; 500], nudged(&base[..400], 4)] {
        let hint = Hint {
            range: 11_000..11_000 + literals.len() as u64,
            width: Width::Four,
            origin: Some(0),
            varints: None,
            derived: None,
        };
        let honest =
            fleet.publish_with(&fleet.factory, model(&[("a", &base[9000..]), ("b", &literals)]), &[hint]);
        let bytes = &honest.chunks[0].bytes;
        for at in 1..bytes.len() {
            let with = |patch: &[u8]| [&bytes[..at - 1], patch, &bytes[at..]].concat();
            let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
            for bytes in [with(&[0]), with(&[0xff]), with(&huge), with(&huge[6..]), bytes[..at].to_vec()] {
                let made = apply(&fleet.factory.model, &resigned(&fleet, &honest, bytes));
                assert!(made.into_iter().flatten().flatten().all(|block| block == honest.model.blocks[0]));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_splice_of_old_new_and_blank_bytes_comes_back_exactly(
        base_len in 1..2_500_000usize,
        pieces in prop::collection::vec((0..4u8, any::<usize>(), prop_oneof![1..100usize, 1..900_000usize]), 1..8),
    ) {
        let base = [noise(1, base_len), vec![0; base_len % 50_000]].concat();
        let new = pieces.iter().flat_map(|&(kind, from, len)| match kind {
            0 => noise(from as u64, len),
            1 => vec![0; len],
            _ => base[from % base.len()..].iter().copied().take(len).collect(),
        });
        let new: Vec<u8> = new.collect();
        let (first, second) = new.split_at(pieces[0].1 % new.len());
        delta_len(one_file(&base), model(&[("a", first), ("b/c", second)]));
    }

    #[test]
    fn any_hints_give_the_exact_model_and_never_a_larger_delta(
        tensors in prop::collection::vec((0..4usize, 0..4u8, prop_oneof![0..40usize, 0..400_000usize]), 1..8),
    ) {
        let (base, mut new, mut hints) = (noise(1, 500_000), vec![0], Vec::new());
        for (width, change, len) in tensors {
            let ((width, size), start) = (WIDTHS[width], new.len() as u64);
            new.extend(match change {
                0 => base[..len].to_vec(),
                1 => noise(2, len).iter().map(|byte| byte % 4).collect(),
                _ => nudged(&base[..len], size),
            });
            let origin = [Some(0), None, Some(0), Some(77)][usize::from(change)];
            hints.push(Hint { range: start..new.len() as u64, width, origin, varints: None, derived: None });
        }
        let plain = delta_len(one_file(&base), one_file(&new));
        prop_assert!(hinted_len(one_file(&base), one_file(&new), &hints) <= plain);
    }

    #[test]
    fn garbage_is_not_an_index(body in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..100)) {
        let bytes = Bytes::from([vec![1], body].concat());
        let model = Model { len: 1, index: Hash::of(&bytes), index_len: bytes.len() as u32 };
        prop_assert_eq!(Index::parse(&Chunk::verify(bytes, model.index, &Direct).unwrap(), &model), None);
    }
}

#[test]
fn a_recipe_that_copies_from_beyond_a_base_in_memory_gets_an_error() {
    assert!(one_file(b"short").read(2..7000).is_err());
}
