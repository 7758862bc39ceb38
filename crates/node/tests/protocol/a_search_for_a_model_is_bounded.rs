//! What a neighbour's search can make a boat do, and for how long.

use crate::bench::{
    Bench, FLEET,
    fleet::{Published, noise, one_file},
    publish,
};
use driftnet_base::{ChunkId, RadioKind};
use driftnet_node::wire::*;
use driftnet_release::{BoatId, Part};
use driftnet_store::{Lane, version_folder};

const US: BoatId = BoatId(1);
const SEEKER: BoatId = BoatId(2);

fn route_advert(version: &Published) -> RouteAdvert {
    let model = stream_id(version.release.id(), Part::Model);
    RouteAdvert { model, lasts_s: 600, hops: None, next_hop: None, asks: false, is_asked: false }
}

fn ask(version: &Published) -> RouteAdvert {
    RouteAdvert { hops: Some(9), next_hop: Some(US), asks: true, ..route_advert(version) }
}

fn tell(bench: &mut Bench, sender: BoatId, route_adverts: Vec<RouteAdvert>) {
    bench.receive(sender, Body::Messages(vec![Message::Search(route_adverts)]));
}

/// The last route advert that the boat has sent since this was last called.
fn last_said(bench: &mut Bench) -> Option<RouteAdvert> {
    bench.take_said().into_iter().rev().find_map(|message| match message {
        Message::Search(route_adverts) => Some(route_adverts[0]),
        _ => None,
    })
}

/// A boat that knows of a release, and has neither its delta nor any use for it.
fn bystander() -> (Bench, Published) {
    let (mut bench, second) = (Bench::new(), publish(2, &FLEET.factory));
    bench.hear(&second.records[0]);
    bench.pass(30);
    (bench, second)
}

#[test]
fn an_advert_with_no_proof_starts_no_search() {
    let (mut bench, second) = bystander();
    bench.receive_as_it_is(SEEKER, Body::Messages(vec![Message::Search(vec![route_advert(&second)])]));
    bench.pass(30);
    assert_eq!(last_said(&mut bench), None);
    tell(&mut bench, SEEKER, vec![route_advert(&second)]);
    bench.pass(30);
    assert!(last_said(&mut bench).is_some());
}

#[test]
fn a_search_dies_out_though_it_is_echoed() {
    let (mut bench, second) = bystander();
    tell(&mut bench, SEEKER, vec![RouteAdvert { lasts_s: u16::MAX, ..route_advert(&second) }]);
    for _ in 0..600 {
        bench.pass(1);
        let echo = last_said(&mut bench).into_iter().collect();
        tell(&mut bench, SEEKER, echo);
    }
    bench.pass(60);
    assert_eq!(last_said(&mut bench), None);
}

#[test]
fn a_boat_builds_the_two_newest_of_all_that_it_is_asked_for_and_only_while_it_is() {
    let mut bench = Bench::new();
    let versions = [2, 3, 4, 5].map(|version| publish(version, &FLEET.factory));
    for version in &versions {
        bench.hear(&version.records[0]);
        bench.work(&Lane::ALL);
        bench.hear_part(version, Part::Delta);
    }
    let built = |bench: &Bench| versions.each_ref().map(|v| bench.holds(version_folder(&v.release), v));
    tell(&mut bench, SEEKER, versions.iter().map(ask).collect());
    bench.pass(30);
    assert_eq!(built(&bench), [false, false, true, true]);
    bench.pass(150);
    assert_eq!(built(&bench), [false; 4]);
}

#[test]
fn a_nearer_next_hop_is_given_up_if_it_lies_or_does_not_hear_and_not_if_it_is_only_slow() {
    let (near, far) = (BoatId(3), BoatId(4));
    for (hops, is_asked, next_hop) in [(1, true, near), (1, false, far), (0, true, far)] {
        let (mut bench, second) = bystander();
        for _ in 0..30 {
            tell(&mut bench, SEEKER, vec![ask(&second)]);
            tell(&mut bench, near, vec![RouteAdvert { hops: Some(hops), is_asked, ..route_advert(&second) }]);
            tell(
                &mut bench,
                far,
                vec![RouteAdvert { hops: Some(5), is_asked: true, ..route_advert(&second) }],
            );
            bench.pass(10);
        }
        assert_eq!(
            last_said(&mut bench).map(|route_advert| (route_advert.next_hop, route_advert.asks)),
            Some((Some(next_hop), true))
        );
    }
}

