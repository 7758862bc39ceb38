//! An honest history, with thieves who keep every retired key, told to a ledger in any order with any repeats.

use crate::bench::FLEET;
use crate::office::Office;
use bytes::Bytes;
use driftnet_node::Ledger;
use driftnet_release::{BoatId, Charter};
use proptest::{prelude::*, sample::Index};

/// Everything that anyone signed, oldest first. Each step is what to do, who does it, and to which release.
fn history(steps: &[(u8, Index, Index)]) -> Vec<Bytes> {
    let (mut signers, mut releases, mut signed) = (vec![Office::new()], Vec::new(), Vec::new());
    releases.push(signers[0].publish(2));
    signed.push(releases[0].records[0].clone());
    for (what, who, which) in steps {
        let who = if what % 2 == 0 { 0 } else { who.index(signers.len()) };
        signed.push(match what / 2 {
            0 => {
                releases.push(signers[who].publish(2 + releases.len() as u32));
                releases.last().unwrap().records[0].clone()
            }
            1 => signers[who].stage(which.get(&releases)),
            2 => signers[who].rollback(which.get(&releases)),
            _ if what % 2 == 0 => {
                signers.push(signers[0].clone());
                signers[0].rotate()
            }
            _ => signers[0].revoke(2),
        });
    }
    signed.into_iter().map(|record| record.bytes.clone()).collect()
}

/// Like gossip, offers again whatever was refused, until nothing more is taken.
fn merge(offered: &[Bytes]) -> Ledger {
    let mut ledger = Ledger::with_records(FLEET.trust.clone(), []);
    let mut offer = |bytes: &&Bytes| {
        let forbidden: Vec<_> =
            ledger.releases().into_iter().filter(|r| ledger.is_rolled_back(r)).cloned().collect();
        let Ok(record) = ledger.trust().verify((*bytes).clone()) else { return false };
        let taken = ledger.insert(record);
        assert!(forbidden.iter().all(|release| ledger.is_rolled_back(release)), "a rollback was undone");
        taken
    };
    while offered.iter().filter(&mut offer).count() > 0 {}
    ledger
}

fn state(ledger: &Ledger) -> impl PartialEq + std::fmt::Debug + use<> {
    let describe =
        |release| (ledger.is_rolled_back(release), ledger.allows(release, BoatId(1)), release.id());
    let releases: Vec<_> = ledger.releases().into_iter().map(describe).collect();
    let ids: Vec<_> = ledger.records().map(|record| record.id).collect();
    (ids, releases, ledger.digest(), ledger.trust().keys(), ledger.trust().generation())
}

proptest! {
    #[test]
    fn what_is_out_of_the_window_has_no_bearing_on_the_digest(
        steps in prop::collection::vec(any::<(u8, Index, Index)>().prop_map(|(a, b, c)| (a % 6, b, c)), 0..80),
        forgotten in prop::collection::vec(any::<bool>(), 81),
    ) {
        let trust = Charter { history: 2, ..*FLEET.trust.charter() }.sign(&FLEET.root).unwrap();
        let records = history(&steps).into_iter().map(|bytes| trust.verify(bytes).unwrap());
        let whole = Ledger::with_records(trust.clone(), records);
        let compared: Vec<_> = whole.compared().collect();
        let kept = whole.records().zip(forgotten).filter(|(record, gone)| !gone || compared.contains(record));
        let part = Ledger::with_records(trust, kept.map(|(record, _)| record.clone()));
        prop_assert_eq!(part.digest(), whole.digest());
    }

    #[test]
    fn any_order_and_any_repeats_give_one_state_and_a_restart_gives_it_too(
        steps in prop::collection::vec(any::<(u8, Index, Index)>().prop_map(|(a, b, c)| (a % 8, b, c)), 0..20),
        places in prop::collection::vec(any::<u16>(), 60),
    ) {
        let signed = history(&steps);
        let mut shuffled: Vec<_> = places.iter().zip(signed.iter().cycle()).collect();
        shuffled.sort_by_key(|(place, _)| *place);
        let shuffled: Vec<_> = shuffled.into_iter().map(|(_, bytes)| bytes.clone()).collect();
        let expected = state(&merge(&signed));
        prop_assert_eq!(&state(&merge(&shuffled)), &expected);

        let mut trust = FLEET.trust.clone();
        let records = trust.replay(shuffled);
        prop_assert_eq!(&state(&Ledger::with_records(trust, records)), &expected);
    }
}
