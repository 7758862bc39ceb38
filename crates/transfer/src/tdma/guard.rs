//! All distrust of beacons. Any captured boat can send one, and under any name unless the fleet is wary and signs its talk.
//!
//! - Unsigned, a schedule takes two beacons that agree on it, which stops altered and replayed ones.
//! - Signed, a word that steers many boats counts only from two of them, or from one that has *proven* itself by sending
//!   symbols faster than a liar can afford to. A lone relay does that in its first turn. A false schedule that gets
//!   past this is bounded by the [limits](super::limits) and the lease.
//! - So does a claim that comes at second hand. Until then it is a *rumour*, and matters only to its teller.
//! - A listener that gains nothing of what it is sent weighs less, and is then passed over.
//! - A sender that wins rounds and sends nothing loses its say until it is heard to send. An honest one goes on
//!   sending when it wins, and so gets its say back.

use std::time::Duration;

use driftnet_base::{
    BoatId, BoatMap, MAX_DATAGRAM, Progress, ProgressRule, Promises, Radio, Recent, Time, seconds,
};

use super::{
    Beacon, Claim, Config, Schedule,
    arrivals::{Arrivals, Run},
    round::Round,
    topology::Topology,
    utility::Utility,
};

const DESCRIPTIONS_KEPT: usize = 8;
const RUMOURS_KEPT: usize = 64;
/// A captured boat that is not simply jamming keeps to a tenth of the air. A run that takes this share proves its sender.
const OUTRUN_SHARE: f64 = 0.25;
/// A relay may be captured too, so it must prove itself again this often. It is judged once in so many symbols.
const PROOF_LASTS: Duration = seconds(180);
const JUDGED_EVERY: u32 = 64;

/// Each chunk that a listener gains makes up for this many that it wasted. With much more, a liar could keep step with
/// its neighbours and still have most of the rounds.
const CREDIT: f64 = 1.25;
/// An honest boat needs more in fades, and while others can say in its name what it lacks.
const CREDIT_IF_UNSIGNED: f64 = 3.0;
/// A listener keeps up if it gains one chunk for this many that we do.
const KEEPS_UP: f64 = 3.0;

/// Strikes for a round that a winner left empty, and for one that another boat filled, to which it may have given way.
const NO_SHOW: f64 = 1.0;
const GAVE_WAY: f64 = 0.4;
/// A winner may have withdrawn unheard, so this many strikes are excused.
const EXCUSED: f64 = 1.0;
/// Those are forgotten after this many rounds. A relay beside a crowd may be jammed there in every round that it wins,
/// and so never be heard to keep its word.
const EXCUSED_AFTER: u32 = 4;
/// Neighbours begin together. So one that is this many chunks ahead before we have our first few begins with these
/// strikes, which are excused only while the air is idle, and there is no round to lose.
const FAR_AHEAD: f64 = 4.0;
const BOAST: f64 = 1.5;
/// Rounds in which no neighbour sends, before the air counts as idle: twice what a chunk usually takes.
const IDLE_AFTER: u8 = 6;
/// If more strikes lapsed as soon, some boat in a crowd would always have just forgiven a liar, and would repeat its claims.
const STRIKES_LAST: Duration = seconds(900);
/// More symbols than a boat with a tenth of the air can save up for.
const SHOWN: u32 = 20;
/// A sender is taken to have sent if one witness in this many says so.
const FEW_WITNESSES: u32 = 5;

/// Who described a schedule, and its clock less ours.
type Description = (BoatId, Schedule, i64);

/// Whose word counts, where it steers more than its speaker.
#[derive(Default)]
pub(super) struct Witnesses {
    /// A liar could then use up what is allowed to an honest name, so every name counts as proven.
    pub names_are_free: bool,
    /// Until when.
    proven: BoatMap<Time>,
    /// The latest from each boat.
    descriptions: Recent<Description, DESCRIPTIONS_KEPT>,
    last_complainer: Option<BoatId>,
}

