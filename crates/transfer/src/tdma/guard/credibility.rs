//! Whose word counts, where it steers more boats than its speaker.

use driftnet_base::{BoatId, BoatMap, Fraction, MAX_DATAGRAM, Radio, Recent, Time};

use crate::tdma::{Beacon, Claim, Schedule, arrivals::SymbolRun, timers};

const DESCRIPTIONS_KEPT: usize = 8;
const RUMOURS_KEPT: usize = 64;
/// A captured boat that is not simply jamming keeps to a tenth of the air. A run that takes this share proves its sender.
const OUTRUN_SHARE: f64 = 0.25;
/// A run's pace is checked once in this many symbols.
const SYMBOLS_PER_CHECK: u32 = 64;

/// Who described a schedule, and its clock less ours.
type Description = (BoatId, Schedule, i64);

/// Which neighbours have proven themselves, and what the others have said that still needs a second voice.
#[derive(Default)]
pub(in crate::tdma) struct Credibility {
    /// Whether talk is unsigned. A liar could then use up what an honest name is allowed, so every name counts as
    /// proven.
    pub names_are_free: bool,
    /// Until when each boat is proven.
    proven: BoatMap<Time>,
    /// The latest description from each boat.
    descriptions: Recent<Description, DESCRIPTIONS_KEPT>,
    last_complainer: Option<BoatId>,
    /// A boat that has sent as fast as its own slower schedule allows, that schedule's duty, and until when that counts. A liar
    /// could do as much, so it earns no more than a [visit](crate::tdma::visits).
    slow_sender: Option<(BoatId, Fraction, Time)>,
}

impl Credibility {
    pub fn is_proven(&self, boat: BoatId) -> bool {
        self.names_are_free || boat.is_shore() || self.proven.contains(boat)
    }

    pub fn review(&mut self, now: Time) {
        self.proven.retain(|_, &until| now < until);
    }

    /// Call for a boat whose turn we cannot hear. Where rounds fall into a pattern, we may never hear another turn of
    /// that relay's.
    pub fn extend_proof(&mut self, now: Time, radio: &Radio, boat: BoatId) {
        if self.proven.contains(boat) {
            self.proven.insert(boat, now + radio.stretched(timers::PROOF_LIFETIME));
        }
    }

    /// If the run has just proven its sender, or its slower schedule, returns a beacon that repeats what the sender said of that.
    pub fn hear_run(&mut self, now: Time, radio: &Radio, run: &SymbolRun) -> Option<Beacon> {
        let pace = run.heard.is_multiple_of(SYMBOLS_PER_CHECK).then(|| run.pace())??;
        let (was_proven, until) = (self.is_proven(run.sender), now + radio.stretched(timers::PROOF_LIFETIME));
        if pace < radio.airtime(MAX_DATAGRAM).div_f64(OUTRUN_SHARE) {
            self.proven.insert(run.sender, until);
        } else {
            let duty = self.descriptions.iter().find(|it| it.0 == run.sender)?.1.params.duty;
            let share = pace.div_duration_f64(radio.bare_airtime(MAX_DATAGRAM)).recip();
            (duty < radio.duty() && share > duty.get() * OUTRUN_SHARE).then_some(())?;
            self.slow_sender = Some((run.sender, duty, until));
        }
        (!was_proven).then_some(())?;
        let (_, schedule, offset) = self.descriptions.take(|it| it.0 == run.sender)?;
        let clock = now.0.wrapping_add_signed(offset) / Beacon::TICK;
        Some(Beacon { clock, schedule: Some(schedule), ..Beacon::default() })
    }

    /// Whether the teller is proven, or another boat has agreed with it, on the schedule and on the time. Where names
    /// are free, it takes any earlier beacon that agrees.
    pub fn confirm(&mut self, now: Time, from: BoatId, schedule: Schedule, beacon: &Beacon) -> bool {
        let offset = beacon.sent_at().wrapping_sub(now.0) as i64;
        self.descriptions.retain(|it| it.0 != from || self.names_are_free);
        let is_seconded = self.descriptions.iter().any(|&(_, other, then)| {
            other == schedule && then.abs_diff(offset) <= schedule.params.delay.into()
        });
        self.descriptions.push((from, schedule, offset));
        if self.names_are_free {
            is_seconded && beacon.tag == schedule.tag()
        } else {
            let is_slow_sender =
                |(boat, duty, until)| (boat, duty) == (from, schedule.params.duty) && now < until;
            is_seconded || self.is_proven(from) || self.slow_sender.is_some_and(is_slow_sender)
        }
    }

    /// Whether to heed a complaint about our turn. Listeners take turns at that, so one that goes on alone is lying.
    pub fn heeds_complaint(&mut self, from: BoatId, neighbours: usize) -> bool {
        self.last_complainer.replace(from) != Some(from) || self.is_proven(from) || neighbours <= 1
    }
}

/// Claims of this election that came at second hand, from boats that have not proven themselves: the first teller, the
/// claimant and the claim.
#[derive(Default)]
pub(in crate::tdma) struct Rumours(Recent<(BoatId, BoatId, Claim), RUMOURS_KEPT>);

