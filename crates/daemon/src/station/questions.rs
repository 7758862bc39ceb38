//! The requests for the status that wait on the protocol loop. In a large fleet each answer costs the loop some milliseconds,
//! and its asker's thread several times as many. So the loop gives one a turn, and clients that poll leave it room.

use std::time::Duration;

use driftnet_node::Time;

use super::timers;

/// After it has answered a poll, the loop answers no other for this many times as long as that took.
const REST_FACTOR: u32 = 6;

/// Oldest first.
pub struct Questions<Q> {
    /// Each with whether it is a poll.
    waiting: Vec<(Q, bool)>,
    polls_rest_until: Time,
}

impl<Q> Questions<Q> {
    pub fn new() -> Self {
        Self { waiting: Vec::new(), polls_rest_until: Time(0) }
    }

    pub fn push(&mut self, question: Q, is_poll: bool) {
        self.waiting.push((question, is_poll));
    }

    pub fn retain(&mut self, is_awaited: impl Fn(&Q) -> bool) {
        self.waiting.retain(|(question, _)| is_awaited(question));
    }

    /// The question to answer now, and whether it is a poll. Any other goes before a poll.
    pub fn take(&mut self, now: Time, may_answer: impl Fn(&Q) -> bool) -> Option<(Q, bool)> {
        let (place, _) = self.next(may_answer).filter(|&(_, due)| due <= now)?;
        Some(self.waiting.remove(place))
    }

    /// Call when a poll has been answered.
    pub fn rest(&mut self, now: Time, took: Duration) {
        self.polls_rest_until = now + (REST_FACTOR * took).min(timers::LONGEST_REST_FROM_POLLS);
    }

    pub fn deadline(&self, may_answer: impl Fn(&Q) -> bool) -> Time {
        self.next(may_answer).map_or(Time::NEVER, |(_, due)| due)
    }

    fn next(&self, may_answer: impl Fn(&Q) -> bool) -> Option<(usize, Time)> {
        let ready = self.waiting.iter().enumerate().filter(|(_, (question, _))| may_answer(question));
        let (place, &(_, is_poll)) = ready.min_by_key(|(_, (_, is_poll))| *is_poll)?;
        Some((place, if is_poll { self.polls_rest_until } else { Time(0) }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: Duration = Duration::from_millis(20);

    #[test]
    fn polls_rest_between_answers_and_no_other_question_waits_for_them() {
        let (mut questions, now) = (Questions::new(), Time(0) + ANSWER);
        (0..50).for_each(|poll| questions.push(poll, true));
        assert_eq!(questions.take(now, |_| true), Some((0, true)));
        questions.rest(now, ANSWER);
        let due = questions.deadline(|_| true);
        assert_eq!((questions.take(now, |_| true), due), (None, now + REST_FACTOR * ANSWER));
        for at in [now, due] {
            questions.push(99, false);
            assert!(questions.deadline(|_| true) <= at);
            assert_eq!(questions.take(at, |_| true), Some((99, false)));
        }
        assert_eq!(questions.take(due, |_| true), Some((1, true)));
    }

    #[test]
    fn one_that_waits_for_proof_holds_up_no_other_and_does_not_keep_the_loop_awake() {
        let (mut questions, is_proven) = (Questions::new(), |&it: &u32| it != 0);
        questions.push(0, false);
        questions.push(1, true);
        assert_eq!(questions.take(Time(0), is_proven), Some((1, true)));
        assert_eq!(questions.deadline(is_proven), Time::NEVER);
    }
}
