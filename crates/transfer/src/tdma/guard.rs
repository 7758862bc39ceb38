//! All distrust of beacons. Nothing in one is signed, so this stands between them and the election.
//!
//! - A schedule spreads through the whole fleet, so it takes two beacons that agree on it. That stops altered and
//!   replayed beacons. One that is made up with care is bounded by the [limits](super::limits) and the lease.
//! - A listener that gains nothing of what it is sent weighs less, and is then passed over.
//! - A sender that wins rounds and sends nothing loses its say until it is heard to send. An honest one goes on
//!   sending when it wins, and so gets its say back.

use std::time::Duration;

use driftnet_base::{BoatId, Progress, ProgressRule, Promises, Recent, Time, seconds};

use super::{
    Beacon, Config, Schedule,
    arrivals::{Arrivals, Run},
    round::Round,
    topology::Topology,
    utility::Utility,
};

const DESCRIPTIONS_KEPT: usize = 8;

/// Each chunk that a listener gains makes up for this many that it wasted: the rounds that a chunk usually takes.
const CREDIT: f64 = 3.0;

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

/// Schedules that have been described, each with its clock less ours.
#[derive(Default)]
pub(super) struct Confirmations(Recent<(Schedule, i64), DESCRIPTIONS_KEPT>);

impl Confirmations {
    /// Whether an earlier beacon agreed with this one, on the schedule and on the time.
    pub fn confirm(&mut self, now: Time, schedule: Schedule, beacon: &Beacon) -> bool {
        let offset = beacon.sent_at().wrapping_sub(now.0) as i64;
        let agrees = |&(other, then): &(Schedule, i64)| {
            other == schedule && then.abs_diff(offset) <= schedule.params.delay.into()
        };
        let is_confirmed = beacon.tag == schedule.tag() && self.0.iter().any(agrees);
        self.0.push((schedule, offset));
        is_confirmed
    }
}

/// Whether one listener gains the chunks that it asks for.
#[derive(Default)]
pub(super) struct ProgressCheck {
    progress: Progress,
    /// The chunks that it last said it lacks. A figure counts once it has been said twice running.
    said: Option<usize>,
    /// What we lacked when it last kept up with us. In a crowd the election would always find a sender that has yet to
    /// waste a round on it, so it is judged by that too.
    kept_up_at: f64,
}

impl ProgressCheck {
    pub fn has_spoken(&self) -> bool {
        self.said.is_some()
    }

    /// A boat that is busy with another stream says that it lacks nothing of this one, and has gained nothing by that.
    pub fn hear(&mut self, lacks: usize, utility: &Utility) {
        let before = if lacks == 0 { self.said.or(Some(0)) } else { self.said.replace(lacks) };
        self.said = self.said.or(before);
        let Some(before) = before.filter(|&before| before > 0 && lacks > 0) else {
            if self.progress.most_lacked().is_none() {
                self.kept_up_at = utility.first_lack.min(lacks as f64);
            }
            return;
        };
        let (lacks, most_lacked) = (before.max(lacks) as f64, self.most_lacked());
        let gained = self.progress.hear(utility.now, lacks, rule(utility));
        if self.most_lacked() > most_lacked {
            self.kept_up_at = utility.own_lack;
        } else if gained > 0.0 {
            self.kept_up_at = (self.kept_up_at - CREDIT * gained).max(utility.own_lack);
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
    ProgressRule { free: utility.config.greedy_after_chunks, credit: CREDIT, first_rest: round }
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
        let was_filled = arrivals.all().iter().any(|run| run.is_steady() && run.span() > round.slots / 2);
        for &boat in &self.expected {
            let is_absent = topology.get(boat).is_some() && !arrivals.of(boat).is_some_and(Run::is_steady);
            if is_absent && (was_filled || self.went_unheard(boat, topology)) {
                let strikes = if was_filled { GAVE_WAY } else { NO_SHOW };
                let is_excused = self.promises.strikes(now, boat) + strikes <= EXCUSED;
                let soon = Duration::from_micros(round.length()) * EXCUSED_AFTER;
                self.promises.broken(now, boat, strikes, if is_excused { soon } else { STRIKES_LAST });
            }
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
