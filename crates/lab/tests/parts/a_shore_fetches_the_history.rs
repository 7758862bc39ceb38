//! A shore fetches the others' history as soon as it meets them, and says that it is behind until it has.

use std::collections::BTreeMap;

use driftnet_history::{Chronicle, DatedPiece, Dossier, Filed, Filing, When};
use driftnet_release::{
    BoatId, TrackName,
    journal::{BootId, Deed, Entry, Page, Piece, RunId, Tag},
};
use driftnet_store::Place;

use crate::{shore_alone::BOATS, three_shores::*};

type Shelf = BTreeMap<BoatId, Chronicle>;

fn chronicle(boat: BoatId, run: u64) -> Chronicle {
    let entries = vec![Entry { uptime_ms: 5, unix_s: 0, track: TrackName::DEFAULT, deed: Deed::Stopped }];
    let (boot, mut chronicle) = (BootId(1), Chronicle::default());
    let pages = vec![Page { run: RunId(run), follows: None, boot, first: 0, entries, until_ms: 9 }];
    let piece =
        Piece { boat, is_oldest: true, wants_receipt: true, boot, uptime_ms: 9, last_list: None, pages };
    DatedPiece::new(&piece, Tag::of(&[]), When::by(1000)).file(&mut chronicle);
    chronicle
}

/// Lets time pass. The shores' disks take no time, and only the last shore's may refuse writes.
fn wait(coast: &mut ThreeShores, shelves: &mut [Shelf; 3], seconds: u64, east_can_write: bool) {
    for _ in 0..seconds {
        coast.wait(1);
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for (at, shelf) in shelves.iter_mut().enumerate() {
                while let Some(filing) = coast.shores[at].node.poll_filing() {
                    is_busy = true;
                    let filed = match filing {
                        Filing::Read(boat, lookup) => lookup.answer(
                            boat,
                            Dossier::of(shelf.get(&boat).cloned().unwrap_or_default(), Vec::new()),
                        ),
                        Filing::Fetched { shore, boat, dossier } if at != EAST || east_can_write => {
                            dossier.runs.iter().for_each(|run| shelf.entry(boat).or_default().add(run));
                            Filed::Fetched { shore, boat }
                        }
                        _ => continue,
                    };
                    coast.shores[at].node.handle_filed(Place::Data, filed);
                }
            }
            coast.carry();
        }
    }
}

fn awaited(coast: &ThreeShores) -> Vec<String> {
    coast.view(EAST).shores.into_iter().filter(|it| it.is_history_awaited).map(|it| it.name).collect()
}

#[test]
fn a_new_shore_has_every_boats_history_within_seconds_and_is_behind_until_then() {
    let mut coast = ThreeShores::new();
    let all = Shelf::from_iter((1..=BOATS).map(|boat| (BoatId(boat), chronicle(BoatId(boat), 1))));
    let mut shelves = [all.clone(), all.clone(), Shelf::new()];
    coast.start(EAST, Reach::All);
    assert_eq!(awaited(&coast).len(), 2);
    wait(&mut coast, &mut shelves, 3, true);
    assert!(shelves[EAST] == all && awaited(&coast).is_empty());

    coast.set_reach(WEST, Reach::Nothing);
    shelves[WEST].get_mut(&BoatId(BOATS)).unwrap().merge(&chronicle(BoatId(BOATS), 2));
    wait(&mut coast, &mut shelves, 3, true);
    assert_eq!(awaited(&coast), [NAMES[WEST]]);
    coast.set_reach(WEST, Reach::All);
    wait(&mut coast, &mut shelves, 3, true);
    assert!(shelves[EAST] == shelves[WEST] && awaited(&coast).is_empty());
}

#[test]
fn a_shore_that_cannot_save_what_it_fetches_stays_behind_and_asks_again() {
    let mut coast = ThreeShores::new();
    let all = Shelf::from([(BoatId(BOATS), chronicle(BoatId(BOATS), 1))]);
    let mut shelves = [all.clone(), all.clone(), Shelf::new()];
    coast.start(EAST, Reach::All);
    wait(&mut coast, &mut shelves, 10, false);
    assert_eq!(awaited(&coast).len(), 2);
    assert!(coast.view(EAST).may_be_old.is_none(), "missing history bars no order");
    wait(&mut coast, &mut shelves, 30, true);
    assert!(shelves[EAST] == all && awaited(&coast).is_empty());
}
