//! The rollbacks that go with a station's regular hellos, to whoever may be listening.
//!
//! A station may never hear that a boat lacks one: a link can work one way, and a thief with a signing key can make two
//! digests alike. So hellos carry the newest rollbacks, and all the others in turn. Made-up names cannot put hellos more than
//! 30 s apart, so this is also the floor under the exchange of records. They also carry shore's summaries of the tracks'
//! rollbacks, so that a boat need not wait for the turn of an old one.

use std::collections::VecDeque;

use driftnet_base::crowd;
use driftnet_release::{Content, Epoch, Record, Verified, Version};

use crate::{
    air::{Class, Interface},
    context::Context,
    ledger::{Ledger, Ledgers},
    sync::{inventory::is_level, replies, timers},
    wire::{self, Message, Piece, RecordTag},
};

/// Where air is short, only one hello in so many has an older rollback. Each that is new to a boat makes it wait 20 s
/// more before it moves forward, so the next comes in time.
const HELLOS_TO_A_TURN: u8 = 3;
/// The most rollbacks in one hello. A greeting and its signature need room in the frame too.
const MAX_PER_HELLO: usize = 15;
/// The room for summaries in one hello, which holds the largest, or five of the usual size.
const SUMMARY_BYTES: usize = 420;
/// How often a rollback that a neighbour has asked for is sent. At 20% loss, all are lost once in 600.
const REPEATS: u8 = 4;
/// A neighbourhood sends about this many pieces of amendments in each round of hellos.
const AMENDMENT_PIECES: f64 = 0.25;

pub(in crate::sync) struct InHellos {
    hellos: u8,
    /// Places in the three cycles. Each starts at random, so that neighbours send different records.
    next_older: usize,
    next_piece: usize,
    next_summary: usize,
    /// The rollbacks of versions that a neighbour says it has, and how many more times each is to go. Longest waiting first.
    asked: VecDeque<(RecordTag, u8)>,
}

impl InHellos {
    pub fn new(cx: &mut Context) -> Self {
        let start = cx.rng.u16(..).into();
        Self { hellos: 0, next_older: start, next_piece: start, next_summary: start, asked: VecDeque::new() }
    }

    /// Half of the places go to the newest rollbacks, and the other half to the rest in turn.
    pub fn fill(&mut self, cx: &Context, interface: &Interface, ledgers: &Ledgers, hello: &mut Vec<Message>) {
        self.hellos = (self.hellos + 1) % HELLOS_TO_A_TURN;
        self.add_summaries(cx, interface, ledgers, hello);
        let (places, all) = (self.places(cx, interface, ledgers, hello), ledgers.rollbacks());
        let (newest, older) = all.split_at(places.div_ceil(2).min(all.len()));
        let turns = (places / 2).min(older.len());
        let in_turn = older.iter().cycle().skip(self.next_older % older.len().max(1)).take(turns);
        self.next_older += turns;
        for rollback in newest.iter().chain(in_turn) {
            add(hello, ledgers, rollback);
        }
    }

    /// Whether the hello that was last filled is one of those that say more, even where the others say little.
    pub fn is_a_turn(&self) -> bool {
        self.hellos == 0
    }

    /// The tracks take turns only if there is no room for all.
    fn add_summaries(
        &mut self,
        cx: &Context,
        interface: &Interface,
        ledgers: &Ledgers,
        hello: &mut Vec<Message>,
    ) {
        let all: Vec<_> = ledgers.iter().filter_map(Ledger::summary).collect();
        for summary in all.iter().cycle().skip(self.next_summary % all.len().max(1)).take(all.len()) {
            let is_owed = self.hellos == 0 && summary_bytes(hello) == 0;
            hello.push(Message::Summary(summary.signed().clone()));
            let has_air = is_owed || !interface.egress.hellos_strain_a_cap(cx.now, wire::size(hello));
            if !(has_air && wire::fits(hello) && summary_bytes(hello) <= SUMMARY_BYTES) {
                hello.pop();
                return;
            }
            self.next_summary += 1;
        }
    }

