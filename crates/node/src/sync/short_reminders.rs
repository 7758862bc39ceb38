//! The floor under the reminders: one small frame, which no share of the air holds back and no neighbour can put off.
//!
//! Made-up names stretch a full reminder's wait to minutes, and a boat cannot tell them from a true crowd of which it is
//! the only way out. So while a neighbour may lack a rollback, every boat sends the rollbacks that matter most, names its
//! newest records, and says which versions it has. The largest crowd can afford that.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Recent, Time, TokenBucket, seconds};
use driftnet_release::{Record, Version};

use super::{DIGESTS_KEPT, chain, is_rollback, missed_rollbacks, newest_first, reminders, replies};
use crate::{
    install::Installed,
    ledger::Ledger,
    link::{Class, Link},
    wire::{self, Digest, Message},
};

/// In the long run they are this far apart, which in a crowd of 900 is 3% of the air. The first few come sooner.
const PERIOD: Duration = seconds(24);
const SAVED: Duration = seconds(24);
/// How many go for one reason. At 20% loss, all are lost once in 600.
const REPEATS: u8 = 4;
/// How many of the newest rollbacks go unasked, and how many of the newest other records are named.
const NEWEST: usize = 2;
const SUSPECTS_KEPT: usize = 8;

pub(super) struct ShortReminders {
    /// This boat's digests since its last rollback. A neighbour with one of them has the same rollbacks.
    harmless: Recent<Digest, DIGESTS_KEPT>,
    /// The digests for which some are owed. Each may yet become this boat's own. `None` if they are owed regardless.
    suspects: Option<Vec<Digest>>,
    /// Rolled-back versions that a neighbour says it has.
    asked: BTreeMap<Version, Asked>,
    owed: u8,
    next_at: Time,
    savings: TokenBucket,
}

#[derive(Default)]
struct Asked {
    owed: u8,
    /// If they do not all fit in the frame, those that have waited longest go first.
    sent_at: Time,
}

impl ShortReminders {
    pub fn new(ledger: &Ledger) -> Self {
        let mut harmless = Recent::default();
        harmless.push(ledger.digest());
        let (suspects, asked, savings) = (Some(Vec::new()), BTreeMap::new(), TokenBucket::new(SAVED));
        Self { harmless, suspects, asked, owed: 0, next_at: Time::default(), savings }
    }

    pub fn learnt(&mut self, ledger: &Ledger, record: &Record) {
        if is_rollback(record) {
            self.harmless.clear();
        }
        self.harmless.push(ledger.digest());
        if let Some(suspects) = &mut self.suspects {
            suspects.retain(|&digest| digest != ledger.digest());
            self.owed = if suspects.is_empty() { 0 } else { self.owed };
        }
    }

    /// Call for each digest that is unlike this boat's.
    pub fn heard_a_difference(&mut self, link: &mut Link, digest: Digest) {
        if self.harmless.contains(&digest) {
            return;
        }
        self.suspects.take_if(|suspects| suspects.len() == SUSPECTS_KEPT);
        if let Some(suspects) = self.suspects.as_mut().filter(|suspects| !suspects.contains(&digest)) {
            suspects.push(digest);
        }
        self.owe(link);
    }

    /// Call with the versions that a neighbour says it has.
    pub fn heard_installed(&mut self, link: &mut Link, ledger: &Ledger, versions: &[Version]) {
        for version in missed_rollbacks::among(ledger, versions).filter_map(|it| it.content.version()) {
            self.asked.entry(version).or_default().owed = REPEATS;
            self.insist(link);
        }
    }

    /// Has some sent, whatever this boat learns meanwhile.
    pub fn insist(&mut self, link: &mut Link) {
        self.suspects = None;
        self.owe(link);
    }

    fn owe(&mut self, link: &mut Link) {
        if self.owed == 0 {
            self.next_at = self.next_time(link);
        }
        self.owed = REPEATS;
    }

    fn next_time(&self, link: &mut Link) -> Time {
        let period = reminders::period(link);
        self.savings.ready_at().max(link.now + period).between(&mut link.rng, Duration::ZERO, period / 2)
    }

    pub fn deadline(&self) -> Time {
        if self.owed == 0 { Time::NEVER } else { self.next_at }
    }

    /// It waits for no control slot, since a liar can say where those are.
    pub fn poll(&mut self, link: &mut Link, ledger: &Ledger, installed: &Installed) {
        if link.now < self.deadline() {
            return;
        }
        let listing = missed_rollbacks::listing(ledger, installed);
        if self.suspects.is_none() || listing.is_some() || ledger.newest_rollback().is_some() {
            let messages = self.with_rollbacks(link.now, ledger, listing.into_iter().chain(names(ledger)));
            link.send(Class::Rollback, None, &messages);
            self.savings.overdraw(link.now, reminders::stretched(link, PERIOD));
        }
        self.owed = if self.asked.is_empty() { self.owed - 1 } else { self.owed };
        self.next_at = self.next_time(link);
        if self.owed == 0 {
            self.suspects = Some(Vec::new());
        }
    }

    fn with_rollbacks(
        &mut self,
        now: Time,
        ledger: &Ledger,
        lists: impl Iterator<Item = Message>,
    ) -> Vec<Message> {
        let mut asked: Vec<_> = self.asked.iter().map(|(&version, it)| (it.sent_at, version)).collect();
        asked.sort();
        let newest: Vec<_> = ledger.rolled_back_versions().take(NEWEST).collect();
        let older = asked.into_iter().map(|(_, version)| version).filter(|it| !newest.contains(it));
        let mut messages = Vec::from_iter(lists);
        for version in newest.iter().copied().chain(older) {
            messages.extend(ledger.rollback_of(version).map(|record| replies::piece(ledger, record, 0)));
            if !wire::fits(&messages) {
                messages.pop();
                break;
            }
            self.asked.entry(version).and_modify(|it| *it = Asked { owed: it.owed - 1, sent_at: now });
        }
        self.asked.retain(|_, asked| asked.owed > 0);
        messages
    }
}

fn names(ledger: &Ledger) -> impl Iterator<Item = Message> {
    let others = newest_first(ledger).into_iter().filter(|record| !is_rollback(record));
    let inventory = Message::Inventory(others.take(NEWEST).map(|record| record.id.into()).collect());
    chain::latest(ledger, NEWEST).into_iter().chain([inventory])
}
