//! The notifications that a route has not yet delivered, and when to try each again.

use std::{collections::BTreeMap, time::Instant};

use serde::{Deserialize, Serialize};

use super::{Notification, timers};

/// Beyond this, notifications of the most common kind are folded together.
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
        self.0.extend(new.into_iter().map(|notification| Pending {
            notification,
            failures: 0,
            retry_at: None,
        }));
        while self.0.len() > CAPACITY {
            self.fold();
        }
    }

    /// The oldest of the most common kind goes, and the next of that kind says so. A flood of one kind thus pushes
    /// out no other, and nothing goes unmentioned.
    fn fold(&mut self) {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        self.0
            .iter()
            .enumerate()
            .for_each(|(at, it)| places.entry(it.notification.kind).or_default().push(at));
        let most = places.into_values().max_by_key(Vec::len).expect("the queue is full");
        let next = &mut self.0[most[1]].notification.text;
        if !next.ends_with(FOLDED) {
            next.push_str(FOLDED);
        }
        self.0.remove(most[0]);
    }

    /// Returns whether any was due. The least tried goes first, so one that is always refused holds up no other.
    pub fn try_next(&mut self, now: Instant, send: impl FnOnce(&Notification) -> bool) -> bool {
        let due = self.0.iter_mut().enumerate().filter(|(_, it)| it.retry_at.is_none_or(|at| now >= at));
        let Some((at, pending)) = due.min_by_key(|(_, pending)| pending.failures) else { return false };
        if send(&pending.notification) {
            self.0.remove(at);
        } else {
            let wait = timers::FIRST_BACKOFF
                .saturating_mul(2u32.saturating_pow(pending.failures))
                .min(timers::MAX_BACKOFF);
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
