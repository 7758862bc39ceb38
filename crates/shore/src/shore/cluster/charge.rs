//! Which shore is in charge. That shore writes verdicts and alerts, recalls, and signs the missing-report lists.
//!
//! The leader is in charge. Shores that reach no leader put the one of them with the lowest number in charge, so a recall
//! needs no majority. During a partition each side therefore has a shore in charge. If the radio joins the sides, all but
//! one then [stand by](crate::reports::SecondShore), so that one hears the whole fleet.
//!
//! A report is evidence only if it names the boot in shore's lists, and a new boot makes every boat report again. So all
//! shores use one boot, which passes from leader to leader.

use std::mem;

use driftnet_base::Time;
use driftnet_release::MissingList;

use crate::{
    findings::Trouble,
    shore::Shore,
    timers::{LEADER_TIMEOUT, MIN_BOOT_INTERVAL},
};

#[derive(Default)]
pub(super) struct Charge {
    is_here: bool,
    leaderless_since: Option<Time>,
    /// Since the boot was drawn, a shore has connected or this one has stood by, so some shore has missed reports.
    pub has_missed_reports: bool,
    next_boot_from: Time,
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
        let rank = |id, trouble| (matches!(trouble, Some(Trouble::NoRolloutKey | Trouble::SignerFails)), id);
        let own_rank = rank(self.node.id(), self.unfitness());
        let is_first = self.backhaul.shores().all(|(id, peer)| own_rank < rank(id, peer.trouble));
        let leads = self.leads();
        let charge = &mut self.cluster().charge;
        charge.leaderless_since = (!has_leader).then(|| charge.leaderless_since.unwrap_or(now));
        let stands_in = charge.leaderless_since.is_some_and(|since| now - since >= LEADER_TIMEOUT);
        let is_here = leads || is_first && stands_in;
        if !mem::replace(&mut charge.is_here, is_here) && is_here {
            // What this shore concluded until now went into no log, so it concludes that again, as after a start.
            self.on_each_track(|shore| {
                shore.judging.stop();
                shore.troubles.alerted.clear();
            });
        }
        self.agree_on_boot();
        if !is_here {
            self.follow_missing_lists();
        }
    }

    fn agree_on_boot(&mut self) {
        let (now, own) = (self.now, self.reports.boot());
        let in_charge = self.backhaul.shores().filter_map(|(_, peer)| Some((peer.leads, peer.boot?))).max();
        let stands_by = self.second_shore.leads();
        let charge = &mut self.cluster().charge;
        if stands_by {
            charge.has_missed_reports = true;
        } else if charge.is_here && now >= charge.next_boot_from && mem::take(&mut charge.has_missed_reports)
        {
            charge.next_boot_from = now + MIN_BOOT_INTERVAL;
            self.reports.set_boot(self.node.rng().u32(1..));
            self.missing_lists.begin_again();
        } else if let Some((_, boot)) = in_charge.filter(|&(_, boot)| !charge.is_here && boot != own) {
            charge.has_missed_reports = false;
            self.reports.set_boot(boot);
        }
    }

    /// Has a shore that is not in charge date the reports by the lists of the one that is, and attract them only if that does.
    fn follow_missing_lists(&mut self) {
        self.node.stand_by(self.backhaul.shores().any(|(_, peer)| peer.stands_by));
        let Some(&MissingList { stamp, clock, .. }) = self.node.latest_list().0 else { return };
        self.second_shore.ignore(stamp);
        if stamp.shore_boot == self.reports.boot() {
            self.reports.note_stamp(self.now, stamp);
            self.judging.keep_clock_up_with(self.now, clock);
        }
    }
}