#[test]
fn a_next_hop_that_says_for_ever_that_it_is_being_asked_is_given_up() {
    let (near, far) = (BoatId(3), BoatId(4));
    let (mut bench, second) = bystander();
    for _ in 0..40 {
        tell(&mut bench, SEEKER, vec![ask(&second)]);
        tell(&mut bench, near, vec![RouteAdvert { hops: Some(1), is_asked: true, ..route_advert(&second) }]);
        tell(&mut bench, far, vec![RouteAdvert { hops: Some(5), is_asked: true, ..route_advert(&second) }]);
        bench.pass(10);
    }
    assert_eq!(last_said(&mut bench).map(|route_advert| route_advert.next_hop), Some(Some(far)));
}

#[test]
fn a_proxy_fetch_ends_as_soon_as_the_last_neighbour_stops_asking() {
    let (mut bench, second) = bystander();
    let (other, next_hop) = (BoatId(3), BoatId(4));
    tell(&mut bench, next_hop, vec![RouteAdvert { hops: Some(0), ..route_advert(&second) }]);
    [SEEKER, other].into_iter().for_each(|asker| tell(&mut bench, asker, vec![ask(&second)]));
    for (asker, still_asks) in [(SEEKER, true), (other, false)] {
        tell(&mut bench, asker, vec![RouteAdvert { asks: false, ..ask(&second) }]);
        bench.pass(20);
        assert_eq!(last_said(&mut bench).map(|route_advert| route_advert.asks), Some(still_asks));
    }
}

#[test]
fn a_refused_model_is_kept_for_its_blocks_only_while_an_older_one_is_sought() {
    let older = publish(3, &publish(2, &FLEET.factory));
    let (mut bench, refused) = (Bench::new(), publish(4, &FLEET.factory));
    bench.pass(20);
    bench.deliver(&refused);
    bench.work(&Lane::ALL);
    bench.deliver(&older);
    bench.answer(false);
    bench.pass(5);
    assert!(bench.holds(version_folder(&refused.release), &refused));
    for part in [Part::Index, Part::Model] {
        bench.hear_part(&older, part);
        bench.pass(2);
    }
    assert!(bench.runs(&older) && !bench.path(version_folder(&refused.release)).exists());
}

#[test]
fn a_next_hop_that_is_at_work_gives_way_only_to_a_much_nearer_one() {
    let (first, other) = (BoatId(3), BoatId(4));
    let (mut bench, second) = bystander();
    tell(&mut bench, SEEKER, vec![ask(&second)]);
    tell(&mut bench, first, vec![RouteAdvert { hops: Some(6), is_asked: true, ..route_advert(&second) }]);
    bench.pass(5);
    for (hops, next_hop) in [(5, first), (2, other)] {
        tell(&mut bench, other, vec![RouteAdvert { hops: Some(hops), ..route_advert(&second) }]);
        bench.pass(5);
        assert_eq!(last_said(&mut bench).map(|route_advert| route_advert.next_hop), Some(Some(next_hop)));
    }
}

#[test]
fn a_pause_in_the_asking_does_not_lose_a_proxy_fetch_to_earlier_ones() {
    let mut bench = Bench::new();
    let versions = [4, 3, 2].map(|version| publish(version, &FLEET.factory));
    for version in &versions {
        bench.hear(&version.records[0]);
        bench.pass(1);
        bench.hear_part(version, Part::Delta);
        for route_advert in [ask(version), route_advert(version)] {
            tell(&mut bench, SEEKER, vec![route_advert]);
            bench.pass(10);
        }
    }
    assert_eq!(versions.each_ref().map(|v| bench.holds(version_folder(&v.release), v)), [false, true, true]);
}

/// A delta gets a schedule, which leaves a model's blocks a tenth of the air.
#[test]
fn spare_deltas_wait_for_a_model_that_has_been_found_unless_it_never_comes() {
    let (mut bench, spare) = (Bench::new(), publish(3, &FLEET.factory));
    let goal = publish(4, &publish(2, &FLEET.factory));
    for record in [&spare.records[0], &goal.records[0], &FLEET.stage(&goal.release, 100.0)] {
        bench.hear(record);
        bench.work(&Lane::ALL);
    }
    let mut takes_the_spare_after = |seconds: u64| {
        for _ in 0..seconds / 10 {
            tell(&mut bench, BoatId(3), vec![RouteAdvert { hops: Some(0), ..route_advert(&goal) }]);
            bench.pass(10);
        }
        bench.hear_part(&spare, Part::Delta);
        bench.work(&Lane::ALL);
        bench.node.status().releases.iter().any(|it| it.version == spare.release.version && it.held_bytes > 0)
    };
    assert!(!takes_the_spare_after(60));
    assert!(takes_the_spare_after(200));
}