impl Witnesses {
    pub fn is_proven(&self, boat: BoatId) -> bool {
        self.names_are_free || boat.is_shore() || self.proven.contains(boat)
    }

    pub fn review(&mut self, now: Time) {
        self.proven.retain(|_, &until| now < until);
    }

    /// For a boat whose turn we cannot hear. Where rounds fall into a pattern, we may hear none of a relay's for good.
    pub fn extend_proof(&mut self, now: Time, radio: &Radio, boat: BoatId) {
        if self.proven.contains(boat) {
            self.proven.insert(boat, now + radio.patience(PROOF_LASTS));
        }
    }

    /// If the run has just proven its sender: a beacon that says again what that boat said of the schedule.
    pub fn hear_run(&mut self, now: Time, radio: &Radio, run: &Run) -> Option<Beacon> {
        let outruns = run.heard.is_multiple_of(JUDGED_EVERY)
            && run.pace()? < radio.airtime(MAX_DATAGRAM).div_f64(OUTRUN_SHARE);
        let was_proven = outruns.then(|| self.is_proven(run.sender))?;
        self.proven.insert(run.sender, now + radio.patience(PROOF_LASTS));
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
            is_seconded || self.is_proven(from)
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
pub(super) struct Rumours(Recent<(BoatId, BoatId, Claim), RUMOURS_KEPT>);

impl Rumours {
    /// Whether another boat has said the same.
    pub fn confirm(&mut self, teller: BoatId, boat: BoatId, claim: Claim) -> bool {
        let earlier = self.0.take(|it| (it.1, it.2) == (boat, claim));
        let first = earlier.map_or(teller, |it| it.0);
        self.0.push((first, boat, claim));
        first != teller
    }
}

/// Whether one listener gains the chunks that it asks for.
#[derive(Default)]
pub(super) struct ProgressCheck {
    progress: Progress,
    pub has_spoken: bool,
    /// The chunks that it last said it lacks. Unsigned, a figure counts once it has been said twice running.
    said: Option<usize>,
    /// What we lacked when it last kept up with us. In a crowd the election would always find a sender that has yet to
    /// waste a round on it, so it is judged by that too.
    kept_up_at: f64,
}

impl ProgressCheck {
    /// A boat that is busy with another stream says that it lacks nothing of this one, and has gained nothing by that.
    pub fn hear(&mut self, lacks: usize, utility: &Utility) {
        self.has_spoken = true;
        if self.progress.most_lacked().is_none() {
            self.kept_up_at = utility.first_lack.min(lacks as f64);
        }
        if lacks == 0 {
            return;
        }
        let before = self.said.replace(lacks);
        let Some(before) = (if utility.config.signed_talk { Some(lacks) } else { before }) else { return };
        let (lacks, most_lacked) = (before.max(lacks) as f64, self.most_lacked());
        let gained = self.progress.hear(utility.now, lacks, rule(utility));
        if self.most_lacked() > most_lacked {
            self.kept_up_at = utility.own_lack;
        } else if gained > 0.0 {
            self.kept_up_at = (self.kept_up_at - KEEPS_UP * gained).max(utility.own_lack);
        }
    }

    pub fn serve(&mut self, chunks: f64, utility: &Utility) {
        self.progress.serve(utility.now, chunks, rule(utility));
    }

    /// The most chunks that it can be believed to lack.
    pub fn most_lacked(&self) -> f64 {
        self.progress.most_lacked().unwrap_or(f64::MAX)
    }

    pub fn is_slow(&self, utility: &Utility) -> bool {
        let Config { progress_check, slow_after_chunks, left_behind_chunks, .. } = utility.config;
        progress_check
            && (self.progress.wasted() > slow_after_chunks
                || self.kept_up_at - utility.own_lack > left_behind_chunks)
    }

    pub fn is_greedy(&self, utility: &Utility) -> bool {
        utility.config.progress_check && self.progress.is_passed_over(utility.now)
    }
}

fn rule(utility: &Utility) -> ProgressRule {
    let round = Duration::from_micros(utility.params.frame_time.into()) * utility.params.frames.into();
    let credit = if utility.config.signed_talk { CREDIT } else { CREDIT_IF_UNSIGNED };
    ProgressRule { free: utility.config.greedy_after_chunks, credit, first_rest: round }
}

/// Whether neighbours send in the rounds that they win.
#[derive(Default)]
pub(super) struct PromiseCheck {
    promises: Promises,
    /// The other boats that are to send in this round, if this one is to listen.
    pub expected: Vec<BoatId>,
    /// Rounds since any neighbour was heard to use one.
    idle_rounds: u8,
}

impl PromiseCheck {
    pub fn has_a_say(&self, boat: BoatId, utility: &Utility) -> bool {
        let excused = if self.idle_rounds > IDLE_AFTER { BOAST } else { EXCUSED };
        !utility.config.promise_check || self.promises.strikes(utility.now, boat) <= excused
    }

    /// For the first beacon of a neighbour, which lacks so many chunks.
    pub fn meet(&mut self, boat: BoatId, lacks: usize, utility: &Utility) {
        if utility.first_lack - utility.own_lack < FAR_AHEAD && utility.own_lack - lacks as f64 > FAR_AHEAD {
            self.promises.broken(utility.now, boat, BOAST, STRIKES_LAST);
        }
    }

    pub fn end_round(&mut self, now: Time, topology: &Topology, arrivals: &Arrivals, round: &Round) {
        let filler = arrivals.all().iter().find(|run| run.is_steady() && run.span() > round.slots / 2);
        // A real radio hears the nearer of two winners through the other, so only an unexpected sender shows an absence.
        let was_replaced = filler.is_some_and(|run| !self.expected.contains(&run.sender));
        let is_absent = |&&boat: &&BoatId| {
            topology.get(boat).is_some()
                && !arrivals.of(boat).is_some_and(Run::is_steady)
                && (was_replaced || self.went_unheard(boat, topology))
        };
        for boat in self.expected.iter().filter(is_absent).copied().collect::<Vec<_>>() {
            let strikes = if filler.is_some() { GAVE_WAY } else { NO_SHOW };
            let is_excused = self.promises.strikes(now, boat) + strikes <= EXCUSED;
            let soon = Duration::from_micros(round.length()) * EXCUSED_AFTER;
            self.promises.broken(now, boat, strikes, if is_excused { soon } else { STRIKES_LAST });
        }
        self.idle_rounds = self.idle_rounds.saturating_add(1);
        for run in arrivals.all().iter().filter(|run| showed(arrivals, run.sender)) {
            self.promises.kept(run.sender);
            self.idle_rounds = 0;
        }
    }

    /// Whether those in range of this sender, and of no other, agree that nothing came. Two senders drown each other,
    /// so the rest cannot tell.
    fn went_unheard(&self, sender: BoatId, topology: &Topology) -> bool {
        let others = || self.expected.iter().filter(|&&other| other != sender);
        let witnesses = topology.peers.iter().filter(|peer| {
            peer.silent == 0
                && peer.hears(sender)
                && !others().any(|&other| other == peer.id || peer.hears(other))
        });
        let is_own_witness = others().all(|&other| topology.get(other).is_none());
        let (heard, all) = witnesses.fold((0, u32::from(is_own_witness)), |(heard, all), peer| {
            (heard + u32::from(peer.delivery.is_listening()), all + 1)
        });
        heard * FEW_WITNESSES < all
    }
}

/// Whether the boat was heard to use this round.
pub(super) fn showed(arrivals: &Arrivals, boat: BoatId) -> bool {
    arrivals.of(boat).is_some_and(|run| run.is_steady() && run.heard > SHOWN)
}

#[cfg(test)]
mod tests {
    use driftnet_base::Fraction;

    use super::*;
    use crate::tdma::testing::{RADIO, SCHEDULE, peer, topology, utility};

    #[test]
    fn two_boats_confirm_a_schedule_only_if_they_agree_on_it_and_on_the_time() {
        let confirms = |now, schedule| {
            let mut witnesses = Witnesses::default();
            assert!(!witnesses.confirm(Time(0), BoatId(1), SCHEDULE, &Beacon::default()));
            witnesses.confirm(Time(now), BoatId(2), schedule, &Beacon::default())
        };
        assert!(confirms(10_000, SCHEDULE));
        assert!(!confirms(100_000, SCHEDULE));
        assert!(!confirms(0, Schedule { expires: 1, ..SCHEDULE }));
    }

    /// A listener that is sent a chunk before each time that it says how many it lacks.
    fn listener(lacks: &[usize]) -> ProgressCheck {
        let mut check = ProgressCheck::default();
        check.hear(lacks[0], &utility());
        check.hear(lacks[0], &utility());
        for &lacks in &lacks[1..] {
            check.serve(1.0, &utility());
            check.hear(lacks, &utility());
        }
        check
    }

    #[test]
    fn a_listener_that_gains_nothing_weighs_less_and_is_then_passed_over_for_some_rounds() {
        let verdict =
            |lacks: &[usize]| (listener(lacks).is_slow(&utility()), listener(lacks).is_greedy(&utility()));
        assert_eq!(
            [verdict(&[9; 4]), verdict(&[9; 5]), verdict(&[9; 6])],
            [(false, false), (true, false), (true, true)]
        );
        assert_eq!(verdict(&[9, 9, 8, 8, 7, 6, 6]), (false, false));
        let is_greedy_after =
            |s| listener(&[9; 6]).is_greedy(&Utility { now: Time(0) + seconds(s), ..utility() });
        assert!(is_greedy_after(2) && !is_greedy_after(10));
    }

    #[test]
    fn a_figure_that_is_said_once_or_that_is_zero_is_no_progress() {
        assert!(listener(&[9, 9, 9, 5, 9, 9]).is_greedy(&utility()));
        assert!(listener(&[9, 9, 0, 0, 9, 9]).is_greedy(&utility()));
        assert!(listener(&[0]).has_spoken && !ProgressCheck::default().has_spoken);
    }

    #[test]
    fn a_listener_that_is_left_far_behind_weighs_less_though_nothing_was_sent_to_it() {
        let is_slow = |its_lack, own_lack| {
            let (mut check, lacking) =
                (ProgressCheck::default(), |own_lack| Utility { own_lack, first_lack: 20.0, ..utility() });
            [20, 20].into_iter().for_each(|lacks| check.hear(lacks, &lacking(20.0)));
            [its_lack; 2].into_iter().for_each(|lacks| check.hear(lacks, &lacking(own_lack)));
            check.is_slow(&lacking(own_lack))
        };
        assert!(!is_slow(20, 14.0) && is_slow(20, 13.0));
        assert!(!is_slow(18, 8.0) && is_slow(18, 7.0));
    }

    const WINNER: BoatId = BoatId(1);

    /// A round that these boats won, and in which each of those was heard to send so many symbols.
    fn play(check: &mut PromiseCheck, topology: &Topology, winners: &[u16], heard: &[(u16, u16)]) {
        let mut arrivals = Arrivals::default();
        for &(sender, symbols) in heard {
            (0..symbols).for_each(|number| {
                _ = arrivals.heard(Time(0), BoatId(sender), Some(SCHEDULE.stream.chunk(0)), number, 2400)
            });
        }
        check.expected = winners.iter().copied().map(BoatId).collect();
        check.end_round(Time(0), topology, &arrivals, &Round::at(&Config::default(), &SCHEDULE, 0).unwrap());
    }

    /// Whether the winner has a say after each of these rounds, all of which it won.
    fn say_after<const N: usize>(rounds: [&[(u16, u16)]; N]) -> [bool; N] {
        let (mut check, topology) = (PromiseCheck::default(), topology([peer(1, &[], &[])]));
        rounds.map(|heard| {
            play(&mut check, &topology, &[1], heard);
            check.has_a_say(WINNER, &utility())
        })
    }

    #[test]
    fn a_winner_keeps_its_say_however_often_another_winner_is_heard_through_it() {
        let (mut check, topology) =
            (PromiseCheck::default(), topology([peer(1, &[], &[]), peer(2, &[], &[])]));
        (0..9).for_each(|_| play(&mut check, &topology, &[1, 2], &[(2, 300)]));
        assert!(check.has_a_say(WINNER, &utility()));
    }

    #[test]
    fn a_winner_that_leaves_two_rounds_empty_has_no_say_until_it_is_heard_to_use_one() {
        assert_eq!(say_after([&[], &[], &[(1, 10)], &[(1, 300)], &[]]), [true, false, false, true, true]);
    }

    #[test]
    fn it_is_blamed_less_for_a_round_that_another_boat_filled() {
        assert_eq!(say_after([&[(2, 300)]; 3]), [true, true, false]);
        assert_eq!(say_after([&[(2, 100)]; 2]), [true, false]);
    }

    #[test]
    fn one_empty_round_is_soon_forgotten_and_two_are_not() {
        let (mut check, topology) = (PromiseCheck::default(), topology([peer(1, &[], &[])]));
        let strikes = [(); 2].map(|()| {
            play(&mut check, &topology, &[1], &[]);
            [5, 60].map(|after| check.promises.strikes(Time(0) + seconds(after), WINNER))
        });
        assert_eq!(strikes, [[1.0, 0.0], [2.0, 2.0]]);
    }

    #[test]
    fn it_is_blamed_only_if_nearly_all_who_could_have_heard_it_did_not() {
        // Boat 2 is a second winner, and drowns the first here. Each witness hears those boats, and got symbols or not.
        let is_blamed = |witnesses: &[(&[u16], bool)]| {
            let witnesses = (3..).zip(witnesses).map(|(id, &(hears, got_symbols))| {
                let mut witness = peer(id, hears, &[]);
                witness.delivery.hear(got_symbols.then_some(Fraction::ONE));
                witness
            });
            let mut check = PromiseCheck::default();
            play(
                &mut check,
                &topology(witnesses.chain([peer(1, &[], &[]), peer(2, &[1], &[])])),
                &[1, 2],
                &[],
            );
            !check.promises.is_clean(Time(0), WINNER)
        };
        let (got_none, got_some) = ((&[1][..], false), (&[1][..], true));
        assert!(is_blamed(&[got_none]));
        assert!(!is_blamed(&[(&[1, 2], false), (&[], false)]));
        assert!(!is_blamed(&[vec![got_some], vec![got_none; 4]].concat()));
        assert!(is_blamed(&[vec![got_some], vec![got_none; 5]].concat()));
    }

    #[test]
    fn a_stranger_that_is_far_ahead_at_the_start_has_no_say_until_the_air_is_idle() {
        let met = |its_lack, own_lack| {
            let mut check = PromiseCheck::default();
            check.meet(WINNER, its_lack, &Utility { own_lack, first_lack: 20.0, ..utility() });
            check
        };
        assert!(met(16, 20.0).has_a_say(WINNER, &utility()) && met(0, 16.0).has_a_say(WINNER, &utility()));
        let mut check = met(15, 20.0);
        for _ in 0..=IDLE_AFTER {
            assert!(!check.has_a_say(WINNER, &utility()));
            play(&mut check, &Topology::default(), &[], &[]);
        }
        assert!(check.has_a_say(WINNER, &utility()));
    }

    #[test]
    fn a_schedule_takes_two_boats_or_shore() {
        let confirms = |tellers: [BoatId; 2]| {
            let (mut witnesses, beacon) =
                (Witnesses::default(), Beacon { tag: SCHEDULE.tag(), ..Beacon::default() });
            tellers.map(|from| witnesses.confirm(Time(0), from, SCHEDULE, &beacon))[1]
        };
        assert!(
            confirms([BoatId(1), BoatId(2)]) && confirms([BoatId::SHORE; 2]) && !confirms([BoatId(1); 2])
        );
    }

    #[test]
    fn where_names_are_free_it_takes_two_beacons_that_agree_whoever_sent_them() {
        let (mut witnesses, beacon) = (
            Witnesses { names_are_free: true, ..Witnesses::default() },
            Beacon { tag: SCHEDULE.tag(), ..Beacon::default() },
        );
        let mut confirm = |now, beacon| witnesses.confirm(Time(now), BoatId::SHORE, SCHEDULE, beacon);
        assert!(!confirm(0, &beacon) && !confirm(500_000, &beacon) && confirm(500_000, &beacon));
        let of_another = Beacon { tag: !SCHEDULE.tag(), ..Beacon::default() };
        assert!(!confirm(500_000, &of_another));
    }

    #[test]
    fn a_lone_teller_is_believed_once_it_has_sent_faster_than_a_liar_could() {
        let believed = |sender, frames_apart: u32| {
            let (mut witnesses, beacon) =
                (Witnesses::default(), Beacon { tag: SCHEDULE.tag(), ..Beacon::default() });
            (0..2).for_each(|_| _ = witnesses.confirm(Time(0), BoatId(1), SCHEDULE, &beacon));
            let (mut arrivals, mut now) = (Arrivals::default(), Time(0));
            let told = (0..100).find_map(|number| {
                now += RADIO.airtime(MAX_DATAGRAM) * frames_apart;
                arrivals.heard(now, sender, Some(SCHEDULE.stream.chunk(0)), number, 2400);
                witnesses.hear_run(now, &RADIO, arrivals.of(sender)?)
            });
            told.is_some_and(|it| {
                it.schedule == Some(SCHEDULE) && it.sent_at().abs_diff(now.0) < Beacon::TICK
            })
        };
        assert!(believed(BoatId(1), 2) && !believed(BoatId(1), 10) && !believed(BoatId(2), 2));
    }

    #[test]
    fn a_turn_that_cannot_be_heard_keeps_a_proof_alive_and_makes_none() {
        let mut witnesses = Witnesses::default();
        witnesses.proven.insert(BoatId(1), Time(0) + PROOF_LASTS);
        let radio = crate::tdma::testing::RADIO;
        [1, 2]
            .into_iter()
            .for_each(|boat| witnesses.extend_proof(Time(0) + PROOF_LASTS / 2, &radio, BoatId(boat)));
        witnesses.review(Time(0) + PROOF_LASTS);
        assert_eq!([1, 2].map(|boat| witnesses.is_proven(BoatId(boat))), [true, false]);
    }

    #[test]
    fn a_proof_lapses() {
        let mut witnesses = Witnesses::default();
        witnesses.proven.insert(BoatId(1), Time(0) + PROOF_LASTS);
        let is_proven = [PROOF_LASTS / 2, PROOF_LASTS].map(|after| {
            witnesses.review(Time(0) + after);
            witnesses.is_proven(BoatId(1))
        });
        assert_eq!(is_proven, [true, false]);
    }

    #[test]
    fn a_boat_that_goes_on_complaining_alone_is_ignored_unless_there_is_no_other() {
        let heeded = |mut witnesses: Witnesses, neighbours| {
            [1, 1, 2, 1].map(|from| witnesses.heeds_complaint(BoatId(from), neighbours))
        };
        assert_eq!(heeded(Witnesses::default(), 5), [true, false, true, true]);
        assert_eq!(heeded(Witnesses::default(), 1), [true; 4]);
    }

    #[test]
    fn a_rumour_is_confirmed_only_by_another_boat_that_says_the_same() {
        let mut rumours = Rumours::default();
        let confirmed = [(2, 500), (2, 500), (3, 400), (3, 500)].map(|(teller, score)| {
            rumours.confirm(BoatId(teller), WINNER, Claim { score, ..Claim::default() })
        });
        assert_eq!(confirmed, [false, false, false, true]);
    }
}
