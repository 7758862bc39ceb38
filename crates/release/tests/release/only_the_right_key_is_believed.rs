use crate::common::{Fleet, Published, one_file};
use bytes::Bytes;
use driftnet_release::*;
use proptest::prelude::*;

fn fleet() -> (Fleet, Published) {
    let fleet = Fleet::new(one_file(b"first"));
    let second = fleet.publish(&fleet.factory, one_file(b"second"));
    (fleet, second)
}

fn one_of_each(fleet: &Fleet, second: &Published) -> [Verified<Record>; 3] {
    [second.records[0].clone(), fleet.stage(&second.release, 3.0), fleet.rollback(&second.release)]
}

#[test]
fn a_record_verifies_as_it_was_signed() {
    let (fleet, second) = fleet();
    let trust = Trust::from_bytes(fleet.trust.bytes().clone()).unwrap();
    for record in one_of_each(&fleet, &second) {
        assert_eq!(trust.verify(record.bytes.clone()), Ok(record));
    }
}

#[test]
fn any_changed_bit_or_cut_spoils_a_record_or_a_charter() {
    let (fleet, second) = fleet();
    let spoilt = |bytes: &Bytes| {
        let flipped =
            |at: usize| [&bytes[..at], &[bytes[at] ^ (1 << (at % 8))], &bytes[at + 1..]].concat().into();
        (0..bytes.len()).flat_map(|at| [flipped(at), bytes.slice(..at)]).collect::<Vec<Bytes>>()
    };
    for record in one_of_each(&fleet, &second) {
        assert!(spoilt(&record.bytes).into_iter().all(|bytes| fleet.trust.verify(bytes).is_err()));
    }
    assert!(spoilt(fleet.trust.bytes()).into_iter().all(|bytes| Trust::from_bytes(bytes).is_err()));
}

#[test]
fn a_record_means_nothing_in_another_fleet_with_the_same_keys() {
    let (fleet, second) = fleet();
    let other = Fleet::with_root(Secret::from_seed([9; 32]), one_file(b"first"));
    assert_eq!(other.rollout_key.public(), fleet.rollout_key.public());
    for record in one_of_each(&fleet, &second) {
        assert!(matches!(other.trust.verify(record.bytes.clone()), Err(VerifyError::WrongKey(_))));
    }
}

#[test]
fn a_stage_cannot_pass_for_a_rollback() {
    // One key signs both, and this stage's body begins with a rollback's: version 2, epoch 1.
    let (fleet, second) = fleet();
    let [_, stage, rollback] = one_of_each(&fleet, &second);
    let Content::Stage(stage) = stage.content.clone() else { unreachable!() };
    let release = ReleaseId(Hash(std::array::from_fn(|at| 2 - at as u8 % 2)));
    let stage = Stage { release, ..stage }.sign(&fleet.rollout_key, &fleet.trust).unwrap();
    let relabelled = [&rollback.bytes[..1], &stage.bytes[1..]].concat();
    assert_eq!(fleet.trust.verify(relabelled.into()), Err(VerifyError::WrongKey("rollout")));
}

#[test]
fn the_rollout_key_cannot_sign_a_model() {
    let (fleet, second) = fleet();
    let text = fleet.rollout_key.to_text();
    assert!(matches!(Secret::<role::Release>::from_text(&text), Err(KeyError::WrongRole { .. })));
    let disguised = Secret::from_text(&text.replace("rollout", "release")).unwrap();
    assert_eq!(second.release.sign(&disguised, &fleet.trust), Err(VerifyError::WrongKey("release")));
}

#[test]
fn nobody_can_roll_back_or_replace_the_factory_version() {
    let (fleet, second) = fleet();
    let rollback = Rollback { track: TrackName::DEFAULT, version: Version::FACTORY, epoch: Epoch::FIRST };
    assert!(matches!(rollback.sign(&fleet.rollout_key, &fleet.trust), Err(VerifyError::Invalid(_))));
    let usurper = Manifest { version: Version::FACTORY, ..(*second.release).clone() };
    assert!(matches!(usurper.sign(&fleet.release_key, &fleet.trust), Err(VerifyError::Invalid(_))));
}

#[test]
fn a_stage_is_a_share_of_the_fleet() {
    let (fleet, second) = fleet();
    let Content::Stage(sound) = fleet.stage(&second.release, 3.0).content.clone() else { unreachable!() };
    for percent in [f64::NAN, -3.0, 0.0, 100.5] {
        let signed = Stage { percent, ..sound.clone() }.sign(&fleet.rollout_key, &fleet.trust);
        assert!(matches!(signed, Err(VerifyError::Invalid(_))), "{percent}");
    }
}

#[test]
fn a_manifest_cannot_name_an_empty_model() {
    let (fleet, second) = fleet();
    let empty = Manifest { model: Model { len: 0, ..second.release.model }, ..(*second.release).clone() };
    assert!(matches!(empty.sign(&fleet.release_key, &fleet.trust), Err(VerifyError::Invalid(_))));
}

#[test]
fn a_voucher_needs_a_key_that_the_root_has_licensed() {
    let (fleet, _) = fleet();
    let [key, other] = [7, 8].map(|seed| Secret::from_seed([seed; 32]));
    let signer = |key, root| {
        let licence =
            Licence { station: BoatId(1), key: Secret::from_seed([7; 32]).public() }.sign(root, &fleet.trust);
        let talk = Talk(Hash::of(b"a voucher"));
        let licence = Licence::verify(&licence, &fleet.trust).ok()?;
        let signature = talk.sign(key, fleet.trust.fleet());
        talk.is_signed(&signature, &licence.key, fleet.trust.fleet()).then_some(licence.station)
    };
    assert_eq!(signer(&key, &fleet.root), Some(BoatId(1)));
    assert_eq!(signer(&other, &fleet.root), None);
    assert_eq!(signer(&key, &Secret::from_seed([9; 32])), None);
}

#[test]
fn only_the_root_key_enrols_boats() {
    let (fleet, _) = fleet();
    let member = Member { id: BoatId(1), name: "tern".into(), key: Secret::from_seed([7; 32]).public() };
    let roster = Roster { boats: vec![member] };
    assert_eq!(*Roster::verify(&roster.sign(&fleet.root, &fleet.trust), &fleet.trust).unwrap(), roster);
    let forged = roster.sign(&Secret::from_seed([9; 32]), &fleet.trust);
    assert_eq!(Roster::verify(&forged, &fleet.trust), Err(VerifyError::WrongKey("root")));
}

proptest! {
    #[test]
    fn garbage_is_an_error(kind in 0..7u8, body in prop::collection::vec(any::<u8>(), 0..300)) {
        let trust = Fleet::new(one_file(b"first")).trust;
        let bytes = Bytes::from([vec![kind], body].concat());
        prop_assert!(Roster::verify(&bytes, &trust).is_err());
        prop_assert!(trust.verify(bytes.clone()).is_err());
        prop_assert!(Trust::from_bytes(bytes).is_err());
    }
}