/// A boat that is staged for versions 3 to 6 and has their deltas, but not the way to the first of them.
fn far_behind() -> (Bench, Vec<Published>) {
    let (mut bench, mut versions) = (Bench::new(), vec![publish(3, &publish(2, &FLEET.factory))]);
    (4..=6).for_each(|number| versions.push(publish(number, versions.last().unwrap())));
    bench.pass(20);
    versions.iter().for_each(|version| bench.deliver(version));
    (bench, versions)
}

/// The model that the boat last asked a next hop for, and which.
fn last_asked(bench: &mut Bench, versions: &[Published]) -> Option<(u32, BoatId)> {
    let adverts = bench.take_said().into_iter().rev().find_map(|message| match message {
        Message::Search(route_adverts) => Some(route_adverts),
        _ => None,
    })?;
    let asked = adverts.into_iter().find(|advert| advert.asks)?;
    let version = versions.iter().find(|version| route_advert(version).model == asked.model)?;
    Some((version.release.version.0, asked.next_hop?))
}

fn offer(bench: &mut Bench, sender: BoatId, hops: u8, versions: &[Published]) {
    let advert = |version| RouteAdvert { hops: Some(hops), is_asked: true, ..route_advert(version) };
    tell(bench, sender, versions.iter().map(advert).collect());
}

#[test]
fn one_model_is_enough_however_many_versions_the_detector_refuses() {
    let (mut bench, versions) = far_behind();
    offer(&mut bench, BoatId(3), 8, &versions);
    bench.pass(10);
    assert_eq!(last_asked(&mut bench, &versions), Some((4, BoatId(3))));
    for part in [Part::Index, Part::Model] {
        bench.hear_part(&versions[1], part);
        bench.work(&Lane::ALL);
    }
    for refused in [6, 5] {
        assert_eq!(bench.call.as_ref().map(|call| call.version.0), Some(refused));
        bench.answer(false);
        bench.work(&Lane::ALL);
    }
    bench.pass(2);
    assert!(bench.runs(&versions[1]));
}

#[test]
fn a_neighbour_that_says_it_has_every_model_and_sends_none_is_soon_left_for_all_of_them() {
    let ((mut bench, versions), liar, honest) = (far_behind(), BoatId(3), BoatId(4));
    for _ in 0..14 {
        offer(&mut bench, liar, 0, &versions);
        offer(&mut bench, honest, 3, &versions[3..]);
        bench.pass(10);
    }
    assert_eq!(last_asked(&mut bench, &versions), Some((6, honest)), "the liar was not left within 140 s");
}

#[test]
fn a_neighbour_that_says_it_has_every_model_and_sends_none_is_not_tried_for_each() {
    let ((mut bench, versions), liar, honest) = (far_behind(), BoatId(3), BoatId(4));
    for _ in 0..20 {
        offer(&mut bench, liar, 0, &versions);
        offer(&mut bench, honest, 3, &versions[3..]);
        bench.pass(10);
    }
    assert_eq!(last_asked(&mut bench, &versions), Some((6, honest)));
}

#[test]
fn a_next_hop_that_has_the_model_must_send_it_soon_and_one_that_must_build_it_says_so() {
    let ((mut bench, second), liar, honest) = (bystander(), BoatId(3), BoatId(4));
    let second = [second];
    for _ in 0..6 {
        tell(&mut bench, SEEKER, vec![ask(&second[0])]);
        offer(&mut bench, liar, 0, &second);
        offer(&mut bench, honest, 3, &second);
        bench.pass(10);
    }
    assert_eq!(last_asked(&mut bench, &second), Some((2, honest)));

    bench.hear_part(&second[0], Part::Delta);
    for (lanes, hops) in [(&[Lane::Chunks][..], 1), (&Lane::ALL[..], 0)] {
        bench.work(lanes);
        (0..5).for_each(|_| bench.wait(1.0));
        assert_eq!(last_said(&mut bench).unwrap().hops, Some(hops));
    }
}

#[test]
fn a_wait_for_a_next_hop_adds_up_though_the_asking_pauses() {
    let ((mut bench, second), liar, honest) = (bystander(), BoatId(3), BoatId(4));
    let second = [second];
    for asks in [true, true, true, false, true, true, true] {
        tell(&mut bench, SEEKER, vec![RouteAdvert { asks, ..ask(&second[0]) }]);
        offer(&mut bench, liar, 0, &second);
        offer(&mut bench, honest, 3, &second);
        bench.pass(10);
    }
    assert_eq!(last_asked(&mut bench, &second), Some((2, honest)));
}

const NEAR: BoatId = BoatId(3);
const FAR: BoatId = BoatId(4);

