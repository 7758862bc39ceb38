//! A change that names more boats than one record holds is signed in parts.

use driftnet_release::*;

use crate::common::{Fleet, noise, one_file};

fn key(station: u16) -> Secret<role::Boat> {
    Secret::from_seed(Hash::of(&station.to_le_bytes()).0)
}

fn roster(boats: u16) -> Roster {
    let member = |id| Member { id: BoatId(id), name: format!("{id:063}"), key: key(id).public() };
    Roster { boats: (1..=boats).map(member).collect() }
}

fn fleet() -> Fleet {
    Fleet::new(one_file(&noise(0, 100)))
}

fn amend(fleet: &mut Fleet, change: Change) -> Vec<Verified<Record>> {
    let parts = change.sign_in_parts(&fleet.root, &fleet.trust).unwrap();
    assert!(parts.iter().all(|part| fleet.trust.amend(part)));
    parts
}

fn revocation(boats: impl IntoIterator<Item = u16>, roster: &Roster) -> Change {
    Change::revoke(boats.into_iter().map(BoatId).collect(), roster, key(0).public(), [[1; 32], [2; 32]])
}

fn has_the_new_key(trust: &Trust, station: u16) -> bool {
    trust.frame_key(BoatId(station), &key(station)) == Some((Generation(1), FrameKey([1; 32])))
}

#[test]
fn a_revocation_that_fits_stays_one_record() {
    assert_eq!(amend(&mut fleet(), revocation([7], &roster(8500))).len(), 1);
}

#[test]
fn the_largest_fleet_can_revoke_one_boat_or_nearly_all() {
    let roster = roster(u16::MAX);
    for revoked in [7..=7, 7..=58_000] {
        let mut fleet = fleet();
        amend(&mut fleet, revocation(revoked.clone(), &roster));
        for station in (0..=u16::MAX).step_by(97).chain([7, 1999, 2000, 2001, u16::MAX]) {
            let is_revoked = revoked.contains(&station);
            assert_eq!(has_the_new_key(&fleet.trust, station), !is_revoked, "{station}");
            assert_eq!(fleet.trust.shuts_out(BoatId(station), &key(station)), is_revoked, "{station}");
        }
    }
}

#[test]
fn a_boat_that_awaits_its_part_is_not_shut_out() {
    let mut fleet = fleet();
    let parts = revocation([9000], &roster(10_000)).sign_in_parts(&fleet.root, &fleet.trust).unwrap();
    for part in &parts {
        assert!(!has_the_new_key(&fleet.trust, 10_000));
        fleet.trust.amend(part);
        assert!(!fleet.trust.shuts_out(BoatId(10_000), &key(10_000)));
        assert!(fleet.trust.shuts_out(BoatId(9000), &key(9000)));
    }
    assert!(has_the_new_key(&fleet.trust, 10_000));
}

#[test]
fn every_licence_of_the_largest_fleet_outlives_its_root_and_no_other_does() {
    let (mut fleet, roster) = (fleet(), roster(u16::MAX));
    amend(&mut fleet, Change::roll_call(&roster, key(0).public()));
    let keys = Keys { root: Secret::from_seed([9; 32]).public(), ..fleet.trust.keys() };
    amend(&mut fleet, Change::Rotate(Rotation { keys, releases: [].into(), stages: [].into() }));
    let stands = |station, holder| {
        let licence = Licence { station: BoatId(station), key: key(holder).public() };
        Licence::verify(&licence.sign(&fleet.root, &fleet.trust), &fleet.trust).is_ok()
    };
    assert!([0, 1, 2000, 2001, 30_000, u16::MAX].into_iter().all(|station| stands(station, station)));
    assert!(!stands(30_000, 1));
    assert_eq!(roster.amended(&fleet.trust), roster, "a roll call enrols nobody");
}

#[test]
fn thousands_can_be_enrolled_at_once_after_a_revocation() {
    let (mut fleet, all) = (fleet(), roster(5000));
    let founders = Roster { boats: all.boats[..3].to_vec() };
    amend(&mut fleet, revocation([2], &founders));
    let boats = all.boats[3..].to_vec();
    let envelopes =
        Envelopes::seal(&FrameKey([1; 32]), [3; 32], boats.iter().map(|boat| (boat.id, boat.key)));
    amend(&mut fleet, Change::Enrol { boats, frame_key: Some(envelopes) });
    assert_eq!(founders.amended(&fleet.trust).boats.len(), 4999);
    assert!([1, 4, 2003, 2004, 5000].into_iter().all(|boat| has_the_new_key(&fleet.trust, boat)));
}