    /// How many rollbacks this hello has room for in the hellos' share of the air.
    fn places(&self, cx: &Context, interface: &Interface, ledgers: &Ledgers, hello: &[Message]) -> usize {
        let Some(newest) = ledgers.iter().find_map(Ledger::newest_rollback) else { return 0 };
        let (hello_len, rollback_len) =
            (wire::size(hello), wire::size(&[replies::piece(ledgers, newest, 0)]) - wire::size(&[]));
        // A few boats that agree may sail together for weeks, so they repeat only what a boat could still be about to run.
        let wanted = if is_level(interface, ledgers) {
            2 * ledgers.iter().map(since_the_last_rollout).sum::<usize>()
        } else {
            MAX_PER_HELLO
        };
        let has_air = |&places: &usize| {
            interface.egress.period(cx.now, Class::Hello, hello_len + places * rollback_len)
                <= timers::HELLO_INTERVAL / 2
        };
        let room = MAX_PER_HELLO - summary_bytes(hello).div_ceil(rollback_len);
        // In a schedule hellos go with beacons, whose slots are short.
        let most = if interface.egress.has_control_slots() { 0 } else { wanted.min(room) };
        let least = match self.hellos {
            0 => 2,
            _ if interface.egress.hellos_strain_a_cap(cx.now, hello_len) => 0,
            _ => wanted.min(1),
        };
        (least..=most).rfind(has_air).unwrap_or(least)
    }

    /// Adds each track's newest rollback to an inventory's frame. A neighbour under a hidden sender's symbols hears few
    /// frames, so one must be enough, with no exchange.
    pub fn add_newest(ledgers: &Ledgers, frame: &mut Vec<Message>) {
        for newest in ledgers.iter().filter_map(Ledger::newest_rollback) {
            add(frame, ledgers, newest);
        }
    }

    /// A neighbour says that it has the version that this rollback forbids.
    pub fn note_asked(&mut self, rollback: RecordTag) {
        match self.asked.iter_mut().find(|(asked, _)| *asked == rollback) {
            Some((_, left)) => *left = REPEATS,
            None => self.asked.push_back((rollback, REPEATS)),
        }
    }

    /// Adds the rollbacks that neighbours have asked for, as many as fit.
    pub fn add_asked(&mut self, ledgers: &Ledgers, frame: &mut Vec<Message>) {
        let asked = self.asked.iter().map(|&(tag, _)| ledgers.record(tag));
        let sent = asked.take_while(|rollback| rollback.is_none_or(|it| add(frame, ledgers, it))).count();
        self.asked.iter_mut().take(sent).for_each(|(_, left)| *left -= 1);
        self.asked.rotate_left(sent);
        self.asked.retain(|&(_, left)| left > 0);
    }

    /// Now and then, the next piece of the amendments up to the last rotation. A boat that has missed a rotation, and cannot
    /// ask for it, could otherwise verify no later rollback.
    pub fn amendment_piece(
        &mut self,
        cx: &mut Context,
        interface: &Interface,
        ledgers: &Ledgers,
    ) -> Option<Message> {
        if ledgers.trust().epoch() == Epoch::FIRST
            || ledgers.iter().all(|ledger| ledger.newest_rollback().is_none())
            || interface.egress.has_control_slots()
            || !crowd::speaks(&mut cx.rng, AMENDMENT_PIECES, interface.neighbours.count() + 1)
        {
            return None;
        }
        let amendments = ledgers.amendments();
        let rotates =
            |content: &Content| matches!(content, Content::Amendment(it) if it.change.rotation().is_some());
        let needed = &amendments[..=amendments.iter().rposition(|record| rotates(&record.content))?];
        let mut pieces =
            needed.iter().flat_map(|&record| (0..Piece::count(record)).map(move |number| (record, number)));
        self.next_piece = (self.next_piece + 1) % pieces.clone().count();
        pieces.nth(self.next_piece).map(|(record, number)| replies::piece(ledgers, record, number))
    }
}

fn summary_bytes(hello: &[Message]) -> usize {
    hello.iter().map(|message| if let Message::Summary(signed) = message { signed.len() } else { 0 }).sum()
}

/// Adds the rollback. Returns false if the frame has no room for it.
fn add(frame: &mut Vec<Message>, ledgers: &Ledgers, rollback: &Verified<Record>) -> bool {
    frame.push(replies::piece(ledgers, rollback, 0));
    let fits = wire::fits(frame);
    if !fits {
        frame.pop();
    }
    fits
}

/// How many rollbacks are of versions after the newest that every boat is to run.
fn since_the_last_rollout(ledger: &Ledger) -> usize {
    let for_all = ledger.staged().find(|(_, stage)| stage.is_for_all());
    let settled = for_all.map_or(Version::FACTORY, |(release, _)| release.version);
    ledger.rolled_back_versions().take_while(|&version| version > settled).count()
}