/// For so long a seeker asks for the model, one neighbour has it, and another may be so many hops from it. Returns the last advert.
fn ask_for(
    bench: &mut Bench,
    version: &Published,
    seconds: u64,
    far: Option<u8>,
    each_second: impl Fn(&mut Bench),
) -> RouteAdvert {
    for _ in 0..seconds {
        tell(bench, SEEKER, vec![ask(version)]);
        offer(bench, NEAR, 0, std::slice::from_ref(version));
        far.into_iter().for_each(|hops| offer(bench, FAR, hops, std::slice::from_ref(version)));
        each_second(bench);
        bench.pass(1);
    }
    last_said(bench).unwrap()
}

fn hear_symbols(bench: &mut Bench, version: &Published, block: u16, count: u16) {
    let id = ChunkId { stream: route_advert(version).model, number: block };
    let code = version.release.layout(Part::Model).code(block);
    for symbol in code.encode(&version.model.blocks[usize::from(block)], 0..count.min(code.needed())) {
        bench.receive(NEAR, Body::Symbol(id, symbol));
    }
}

#[test]
fn a_next_hop_has_three_minutes_while_the_air_is_in_use() {
    let ((mut bench, second), other) = (bystander(), publish(3, &FLEET.factory));
    for (seconds, next_hop) in [(150, NEAR), (50, FAR)] {
        let said = ask_for(&mut bench, &second, seconds, Some(3), |bench| hear_symbols(bench, &other, 0, 1));
        assert_eq!(said.next_hop, Some(next_hop));
    }
}

/// A boat that avoids its next hop says 16, so a route of 18 may be its own, come round again.
#[test]
fn one_broken_promise_does_not_send_a_boat_round_in_a_circle_but_a_long_way_is_taken_in_the_end() {
    let (mut bench, second) = bystander();
    for (seconds, next_hop) in [(100, NEAR), (50, FAR)] {
        assert_eq!(ask_for(&mut bench, &second, seconds, Some(18), |_| {}).next_hop, Some(next_hop));
    }
}

#[test]
fn a_next_hop_is_forgiven_once_a_block_comes() {
    let (mut bench, second) = (Bench::new(), FLEET.publish(&FLEET.factory, one_file(&noise(2, 2_500_000))));
    bench.hear(&second.records[0]);
    ask_for(&mut bench, &second, 30, None, |_| {});
    bench.hear_part(&second, Part::Index);
    assert_eq!(ask_for(&mut bench, &second, 70, None, |_| {}).hops, Some(16));
    hear_symbols(&mut bench, &second, 0, u16::MAX);
    assert_eq!(ask_for(&mut bench, &second, 10, None, |_| {}).hops, Some(1));
}

#[test]
fn a_damaged_model_that_nobody_asks_for_is_cleared_away() {
    let (mut bench, second) = bystander();
    let model = bench.path(version_folder(&second.release).join("model.bin"));
    bench.hear_part(&second, Part::Delta);
    tell(&mut bench, SEEKER, vec![ask(&second)]);
    bench.pass(2);
    std::fs::remove_file(&model).unwrap();
    std::fs::write(&model, b"rot").unwrap();
    let mut damaged_for = 0;
    for _ in 0..120 {
        tell(&mut bench, SEEKER, vec![route_advert(&second)]);
        bench.pass(1);
        damaged_for += u32::from(bench.node.status().releases[0].damaged);
    }
    assert!(bench.events.contains(&driftnet_node::Event::Damaged { version: second.release.version }));
    assert!(damaged_for <= 2, "{damaged_for} s");
}

/// In a crowd under a cap, a boat's adverts are minutes apart.
#[test]
fn an_advert_stands_for_as_long_as_its_sender_is_heard() {
    let mut bench = Bench::capped(RadioKind::Channel, 0.2);
    let second = publish(2, &FLEET.factory);
    bench.hear(&second.records[0]);
    bench.pass(30);
    tell(&mut bench, SEEKER, vec![ask(&second)]);
    offer(&mut bench, NEAR, 2, std::slice::from_ref(&second));
    let mut hear_only = |boats: &[BoatId], seconds: u64| {
        for _ in 0..seconds / 10 {
            let hello = Body::Messages(vec![Message::Hello(bench.node.ledger().digest())]);
            boats.iter().for_each(|&boat| bench.receive(boat, hello.clone()));
            bench.pass(10);
        }
        last_said(&mut bench).map(|advert| (advert.next_hop, advert.is_asked))
    };
    assert_eq!(hear_only(&[SEEKER, NEAR], 300), Some((Some(NEAR), true)));
    assert_eq!(hear_only(&[NEAR], 110), Some((Some(NEAR), false)));
    assert_eq!(hear_only(&[], 110), Some((None, false)));
}
