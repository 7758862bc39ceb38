//! The rollbacks that go with hellos, to whoever may be listening.
//!
//! A station may never hear that a boat lacks one: a link can work one way, and a thief with a signing key can make two
//! digests alike. That boat waits only 20 s for what it cannot verify, so a list of versions would not do. It must be
//! sent the rollbacks themselves, as many as the air allows. Each that is new to it makes it wait longer, so the older ones
//! can take turns.
//!
//! Any of those may be lost, or come too late. So every hello also has shore's summary, which proves them all at once.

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
    next_older: usize,
}

impl UnaskedRollbacks {
    /// Returns a second frame, which may be empty, of those that the hello has no room for.
    pub fn add_to_hello(&mut self, link: &Link, ledger: &Ledger, hello: &mut Vec<Message>) -> Vec<Message> {
        self.hellos = (self.hellos + 1) % HELLOS_TO_A_ROLLBACK;
        let is_level = is_level(link, ledger);
        if self.hellos == 0 || !link.egress.hellos_strain_a_cap(link.now, wire::size(hello)) {
            hello.extend(ledger.summary().map(|(_, bytes)| Message::Summary(bytes.clone())));
        }
        // A station with few neighbours may be the only one that such a boat hears.
        if self.hellos > 0 && (is_level || link.neighbours.count() > FEW_NEIGHBOURS) {
            return Vec::new();
        }
        let most = if is_level { since_the_last_rollout(ledger) + 1 } else { usize::MAX };
        let mut pieces = pieces_of(ledger, ledger.rolled_back_versions().take(MOST + TAKING_TURNS));
        let has_air = |&count: &usize| has_air_for(link, &[hello, &pieces[..count]].concat());
        let with_air = (LEAST..=most.min(MOST).min(pieces.len())).rfind(has_air);
        let count = with_air.unwrap_or(LEAST);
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
        let left_out = count < most.min(ledger.rolled_back_versions().count());
        if with_air.is_some() && left_out { self.older(ledger, count, most) } else { Vec::new() }
    }

    /// The next `count` of the newest `most`, but for those that every hello has.
    fn older(&mut self, ledger: &Ledger, count: usize, most: usize) -> Vec<Message> {
        let mut older: Vec<_> = ledger.rolled_back_versions().take(most).skip(count - 1).collect();
        self.next_older = (self.next_older + count) % older.len();
        older.rotate_left(self.next_older);
        let mut frame = pieces_of(ledger, older.into_iter().take(count));
        while !wire::fits(&frame) {
            frame.pop();
        }
        frame
    }
}

fn pieces_of(ledger: &Ledger, versions: impl Iterator<Item = Version>) -> Vec<Message> {
    versions.filter_map(|version| Some(replies::piece(ledger, ledger.rollback_of(version)?, 0))).collect()
}

/// Whether two frames this long can go as often as hellos ever do. In a schedule they go with beacons, whose slots are short.
fn has_air_for(link: &Link, hello: &[Message]) -> bool {
    !link.egress.has_control_slots()
        && wire::fits(hello)
        && link.egress.period(link.now, Class::Hello, wire::size(hello)) <= HELLO_PERIOD / 2
}

/// How many are of versions after the newest that every boat is to run. Only a boat that is far behind needs the others.
fn since_the_last_rollout(ledger: &Ledger) -> usize {
    let for_all = ledger.staged().find(|(_, stage)| stage.boats.is_none());
    let settled = for_all.map_or(Version::FACTORY, |(release, _)| release.version);
    ledger.rolled_back_versions().take_while(|&version| version > settled).count()
}
