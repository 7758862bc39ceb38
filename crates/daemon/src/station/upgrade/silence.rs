//! Notices that shore has long been silent. The boat may be out of range, or a slot that passed its trial may have made
//! it deaf since. Only a run without that slot can tell which.
//!
//! The silence is added up over all runs of the daemon, because a slot that makes a boat deaf may also keep restarting it.

use std::{io, sync::mpsc::Receiver, time::Duration};

use driftnet_host::{config::Config, data::SECOND_PLACE, own_tracks::KINDS};
use driftnet_launcher::{Kind, Slot, protocol::LookBack};
use driftnet_node::{Node, Time};
use driftnet_release::Stamp;
use driftnet_store::{Memo, MemoWriter, Reading};
use serde::{Deserialize, Serialize};

use crate::station::timers;

const FILE: &str = "silence";
/// The silence is saved whenever it has grown by an eighth of this run, within these bounds. So a run of any length
/// loses little of its count, and a long one seldom writes.
const SAVE_INTERVALS: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(900));

pub struct ShoreSilence {
    limit: Duration,
    count: Count,
    counted_at: Time,
    /// The length that the disk has.
    saved: Duration,
    memos: MemoWriter,
    /// A count on a disk that takes no writes could never be begun again, so this run's own counts until a save succeeds.
    saving: Vec<Receiver<io::Result<()>>>,
    can_save: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Count {
    /// Shore's latest list. Shore signs one at least every ten minutes.
    since: Stamp,
    length: Duration,
}

impl ShoreSilence {
    pub fn resume(config: &Config) -> io::Result<Self> {
        let places = [&*config.data, &config.second];
        let count: Count = match Memo::read_latest(places, FILE, SECOND_PLACE) {
            Reading::Found(count) => count,
            Reading::Absent | Reading::Unknown(_) => Count::default(),
        };
        let (limit, memos) = (config.upgrade.look_back_after, MemoWriter::start(places)?);
        Ok(Self {
            limit,
            saved: count.length,
            count,
            counted_at: Time(0),
            memos,
            saving: Vec::new(),
            can_save: false,
        })
    }

    pub fn review(&mut self, now: Time, node: &Node) {
        self.count.length =
            self.count.length.saturating_add(now - std::mem::replace(&mut self.counted_at, now));
        if let Some(list) = node.latest_list().0.filter(|list| list.stamp != self.count.since) {
            self.count = Count { since: list.stamp, length: Duration::ZERO };
        }
        if self.count.length.abs_diff(self.saved)
            >= ((now - Time(0)) / 8).clamp(SAVE_INTERVALS.0, SAVE_INTERVALS.1)
        {
            self.saved = self.count.length;
            let saving = self.memos.save(FILE, &self.count);
            self.saving = vec![saving.data, saving.second];
        }
        self.can_save |= self.saving.iter().any(|answer| matches!(answer.try_recv(), Ok(Ok(()))));
    }

    /// Whether to ask shore for an answer. An idle shore may say nothing for longer than a short limit.
    pub fn is_long(&self) -> bool {
        self.count.length >= self.limit / 2
    }

    pub fn is_too_long(&self) -> bool {
        self.count.length >= self.limit && (self.can_save || self.counted_at - Time(0) >= self.limit)
    }

    /// Begins the count again. Any of the `kept` slots may be at fault, so each look back leaves out a random number of
    /// the newest. An older program may know the detectors' commands only from the config, so with `keeps_commands` it
    /// leaves out slots of one kind only.
    pub fn look_back(&mut self, node: &mut Node, kept: &[Slot], keeps_commands: bool) -> LookBack {
        (self.count.length, self.saved) = Default::default();
        // The daemon is about to end.
        let _ = self.memos.save(FILE, &self.count).data.recv_timeout(SECOND_PLACE);
        let mut without = kept[..node.rng().usize(1..=kept.len())].to_vec();
        if keeps_commands && KINDS.iter().all(|&kind| without.iter().any(|slot| slot.kind == kind)) {
            let kind = if node.rng().bool() { Kind::Program } else { Kind::Config };
            without.retain(|slot| slot.kind == kind);
        }
        LookBack { without, limit_s: node.radio().stretched(timers::LOOK_BACK_TIMEOUT).as_secs() as u32 }
    }
}
