//! A missing-report list has room for one page of boat numbers, so shore sends the pages in turn.

use std::collections::BTreeSet;

use driftnet_release::{BoatId, Change, Member};

use crate::shore_alone::{BOATS, FLEET, ShoreAlone, key};

#[test]
fn every_boat_that_it_has_not_heard_is_awaited_within_a_minute() {
    let (mut shore, recruits) = (ShoreAlone::new(), [4095, 4096, 4999, 5000, 12_345, u16::MAX]);
    let member = |id| Member { id: BoatId(id), name: format!("boat{id}"), key: key(id).public() };
    let enrolment = Change::Enrol { boats: recruits.map(member).into(), frame_key: None };
    shore.submit(&enrolment.sign(&FLEET.root, &FLEET.trust).unwrap()).unwrap().unwrap();
    let mut awaited = BTreeSet::new();
    for _ in 0..60 {
        shore.wait(1);
        awaited.extend(shore.missing_list.awaited.iter());
    }
    assert_eq!(awaited, (1..=BOATS).chain(recruits).collect());
}
