//! The lab checks every run's history for wrong answers. These stories also demand that it ends up whole.

use driftnet_lab::{
    report::Coverage,
    scenario::{Chart, Scenario},
    sim,
};

use driftnet_node::wire::{Body, Message};
use driftnet_release::MissingList;

use crate::common;

/// The eastern boats run version 2 and revert, each in a different start of their computers, while they are cut off.
const AT_SEA: &str = "
    { at = '0s', do = 'publish', version = 2, delta = '200kB' },
    { after = '1m', do = 'stage', version = 2, percent = 100 },
    { after = '3m', do = 'cut', boats = 'group:east' },
    { after = '1m', do = 'power-cut', boats = 'group:east' },
    { after = '2m', do = 'start', boats = 'group:east' },
    { after = '1m', do = 'skew', boats = 'group:east', by = '-9000h' },
    { after = '5m', do = 'rollback', version = 2, via = 'boat4' },
    { after = '5m', do = 'power-cut', boats = 'group:east' },
    { after = '1m', do = 'start', boats = 'group:east' },
    { after = '5m', do = 'heal' },";

fn play(chart: Chart, events: &str) -> Vec<Coverage> {
    let text = format!(
        "warm_up = '1m'\nlimit = '3h'\nsettled_for = '30m'\nevent = [{events}]\n[fleet]\npositions = ''\nmodel = '1MB'\nshore_keeps_time = true"
    );
    let report = sim::run(&Scenario::parse(&text, chart).unwrap(), Default::default()).unwrap().report;
    assert!(report.passed(), "{report:#?}");
    report.histories
}

fn row() -> Chart {
    common::chart(&[[0.6, 0.0], [1.2, 0.0], [1.8, 0.0], [2.4, 0.0]])
}

#[track_caller]
fn assert_whole(copies: &[Coverage]) {
    assert!(copies.iter().all(|it| it.loads >= 12 && it.found == it.loads), "{copies:#?}");
}

#[test]
fn boats_in_contact_have_each_load_dated_to_within_seconds() {
    let events = "{ at = '0s', do = 'publish', version = 2, delta = '200kB' },
        { after = '1m', do = 'stage', version = 2, percent = 100 }, { after = '5m', do = 'rollback', version = 2 },";
    let copies = play(row(), events);
    assert_whole(&copies);
    assert!(copies.iter().all(|it| it.vaguest_s < 20.0), "{copies:#?}");
}

#[test]
fn boats_that_were_cut_off_and_restarted_with_wrong_clocks_are_accounted_for() {
    assert_whole(&play(row(), AT_SEA));
}

#[test]
fn a_shore_that_is_restored_or_wiped_has_the_entries_sent_again() {
    for loss in ["do = 'restore'", "do = 'wipe'", "do = 'wipe', place = 'second'"] {
        let events = format!(
            "{{ at = '0s', do = 'snapshot', boats = 'shore' }}, {AT_SEA} {{ after = '20m', {loss}, boats = 'shore' }},"
        );
        assert_whole(&play(row(), &events));
    }
}

#[test]
fn a_boat_whose_folder_is_wiped_or_restored_loses_nothing_that_shore_had() {
    for loss in ["restore", "wipe"] {
        let events = format!(
            "{{ at = '0s', do = 'snapshot', boats = 'group:east' }}, {AT_SEA} {{ after = '10m', do = '{loss}', boats = 'group:east' }},"
        );
        assert_whole(&play(row(), &events));
    }
}

#[test]
fn a_shore_that_was_down_learns_from_the_others_of_boats_that_have_gone() {
    let coast = "name,x,y,group\nshore,0,0,shore\nshore-middle,1,0,shore\nshore-east,2,0,shore\n\
        a,0.2,0.5,boats\nb,0.6,0.5,boats\nc,1.0,0.5,boats\nd,1.4,0.5,boats\n";
    let events = "{ at = '0s', do = 'kill', boats = 'shore-east' },
        { after = '30s', do = 'publish', version = 2, delta = '200kB' },
        { after = '1m', do = 'stage', version = 2, percent = 100 }, { after = '5m', do = 'rollback', version = 2 },
        { after = '5m', do = 'kill', boats = 'all' }, { after = '1m', do = 'start', boats = 'shore-east' },";
    assert_whole(&play(Chart::read(coast.as_bytes()).unwrap(), events));
}

/// A frame counts whole if it has only pieces of journals, or a list with any receipt.
#[test]
#[ignore = "a benchmark, which prints its figures"]
fn what_the_entries_add_to_the_main_job() {
    const PIECE: u8 = 52;
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/kestrel-channel.toml");
    let scenario = Scenario::load(file.as_ref(), &["settled_for=20m".parse().unwrap()]).unwrap();
    let (mut symbols, mut history, mut by_last_symbol) = (0, 0, 0);
    let outcome = sim::run_tapped(&scenario, Default::default(), |frame| {
        let Body::Messages(messages) = &frame.body else {
            (symbols, by_last_symbol) = (symbols + frame.body.datagram_size(), history);
            return;
        };
        for message in messages {
            history += match message {
                Message::Reports(batch) if batch.envelopes.iter().all(|it| it.report[0] == PIECE) => {
                    frame.body.datagram_size()
                }
                Message::Reports(batch) => batch
                    .envelopes
                    .iter()
                    .filter(|it| it.report[0] == PIECE)
                    .map(|it| it.report.len() + 3)
                    .sum(),
                Message::MissingList(signed)
                    if !MissingList::claimed(signed).unwrap().answered.is_empty() =>
                {
                    frame.body.datagram_size()
                }
                _ => 0,
            };
        }
    });
    let report = outcome.unwrap().report;
    let percent = |bytes: usize| 100.0 * bytes as f64 / symbols as f64;
    println!("{report}\n{:?}", report.histories);
    println!(
        "Of the symbols' bytes: {:.3}% until the last symbol, and {:.3}% in all",
        percent(by_last_symbol),
        percent(history)
    );
}
