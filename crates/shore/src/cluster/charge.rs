//! Which shore is in charge. That shore writes verdicts and alerts, recalls, and signs the missing-report lists.
//!
//! The leader is in charge. Shores that reach no leader put the one of them with the lowest number in charge, so a recall
//! needs no majority. During a partition each side therefore has a shore in charge, and their lists take turns on the air.
//!
//! A report is evidence only if it names the boot in shore's lists, and a new boot makes every boat report again. So all
//! shores use one boot, which passes from leader to leader.

use std::{mem, time::Duration};

use driftnet_base::{Time, seconds};
use driftnet_release::{MissingList, Stamp};

use super::Trouble;
use crate::Shore;

/// How long shores do without a leader before one takes charge. This covers a start, and a connection that is made again.
const LEADERLESS_FOR: Duration = seconds(5);
/// The least time between two new boots, so that a backhaul which comes and goes cannot fill the air with reports.
const BOOTS_APART: Duration = seconds(60);

#[derive(Default)]
pub(super) struct Charge {
    is_here: bool,
    leaderless_since: Option<Time>,
    /// A shore has connected since the boot was drawn, so that shore or this one has missed reports.
    pub has_newcomer: bool,
    next_boot_from: Time,
    /// The stamp of the last missing-report list that was looked at.
    seen: Stamp,
}

impl Shore {
    pub(crate) fn is_in_charge(&self) -> bool {
        self.cluster.as_ref().is_none_or(|cluster| cluster.charge.is_here)
    }

    pub(super) fn review_charge(&mut self) {
        let (now, is_fit) = (self.now, self.unfitness().is_none());
        let cluster = self.cluster();
        cluster.wants_lead = is_fit && cluster.log.is_complete;
        // The shared log has every stage, which a lone shore can be sure of only by asking a boat.
        self.recovery.has_met_a_boat |= cluster.log.is_complete && cluster.log.is_in_touch(now);

        let has_leader = self.leads() || self.backhaul.shores().any(|(_, peer)| peer.leads);
        let rank = |id, trouble| (trouble == Some(Trouble::NoRolloutKey), id);
        let own_rank = rank(self.node.id(), self.unfitness());
        let is_first = self.backhaul.shores().all(|(id, peer)| own_rank < rank(id, peer.trouble));
        let leads = self.leads();
        let charge = &mut self.cluster().charge;
        charge.leaderless_since = (!has_leader).then(|| charge.leaderless_since.unwrap_or(now));
        let stands_in = charge.leaderless_since.is_some_and(|since| now - since >= LEADERLESS_FOR);
        let is_here = leads || is_first && stands_in;
        if !mem::replace(&mut charge.is_here, is_here) && is_here {
            // What this shore concluded until now went into no log, so it concludes that again, as after a start.
            self.on_each_track(|shore| {
                shore.judging.stop();
                shore.troubles.alerted.clear();
            });
        }
        self.agree_on_boot();
        self.follow_missing_lists();
    }

    fn agree_on_boot(&mut self) {
        let (now, own) = (self.now, self.reports.boot());
        let in_charge = self.backhaul.shores().filter_map(|(_, peer)| Some((peer.leads, peer.boot?))).max();
        let charge = &mut self.cluster().charge;
        if charge.is_here && now >= charge.next_boot_from && mem::take(&mut charge.has_newcomer) {
            charge.next_boot_from = now + BOOTS_APART;
            self.reports.set_boot(self.node.rng().u32(1..));
            self.missing_lists.begin_again();
        } else if let Some((_, boot)) = in_charge.filter(|&(_, boot)| !charge.is_here && boot != own) {
            charge.has_newcomer = false;
            charge.seen = Stamp::default();
            self.reports.set_boot(boot);
        }
    }

    /// Treats another shore's list as this shore's own, unless it may be from before this shore's boot was drawn.
    fn follow_missing_lists(&mut self) {
        let Some(list) = self.node.latest_list().0.cloned() else { return };
        let (stamp, signer, clock) = (list.stamp, list.signer, list.clock);
        if mem::replace(&mut self.cluster().charge.seen, stamp) == stamp || signer.boot == self.node.boot() {
            return;
        }
        if stamp.shore_boot == self.reports.boot()
            || self.is_in_charge() && signer.heard == self.reports.boot()
        {
            self.reports.set_boot(stamp.shore_boot);
            self.reports.note_stamp(self.now, stamp);
            self.missing_lists
                .give_way_to(self.now, MissingList { signer: self.second_shore.signer(), ..list });
            self.judging.keep_clock_up_with(self.now, clock);
        } else {
            // Naming the other boot in this shore's lists proves to a shore beyond a partition that they are new.
            self.second_shore.note_heard(stamp.shore_boot);
        }
    }
}