impl Rumours {
    /// Whether another boat has said the same.
    pub fn confirm(&mut self, teller: BoatId, boat: BoatId, claim: Claim) -> bool {
        let earlier = self.0.take(|it| (it.1, it.2) == (boat, claim));
        let first = earlier.map_or(teller, |it| it.0);
        self.0.push((first, boat, claim));
        first != teller
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tdma::{
        arrivals::Arrivals,
        testing::{RADIO, SCHEDULE},
    };

    #[test]
    fn two_boats_confirm_a_schedule_only_if_they_agree_on_it_and_on_the_time() {
        let confirms = |now, schedule| {
            let mut credibility = Credibility::default();
            assert!(!credibility.confirm(Time(0), BoatId(1), SCHEDULE, &Beacon::default()));
            credibility.confirm(Time(now), BoatId(2), schedule, &Beacon::default())
        };
        assert!(confirms(10_000, SCHEDULE));
        assert!(!confirms(100_000, SCHEDULE));
        assert!(!confirms(0, Schedule { expires: 1, ..SCHEDULE }));
    }

    #[test]
    fn a_schedule_takes_two_boats_or_shore() {
        let confirms = |tellers: [BoatId; 2]| {
            let (mut credibility, beacon) =
                (Credibility::default(), Beacon { tag: SCHEDULE.tag(), ..Beacon::default() });
            tellers.map(|from| credibility.confirm(Time(0), from, SCHEDULE, &beacon))[1]
        };
        assert!(
            confirms([BoatId(1), BoatId(2)]) && confirms([BoatId::SHORE; 2]) && !confirms([BoatId(1); 2])
        );
    }

    #[test]
    fn where_names_are_free_it_takes_two_beacons_that_agree_whoever_sent_them() {
        let (mut credibility, beacon) = (
            Credibility { names_are_free: true, ..Credibility::default() },
            Beacon { tag: SCHEDULE.tag(), ..Beacon::default() },
        );
        let mut confirm = |now, beacon| credibility.confirm(Time(now), BoatId::SHORE, SCHEDULE, beacon);
        assert!(!confirm(0, &beacon) && !confirm(500_000, &beacon) && confirm(500_000, &beacon));
        let of_another = Beacon { tag: !SCHEDULE.tag(), ..Beacon::default() };
        assert!(!confirm(500_000, &of_another));
    }

    #[test]
    fn a_lone_teller_is_believed_once_it_has_sent_faster_than_a_liar_could() {
        let believed = |sender, frames_apart: u32| {
            let (mut credibility, beacon) =
                (Credibility::default(), Beacon { tag: SCHEDULE.tag(), ..Beacon::default() });
            (0..2).for_each(|_| _ = credibility.confirm(Time(0), BoatId(1), SCHEDULE, &beacon));
            let (mut arrivals, mut now) = (Arrivals::default(), Time(0));
            let told = (0..100).find_map(|number| {
                now += RADIO.airtime(MAX_DATAGRAM) * frames_apart;
                arrivals.heard(now, sender, Some(SCHEDULE.stream.chunk(0)), number, 2400);
                credibility.hear_run(now, &RADIO, arrivals.of(sender)?)
            });
            told.is_some_and(|it| {
                it.schedule == Some(SCHEDULE) && it.sent_at().abs_diff(now.0) < Beacon::TICK
            })
        };
        assert!(believed(BoatId(1), 2) && !believed(BoatId(1), 10) && !believed(BoatId(2), 2));
    }

    #[test]
    fn a_turn_that_cannot_be_heard_keeps_a_proof_alive_and_makes_none() {
        let mut credibility = Credibility::default();
        credibility.proven.insert(BoatId(1), Time(0) + timers::PROOF_LIFETIME);
        [1, 2].into_iter().for_each(|boat| {
            credibility.extend_proof(Time(0) + timers::PROOF_LIFETIME / 2, &RADIO, BoatId(boat))
        });
        credibility.review(Time(0) + timers::PROOF_LIFETIME);
        assert_eq!([1, 2].map(|boat| credibility.is_proven(BoatId(boat))), [true, false]);
    }

    #[test]
    fn a_proof_lapses() {
        let mut credibility = Credibility::default();
        credibility.proven.insert(BoatId(1), Time(0) + timers::PROOF_LIFETIME);
        let is_proven = [timers::PROOF_LIFETIME / 2, timers::PROOF_LIFETIME].map(|after| {
            credibility.review(Time(0) + after);
            credibility.is_proven(BoatId(1))
        });
        assert_eq!(is_proven, [true, false]);
    }

    #[test]
    fn a_boat_that_goes_on_complaining_alone_is_ignored_unless_there_is_no_other() {
        let heeded = |mut credibility: Credibility, neighbours| {
            [1, 1, 2, 1].map(|from| credibility.heeds_complaint(BoatId(from), neighbours))
        };
        assert_eq!(heeded(Credibility::default(), 5), [true, false, true, true]);
        assert_eq!(heeded(Credibility::default(), 1), [true; 4]);
    }

    #[test]
    fn a_rumour_is_confirmed_only_by_another_boat_that_says_the_same() {
        let mut rumours = Rumours::default();
        let confirmed = [(2, 500), (2, 500), (3, 400), (3, 500)].map(|(teller, score)| {
            rumours.confirm(BoatId(teller), BoatId(1), Claim { score, ..Claim::default() })
        });
        assert_eq!(confirmed, [false, false, false, true]);
    }
}
