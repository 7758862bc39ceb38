//! Which shore is in charge. That shore writes verdicts and alerts, recalls, and signs the missing-report lists.
//!
//! Each run earns the lead afresh, and a shore with no link to the others lets them have it.
//!
//! The leader is in charge. Shores that reach no leader put the steady one with the lowest number in charge, so a recall
//! needs no majority. During a partition each side therefore has a shore in charge. If the radio joins the sides, all but
//! one then [stand by](crate::reports::SecondShore), so that one hears the whole fleet.
//!
//! A report is evidence only if it names the boot in shore's lists, and a new boot makes every boat report again. So all
//! shores use one boot, which passes from leader to leader.

use std::mem;

use driftnet_base::Time;
use driftnet_release::MissingList;

use super::Cluster;
use crate::{
    findings::Trouble,
    shore::Shore,
    timers::{FIRST_OFFER_DELAY, HANDOVER_TIME, LEADER_TIMEOUT, MIN_BOOT_INTERVAL, OFFER_INTERVAL},
};

#[derive(Default)]
pub(super) struct Charge {
    is_here: bool,
    leaderless_since: Option<Time>,
    /// Since when no other shore has been connected.
    alone_since: Option<Time>,
    /// Since the boot was drawn, a shore has connected or this one has stood by, so some shore has missed reports.
    pub has_missed_reports: bool,
    next_boot_from: Time,
}

impl Shore {
    pub(crate) fn is_in_charge(&self) -> bool {
        self.cluster.as_ref().is_none_or(|cluster| cluster.charge.is_here)
    }

    pub(super) fn review_charge(&mut self) {
        let (now, leaves_lead) = (self.now, self.leaves_the_lead_to_others());
        let is_fit = self.unfitness().is_none() && !leaves_lead;
        let cluster = self.cluster();
        cluster.wants_lead = is_fit && cluster.log.is_complete;

        let has_leader = self.leads() || self.backhaul.shores().any(|(_, peer)| peer.leads);
        let (leads, is_first) = (self.leads(), self.is_first_to_stand_in());
        let Cluster { charge, log, .. } = self.cluster();
        let was_standing_in = charge.is_here && charge.leaderless_since.is_some();
        charge.leaderless_since = (!has_leader).then(|| charge.leaderless_since.unwrap_or(now));
        // A leader that lets its lease go has missed nothing, so it goes on judging until another shore leads.
        let stands_in = was_standing_in
            || charge.is_here && log.is_in_touch(now)
            || charge.leaderless_since.is_some_and(|since| now - since >= LEADER_TIMEOUT);
        let is_here = leads || !has_leader && is_first && stands_in;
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

    /// The lease knows only a shore's number. So a new run waits until that of the last has lapsed, or a shore that keeps
    /// crashing would keep the lead. A shore that is alone lacks the others' reports, and takes the lead back only if none
    /// of them has wanted it.
    fn leaves_the_lead_to_others(&mut self) -> bool {
        let (now, is_alone) = (self.now, self.backhaul.shores().next().is_none());
        let charge = &mut self.cluster().charge;
        charge.alone_since = is_alone.then(|| charge.alone_since.unwrap_or(now));
        let since_first_offer =
            charge.alone_since.and_then(|since| (now - since).checked_sub(FIRST_OFFER_DELAY));
        since_first_offer.is_some_and(|it| it.as_secs() % OFFER_INTERVAL.as_secs() < HANDOVER_TIME.as_secs())
            || now - self.started < HANDOVER_TIME
    }

    /// A shore that can sign comes first, then one that is in charge already, and then the lower number. A shore that does
    /// not take its turn is soon passed over, and one that has lately dropped out is not waited for.
    fn is_first_to_stand_in(&self) -> bool {
        let Some(Cluster { charge, company, .. }) = &self.cluster else { return true };
        let rank = |id, trouble, is_in_charge: bool| {
            (matches!(trouble, Some(Trouble::NoRolloutKey | Trouble::SignerFails)), !is_in_charge, id)
        };
        let own_rank = rank(self.node.id(), self.unfitness(), charge.is_here);
        let is_early = charge.leaderless_since.is_none_or(|since| self.now - since < 2 * LEADER_TIMEOUT);
        let is_awaited = |id| is_early && !company.has_dropped_lately(self.now, id);
        let mut rivals = self.backhaul.shores().filter(|&(id, peer)| peer.boot.is_some() || is_awaited(id));
        !self.is_newcomer() && rivals.all(|(id, peer)| own_rank < rank(id, peer.trouble, peer.boot.is_some()))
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
        self.node.stand_by(self.is_newcomer() || self.backhaul.shores().any(|(_, peer)| peer.stands_by));
        let Some(&MissingList { stamp, clock, .. }) = self.node.latest_list().0 else { return };
        self.second_shore.ignore(stamp);
        if stamp.shore_boot == self.reports.boot() {
            self.reports.note_stamp(self.now, stamp);
            self.judging.keep_clock_up_with(self.now, clock);
        }
    }
}
