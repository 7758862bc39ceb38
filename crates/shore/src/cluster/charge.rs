//! Which shore is in charge. That shore writes verdicts and alerts, recalls, and signs the missing-report lists.
//!
//! Each run earns the lead afresh, and a shore with no link to the others lets them have it.
//!
//! The leader is in charge. Shores that reach no leader put the steady one with the lowest number in charge, so a recall
//! needs no majority. During a partition each side therefore has a shore in charge. If their lists reach each other, all but
//! one then [stand by](crate::reports::SecondShore), so that one judges the whole fleet. The others leave the reports to the
//! radio, unless the backhaul has a way round the cut.
//!
//! A report is evidence only if it names the boot in shore's lists, and a new boot makes every boat report again. So all
//! shores use one boot, which passes from leader to leader.

use std::mem;

use driftnet_base::Time;
use driftnet_release::{MissingList, Stamp};

use super::{Cluster, view::unfitness};
use crate::{
    context::Context,
    findings::Trouble,
    signing::Signing,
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

/// The boot that a shore is to date its reports by from now on.
pub(crate) enum NewBoot {
    /// This shore has drawn it, and must sign a list with it at once.
    Drawn(u32),
    /// It is that of the shore in charge.
    Adopted(u32),
}

impl Cluster {
    pub fn is_in_charge(&self) -> bool {
        self.charge.is_here
    }

    /// Returns whether this shore has just taken charge.
    pub fn review_charge(&mut self, cx: &Context, signing: &Signing) -> bool {
        let (now, leaves_lead) = (cx.now, self.leaves_the_lead_to_others(cx));
        let is_fit = unfitness(cx, signing).is_none() && !leaves_lead;
        self.wants_lead = is_fit && self.log.is_complete;
        let has_leader = self.leads(cx) || cx.backhaul.shores().any(|(_, peer)| peer.leads);
        let (leads, is_first) = (self.leads(cx), self.is_first_to_stand_in(cx, signing));
        let Self { charge, log, .. } = self;
        let was_standing_in = charge.is_here && charge.leaderless_since.is_some();
        charge.leaderless_since = (!has_leader).then(|| charge.leaderless_since.unwrap_or(now));
        // A leader that lets its lease go has missed nothing, so it goes on judging until another shore leads.
        let stands_in = was_standing_in
            || charge.is_here && log.is_in_touch(now)
            || charge.leaderless_since.is_some_and(|since| now - since >= LEADER_TIMEOUT);
        let is_here = leads || !has_leader && is_first && stands_in;
        !mem::replace(&mut charge.is_here, is_here) && is_here
    }

    /// The lease knows only a shore's number. So a new run waits until that of the last has lapsed, or a shore that keeps
    /// crashing would keep the lead. A shore that is alone lacks the others' reports, and takes the lead back only if none
    /// of them has wanted it.
    fn leaves_the_lead_to_others(&mut self, cx: &Context) -> bool {
        let (now, is_alone) = (cx.now, cx.backhaul.shores().next().is_none());
        let charge = &mut self.charge;
        charge.alone_since = is_alone.then(|| charge.alone_since.unwrap_or(now));
        let since_first_offer =
            charge.alone_since.and_then(|since| (now - since).checked_sub(FIRST_OFFER_DELAY));
        since_first_offer.is_some_and(|it| it.as_secs() % OFFER_INTERVAL.as_secs() < HANDOVER_TIME.as_secs())
            || now - cx.started < HANDOVER_TIME
    }

    /// A shore that can sign comes first, then one that is in charge already, and then the lower number. A shore that does
    /// not take its turn is soon passed over, and one that has lately dropped out is not waited for.
    fn is_first_to_stand_in(&self, cx: &Context, signing: &Signing) -> bool {
        let Self { charge, company, .. } = self;
        let rank = |id, trouble, is_in_charge: bool| {
            (matches!(trouble, Some(Trouble::NoRolloutKey | Trouble::SignerFails)), !is_in_charge, id)
        };
        let own_rank = rank(cx.node.id(), unfitness(cx, signing), charge.is_here);
        let is_early = charge.leaderless_since.is_none_or(|since| cx.now - since < 2 * LEADER_TIMEOUT);
        let is_awaited = |id| is_early && !company.has_dropped_lately(cx.now, id);
        let mut rivals = cx.backhaul.shores().filter(|&(id, peer)| peer.boot.is_some() || is_awaited(id));
        !self.is_newcomer(cx)
            && rivals.all(|(id, peer)| own_rank < rank(id, peer.trouble, peer.boot.is_some()))
    }

    pub fn agree_on_boot(&mut self, cx: &mut Context, own: u32) -> Option<NewBoot> {
        let in_charge = cx
            .backhaul
            .shores()
            .filter_map(|(_, peer)| Some(((peer.leads, !peer.stands_by), peer.boot?)))
            .max();
        let charge = &mut self.charge;
        if cx.second_shore.leads() {
            charge.has_missed_reports = true;
            return None;
        }
        if charge.is_here && cx.now >= charge.next_boot_from && mem::take(&mut charge.has_missed_reports) {
            charge.next_boot_from = cx.now + MIN_BOOT_INTERVAL;
            return Some(NewBoot::Drawn(cx.draw_boot()));
        }
        let (_, boot) = in_charge.filter(|&(_, boot)| !charge.is_here && boot != own)?;
        charge.has_missed_reports = false;
        Some(NewBoot::Adopted(boot))
    }

    /// A shore that is not in charge attracts no reports if it could pass them only to one that stands by. Returns the stamp
    /// of the latest list, by which to date them.
    pub fn follow_missing_lists(&self, cx: &mut Context, boot: u32) -> Option<Stamp> {
        let is_dead_end =
            cx.backhaul.shores().any(|(_, peer)| peer.stands_by) && !cx.backhaul.reaches_a_judge();
        cx.node.stand_by(self.is_newcomer(cx) || is_dead_end);
        let &MissingList { stamp, clock, .. } = cx.node.latest_list().0?;
        cx.second_shore.ignore(stamp);
        (stamp.shore_boot == boot).then(|| {
            cx.stage_clock.keep_up_with_list(cx.now, clock);
            stamp
        })
    }
}
