//! The other shores and etcd's members that this run knows of, and how their connections have fared.

use std::collections::BTreeMap;

use driftnet_base::Time;
use driftnet_release::BoatId;

use crate::timers::DROP_MEMORY;

/// A shore that has lately dropped its connection this often is in trouble, however soon it is back each time.
const MOST_DROPS: usize = 4;

#[derive(Default)]
pub(super) struct Company {
    /// Each shore that has been connected since the start.
    pub seen: BTreeMap<BoatId, Seen>,
    /// The addresses of the shores that have not.
    pub unanswered: Vec<String>,
    /// The addresses of etcd's members that do not answer, though others do, and since when.
    pub silent_members: BTreeMap<String, Time>,
}

pub(super) struct Seen {
    pub name: String,
    pub at: Time,
    /// When its last few connections ended.
    drops: Vec<Time>,
}

impl Company {
    /// A shore's name comes only with its first hello.
    pub fn note_connected(&mut self, now: Time, shore: BoatId, name: Option<&String>) {
        let new = || Seen { name: format!("shore number {shore}"), at: now, drops: Vec::new() };
        let seen = self.seen.entry(shore).or_insert_with(new);
        seen.at = now;
        name.inspect(|name| seen.name.clone_from(name));
    }

    /// A silence counts only while this shore `was_in_touch`, since otherwise the fault may be its own.
    pub fn note_silent_members(&mut self, now: Time, silent: &[String], was_in_touch: bool) {
        let since =
            |address| self.silent_members.get(address).copied().filter(|_| was_in_touch).unwrap_or(now);
        self.silent_members = silent.iter().map(|address| (address.clone(), since(address))).collect();
    }

    pub fn note_dropped(&mut self, now: Time, shore: BoatId) {
        if let Some(Seen { drops, .. }) = self.seen.get_mut(&shore) {
            drops.push(now);
            drops.drain(..drops.len().saturating_sub(MOST_DROPS));
        }
    }

    pub fn has_dropped_lately(&self, now: Time, shore: BoatId) -> bool {
        self.recent_drops(now, shore) > 0
    }

    pub fn keeps_dropping(&self, now: Time, shore: BoatId) -> bool {
        self.recent_drops(now, shore) >= MOST_DROPS
    }

    fn recent_drops(&self, now: Time, shore: BoatId) -> usize {
        let drops = self.seen.get(&shore).into_iter().flat_map(|seen| &seen.drops);
        drops.filter(|&&at| now - at < DROP_MEMORY).count()
    }
}
