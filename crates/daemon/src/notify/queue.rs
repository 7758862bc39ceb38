//! The notifications that a route has not yet delivered, and when to try each again.

use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::{Notification, timers};

/// Beyond this, notifications that say the same are folded together, and each is tried less often.
const CAPACITY: usize = 200;
const FOLDED: &str =
    " Earlier notifications of this kind could not be delivered either: see `driftnet status --audit`.";

/// The undelivered notifications, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Queue(Vec<Pending>);

/// After a restart, each notification is due at once.
#[derive(Serialize, Deserialize)]
struct Pending {
    notification: Notification,
    #[serde(skip)]
    failures: u32,
    #[serde(skip)]
    retry_at: Option<Instant>,
}

impl Queue {
    pub fn extend(&mut self, new: Vec<Notification>) {
        for notification in new {
            let (text, boats) = (notification.text.clone(), notification.boats.clone());
            self.0.push(Pending { notification, failures: 0, retry_at: None });
            if self.0.len() > CAPACITY {
                self.fold(&text, &boats);
            }
        }
    }

    /// If several have this text and these boats, the oldest goes, and the next says so. No notification goes that says
    /// anything of its own.
    fn fold(&mut self, text: &str, boats: &[String]) {
        let is_alike = |it: &Notification| it.text.trim_end_matches(FOLDED) == text && it.boats == boats;
        let mut alike = (0..self.0.len()).filter(|&at| is_alike(&self.0[at].notification));
        let (Some(oldest), Some(next)) = (alike.next(), alike.next()) else { return };
        self.0[next].notification.text = format!("{text}{FOLDED}");
        self.0.remove(oldest);
    }

    /// Returns whether any was due. The least tried goes first, so one that is always refused holds up no other.
    pub fn try_next(&mut self, now: Instant, send: impl FnOnce(&Notification) -> bool) -> bool {
        let longest_wait = timers::MAX_BACKOFF * self.0.len().div_ceil(CAPACITY) as u32;
        let due = self.0.iter_mut().enumerate().filter(|(_, it)| it.retry_at.is_none_or(|at| now >= at));
        let Some((at, pending)) = due.min_by_key(|(_, pending)| pending.failures) else { return false };
        if send(&pending.notification) {
            self.0.remove(at);
        } else {
            let wait =
                timers::FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(pending.failures)).min(longest_wait);
            (pending.failures, pending.retry_at) = (pending.failures + 1, Some(now + wait));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{super::Kind, *};

    #[test]
    fn a_flood_pushes_out_no_recall_and_says_what_was_folded() {
        let mut queue = Queue::default();
        queue.extend(vec![Notification::new(Kind::Recalled, 0, "recall".into())]);
        queue.extend((0..1000).map(|at| Notification::new(Kind::NoModel, at, "flood".into())).collect());
        let texts: Vec<_> = queue.0.iter().map(|it| it.notification.text.as_str()).collect();
        assert_eq!((texts.len(), texts[0]), (CAPACITY, "recall"));
        assert_eq!(texts[1], format!("flood{FOLDED}"));
    }

    #[test]
    fn however_many_wait_none_is_lost_that_says_something_of_its_own() {
        let (mut queue, mut sent) = (Queue::default(), Vec::new());
        let all =
            Vec::from_iter((0..900).map(|boat| Notification::new(Kind::NoModel, 0, format!("b{boat}"))));
        queue.extend(all.clone());
        while queue.try_next(Instant::now(), |notification| {
            sent.push(notification.clone());
            true
        }) {}
        assert!(sent == all, "{} were sent", sent.len());
    }

    #[test]
    fn groups_that_differ_only_in_the_boats_that_their_text_leaves_out_are_not_folded() {
        let group = |boat| Notification {
            boats: vec![format!("b{boat}")],
            ..Notification::new(Kind::NoModel, 0, "group".into())
        };
        let mut queue = Queue::default();
        queue.extend((0..=CAPACITY).map(group).collect());
        assert_eq!(queue.0.len(), CAPACITY + 1);
    }

    #[test]
    fn one_that_is_always_refused_holds_up_no_other_and_is_never_given_up() {
        let (mut queue, start, mut tries) = (Queue::default(), Instant::now(), Vec::new());
        queue.extend(["refused", "taken"].map(|text| Notification::new(Kind::Test, 0, text.into())).into());
        for second in 0..3600 {
            queue.try_next(start + Duration::from_secs(second), |notification| {
                tries.push(notification.text.clone());
                notification.text == "taken"
            });
        }
        assert_eq!(tries[..3], ["refused", "taken", "refused"]);
        assert!((30..40).contains(&tries.len()), "{}", tries.len());
    }
}
