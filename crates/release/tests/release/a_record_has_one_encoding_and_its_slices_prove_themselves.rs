use crate::common::{Fleet, one_file};
use driftnet_release::*;
use ed25519_dalek::{Signer, SigningKey};

#[test]
fn no_other_spelling_is_believed_even_under_the_right_key() {
    let fleet = Fleet::new(one_file(b"model"));
    let sign = |statement: &[u8]| {
        let name = Hash::of(&[b"driftnet statement 1", &fleet.trust.fleet().0.0[..], statement].concat());
        let signature = SigningKey::from_bytes(&[3; 32]).sign(&name.0).to_bytes();
        fleet.trust.verify([statement, &signature].concat().into()).map(drop)
    };
    let stage =
        |boats: &[u8]| [&[4][..], &[0; 32], &[2, 1], &50_f64.to_le_bytes(), &[1], boats, &[1, 1, 0]].concat();
    assert_eq!(sign(&stage(&[1, 2])), Ok(()));
    let (trailing_byte, long_varint, empty_end) =
        ([stage(&[1, 2]), vec![0]].concat(), stage(&[0x81, 0, 2]), stage(&[2, 2, 0]));
    for statement in [trailing_byte, long_varint, empty_end, vec![5, 2, 1, 0], vec![5, 0x82, 0, 1]] {
        assert_eq!(sign(&statement), Err(VerifyError::Malformed), "{statement:?}");
    }
    assert_eq!(sign(&[5, 2, 1]), Ok(()));
}

#[test]
fn slices_of_any_length_join_up_and_an_altered_one_is_of_no_signed_record() {
    let fleet = Fleet::new(one_file(b"model"));
    for chunks in (45..300).chain([8192]) {
        let cut = Cut { chunk_size: 1000, expansion: 2 };
        let base = fleet.factory.release.id();
        let delta =
            Some(Delta { base, len: chunks as u64 * 1000, cut, chunks: vec![Hash::of(b"chunk"); chunks] });
        let (_, record) =
            fleet.sign(&Manifest { version: Version(2), delta, ..(*fleet.factory.release).clone() });
        let count = Slice::count(record.bytes.len());
        let mut slices = Vec::new();
        for number in 0..count {
            let mut bytes = Slice::cut(&record, fleet.trust.fleet(), number).to_vec();
            let slice = Slice::open(number, count, &bytes).unwrap();
            assert!(slice.record == record.id && bytes.len() <= 1400);
            // Whatever place and count it claims, it can pass only for what it is.
            for (number, count) in (0..12).flat_map(|number| (0..12).map(move |count| (number, count))) {
                assert!(
                    Slice::open(number, count, &bytes)
                        .is_none_or(|other| other.record != record.id || other == slice)
                );
            }
            let at = chunks * 7 % bytes.len();
            bytes[at] ^= 1;
            let altered = Slice::open(number, count, &bytes).unwrap();
            assert_eq!(fleet.trust.signer_of(altered.record, &altered.signature), None);
            slices.push(slice);
        }
        assert!(fleet.trust.signer_of(record.id, &slices[0].signature).is_some());
        assert_eq!(Slice::join(slices.iter().map(|slice| &slice.chunk), &slices[0].signature), record.bytes);
    }
}
