//! The starts of one boat that shore has heard from. They put its reports in order, and show whether it has a clone.
//!
//! After a restart, the boot before writes no more reports. So there are two boats of one name if each of two boots has
//! written a report since shore first heard the other. A report proves its age by the missing-report list that it
//! names, under the boat's own signature: neither delay, replay nor a false name can make one boat look like two.
//! Chance can, when a start draws the number of an earlier one. So the two must then do it again, and one report of each
//! must show by itself that they ran at the same time: its serial number says how long its start has lasted.
//!
//! At a shore that lacks the rollout key, its questions take the place of those lists.

use driftnet_base::{Recent, Time, seconds};
use driftnet_release::Report;

use crate::timers::{LATELY, RESTART_POLL_TIME, SERIAL_LEAD};

/// A report could be replayed once its boat has restarted this often since.
pub(crate) const KEPT: usize = 16;

/// What one report shows of the start that wrote it, whatever other starts have had its number.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    began_by: Time,
    ran_until: Time,
}

impl Span {
    /// The span of a report that has just come, and names a list that was signed at `signed_at`.
    pub fn of(now: Time, report: &Report, signed_at: Time) -> Self {
        let lasted = seconds(report.serial.into()).as_micros() as u64;
        Self { began_by: Time((now + SERIAL_LEAD).0.saturating_sub(lasted)), ran_until: signed_at }
    }

    fn meets(self, other: Self) -> bool {
        self.began_by < other.ran_until && other.began_by < self.ran_until
    }
}

/// A boat's recent boots, beginning with the one that was heard last.
#[derive(Default)]
pub(crate) struct Boots(Recent<Boot, KEPT>);

struct Boot {
    id: u16,
    /// The highest serial number in this boot's reports.
    serial: u32,
    heard_at: Time,
    /// The boot was running before any missing-report list with a higher number was signed.
    began_by: u32,
    /// The boot was still running once the missing-report list with this number was signed.
    ran_until: u32,
    /// The highest list that the boot's reports have named, even if another shore signed it.
    highest_list: u32,
    /// The latest list when this boot first seemed to have run beside another.
    suspected_by: Option<u32>,
    /// The boot's latest span, and whether any of its spans has overlapped another boot's.
    span: Option<Span>,
    has_met: bool,
}

impl Boot {
    fn has_passed(&self, report: &Report) -> bool {
        self.id == report.boot && self.serial >= report.serial
    }
}

impl Boots {
    /// A repeated report cannot name a later list. A report that does is from a new start, which has drawn an old
    /// boot's number.
    pub fn forget_namesake(&mut self, report: &Report, named: u32) {
        self.0.retain(|boot| !boot.has_passed(report) || named <= boot.highest_list);
    }

    /// Returns whether the report is new. `missing_list` is the number of shore's latest missing-report list, and
    /// `named` is the number of the one that the report names.
    pub fn enter(
        &mut self,
        now: Time,
        report: &Report,
        named: u32,
        missing_list: u32,
        span: Option<Span>,
    ) -> bool {
        if self.0.iter().any(|boot| boot.has_passed(report)) {
            return false;
        }
        let known = self.0.take(|boot| boot.id == report.boot);
        let (last_span, mut has_met) = known.as_ref().map_or((None, false), |it| (it.span, it.has_met));
        for other in self.0.iter_mut().filter(|it| it.span.zip(span).is_some_and(|(its, own)| its.meets(own)))
        {
            (other.has_met, has_met) = (true, true);
        }
        let (began_by, highest_list, mut suspected_by) =
            known.map_or((missing_list, 0, None), |it| (it.began_by, it.highest_list, it.suspected_by));
        for other in self.0.iter_mut().filter(|other| named > other.began_by && other.ran_until > began_by) {
            other.suspected_by.get_or_insert(missing_list);
            suspected_by.get_or_insert(missing_list);
        }
        self.0.push(Boot {
            id: report.boot,
            serial: report.serial,
            heard_at: now,
            began_by,
            ran_until: named,
            highest_list: highest_list.max(report.stamp.number),
            suspected_by,
            span: span.or(last_span),
            has_met,
        });
        true
    }

    /// Whether a report of boot `id`, which names that list, was written once its rivals had begun: the boot that is
    /// `shown`, and any other that has named as late a list. The order in which boots are heard says nothing.
    pub fn is_latest(&self, id: u16, named: u32, shown: u16) -> bool {
        let is_rival = |boot: &&Boot| boot.id != id && (boot.id == shown || boot.ran_until >= named);
        self.0.iter().filter(is_rival).all(|rival| named > rival.began_by && named >= rival.ran_until)
    }

    /// The latest list under which this boot is known to have run, or zero.
    pub fn ran_until(&self, id: u16) -> u32 {
        self.0.iter().find(|boot| boot.id == id).map_or(0, |boot| boot.ran_until)
    }

    /// Only a later list than this can show which boots still run.
    fn in_doubt_since(&self) -> u32 {
        self.0.iter().map(|boot| boot.suspected_by.unwrap_or(boot.began_by)).max().unwrap_or(0)
    }

    pub fn was_suspected_by(&self, missing_list: u32) -> bool {
        self.0.iter().any(|boot| boot.suspected_by == Some(missing_list))
    }

    pub fn has_outlived_every_start(&self, id: u16) -> bool {
        self.ran_until(id) > self.in_doubt_since()
    }

    /// Call when the lists' numbers have begun again, so that the old numbers date nothing.
    pub fn renumber(&mut self, missing_list: u32) {
        self.0.iter_mut().for_each(|boot| {
            (boot.began_by, boot.ran_until, boot.highest_list) = (missing_list, 0, u32::MAX);
            boot.suspected_by = None;
        });
    }

    /// Whether a new boot has just been heard or suspected, so that a poll would show whether the one before still runs.
    pub fn is_worth_a_poll(&self, now: Time) -> bool {
        let since = self.in_doubt_since();
        self.0.len() > 1
            && now - self.0[0].heard_at < RESTART_POLL_TIME
            && self.0.iter().all(|boot| boot.ran_until <= since)
    }

    /// Whether two boots that ran at the same time have both been heard lately.
    pub fn overlap(&self, now: Time) -> bool {
        let lately =
            || self.0.iter().take_while(|boot| now - boot.heard_at < LATELY).filter(|boot| boot.has_met);
        let outlived = |one: &Boot, other: &Boot| other.suspected_by.is_some_and(|by| one.ran_until > by);
        lately().enumerate().any(|(place, one)| {
            lately().take(place).any(|other| outlived(one, other) && outlived(other, one))
        })
    }
}
