//! The rollbacks that go with hellos, to whoever may be listening.
//!
//! A station may never hear that a boat lacks one: a link can work one way, and a thief with a signing key can make two
//! digests alike. That boat waits only 20 s for what it cannot verify, so a list of versions would not do. It must be
//! sent the rollbacks themselves, as many as the air allows.

use driftnet_release::Version;

use super::{FEW_NEIGHBOURS, HELLO_PERIOD, is_level, replies};
use crate::{
    ledger::Ledger,
    link::{Class, Link},
    wire::{self, Message},
};

/// So a boat in doubt hears one before its 20 s are up.
const HELLOS_TO_A_ROLLBACK: u8 = 3;
/// How many a hello has, however little air there is, and at most: a greeting and its signature need room too.
const LEAST: usize = 2;
const MOST: usize = 15;
/// The newest go every time, and this many older ones take turns in the last place.
const TAKING_TURNS: usize = 3;

#[derive(Default)]
pub(super) struct UnaskedRollbacks {
    hellos: u8,
    turn: usize,
}

impl UnaskedRollbacks {
    pub fn add_to_hello(&mut self, link: &Link, ledger: &Ledger, hello: &mut Vec<Message>) {
        self.hellos = (self.hellos + 1) % HELLOS_TO_A_ROLLBACK;
        let is_level = is_level(link, ledger);
        // A station with few neighbours may be the only one that such a boat hears.
        if self.hellos > 0 && (is_level || link.neighbours.count() > FEW_NEIGHBOURS) {
            return;
        }
        let most = if is_level { since_the_last_rollout(ledger) + 1 } else { MOST };
        let rollbacks = ledger.rolled_back_versions().filter_map(|version| ledger.rollback_of(version));
        let mut pieces: Vec<_> =
            rollbacks.take(MOST + TAKING_TURNS).map(|record| replies::piece(ledger, record, 0)).collect();
        let has_air = |&count: &usize| has_air_for(link, &[hello, &pieces[..count]].concat());
        let count = (LEAST..=most.min(MOST).min(pieces.len())).rfind(has_air).unwrap_or(LEAST);
        if pieces.len() > count {
            self.turn = (self.turn + 1) % TAKING_TURNS.min(pieces.len() + 1 - count);
            pieces.swap(count - 1, count - 1 + self.turn);
        }
        for piece in pieces.into_iter().take(count) {
            hello.push(piece);
            if !wire::fits(hello) {
                hello.pop();
            }
        }
    }
}

/// Whether hellos this long can go as often as ever. In a schedule they go with beacons, whose slots are short.
fn has_air_for(link: &Link, hello: &[Message]) -> bool {
    !link.egress.has_control_slots()
        && link.egress.period(link.now, Class::Hello, wire::size(hello)) <= HELLO_PERIOD / 2
}

/// How many are of versions after the newest that every boat is to run. Only a boat that is far behind needs the others.
fn since_the_last_rollout(ledger: &Ledger) -> usize {
    let for_all = ledger.staged().find(|(_, stage)| stage.boats.is_none());
    let settled = for_all.map_or(Version::FACTORY, |(release, _)| release.version);
    ledger.rolled_back_versions().take_while(|&version| version > settled).count()
}
