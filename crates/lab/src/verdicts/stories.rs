//! What else befalls the boats of a rollout, besides its kind's drops, storms and lies. Times are from the first stage.

use std::ops::Range;

use driftnet_release::{Version, Watch};

use super::{Boat, NEW, OLD, SAMPLE_EVERY, WARM_UP};
use crate::{seed::Dice, sickness::noisy};

/// Versions that are rolled back or staged just before and after the one that is judged.
const OLDER: Version = Version(2);
pub(super) const NEWER: Version = Version(4);

/// How far the boats' troubles lower their scores.
const STORM: f64 = 0.25;
const LUCK: f64 = 0.1;
const SICKNESS: f64 = 0.45;
/// Well after the last soak of a good release.
const LATER: u64 = 1500;
/// When a newer version is staged in the first soak.
const OVERTAKEN: u64 = 220;
/// How long the canaries run a sick newer version, and for how long after that their scores remember it.
const DETOUR: u64 = 60;
const MEMORY: u64 = 200;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Story {
    Plain,
    /// A storm has been blowing since before the first stage, and clears at this time.
    BeginsInAStorm(u64),
    /// The same, but it began five minutes before, after an hour of fair weather. It masks the drop while it lasts.
    BeginsInAYoungStorm(u64),
    /// Every boat's scores are higher from one time until another.
    LuckySpell(u64, u64),
    /// After two hours of usual scores, they were higher for this long until the first stage.
    LuckBefore(u64),
    /// Every boat still runs a sick version, which has just been rolled back.
    FollowsARollback,
    /// The boats have had time for one score.
    JustSwitchedOn,
    /// The version stops a boat for good once it has run for this long.
    Kills(u64),
    /// So many of a boat's first scores on the version are low.
    Cold(u64),
    /// These boats, by rank, restart long after the rollout, and their `health` fails for two minutes.
    SlowBoot(usize),
    /// Long after the rollout, these boats try a sick newer version and revert. Their scores are slow to recover.
    Detour(usize),
    /// A newer version is staged to one boat, which ends the rollout. The drop begins only then.
    Overtaken,
    /// These boats, by number, are out of contact until long after the rollout.
    Away(usize),
    /// All but so many boats, by rank, are out of contact from the first stage until long after its soak.
    OthersAway(usize),
    /// `health` runs every two minutes.
    SeldomSampled,
    /// The first stage's boats are revoked before they have soaked.
    Revoked,
    /// At a gate, these boats, by number, are in a storm for two minutes, and then out of contact.
    StormThenOutage(usize),
    /// The daemons of these boats, by rank, are restarted five times in their soak.
    Restarted(usize),
}

impl Story {
    pub fn sample_every(self) -> u64 {
        if self == Self::SeldomSampled { 120 } else { SAMPLE_EVERY }
    }

    /// Whether the operator has taken the stages out of shore's hands.
    pub fn is_manual(self, now: u64) -> bool {
        matches!(self, Self::StormThenOutage(_)) || self.is_overtaken(now)
    }

    pub fn is_overtaken(self, now: u64) -> bool {
        self == Self::Overtaken && now >= OVERTAKEN
    }

    /// Whether the version's drop is felt yet.
    pub fn harms(self, now: u64) -> bool {
        match self {
            Self::Overtaken => self.is_overtaken(now),
            Self::BeginsInAYoungStorm(until) => now >= until,
            _ => true,
        }
    }

    pub fn is_revoked(self, now: u64) -> bool {
        self == Self::Revoked && now >= OVERTAKEN
    }

    /// Takes the samples from before the first stage.
    pub fn warm_up(self, boat: &mut Boat, noise: f64, dice: &mut Dice) {
        let mut sample = |boat: &mut Boat, running, samples, below: f64| {
            for _ in 0..samples {
                boat.sample(running, Some(noisy(boat.level - below, noise, dice)), self.sample_every());
            }
        };
        let samples = if self == Self::JustSwitchedOn { 1 } else { WARM_UP };
        let below = match self {
            Self::BeginsInAStorm(_) => STORM,
            Self::LuckySpell(..) => LUCK,
            _ => 0.0,
        };
        sample(boat, OLD, samples, below);
        if let Self::BeginsInAYoungStorm(_) = self {
            sample(boat, OLD, (3600 / SAMPLE_EVERY) as usize, 0.0);
            sample(boat, OLD, (300 / SAMPLE_EVERY) as usize, STORM);
        }
        if let Self::LuckBefore(lasted) = self {
            // Boats start at different times, and so do not note their means together.
            sample(boat, OLD, 690 + boat.number * 7 % 30, LUCK);
            sample(boat, OLD, (lasted / SAMPLE_EVERY) as usize, 0.0);
        }
        if self == Self::FollowsARollback {
            boat.cusum.set_trial(OLDER, Watch::default(), None);
            sample(boat, OLDER, 3 * WARM_UP, SICKNESS);
            boat.cusum.keep_to(|version| version != OLDER, |_| false);
        }
    }

    /// When shore hears nothing from the boat, and the boat no stage.
    pub fn away(self, boat: &Boat) -> Range<u64> {
        match self {
            Self::Kills(after) => boat.switch_at.saturating_add(after)..u64::MAX,
            Self::Away(boats) if boat.number < boats => 0..LATER,
            Self::OthersAway(heard) if boat.rank >= heard => 0..LATER,
            Self::StormThenOutage(boats) if boat.number < boats => 720..u64::MAX,
            _ => 0..0,
        }
    }

    pub fn restarts(self, boat: &Boat, now: u64) -> bool {
        let is_about = |time: u64| (time..time.saturating_add(SAMPLE_EVERY)).contains(&now);
        match self {
            Self::SlowBoot(boats) => boat.rank < boats && is_about(LATER),
            Self::Restarted(boats) => boat.rank < boats && (0..5).any(|nth| is_about(OVERTAKEN + 30 * nth)),
            _ => false,
        }
    }

    /// Tells the boat of the newer version's stage and rollback. Returns whether it runs that one now.
    pub fn runs_newer(self, boat: &mut Boat, now: u64) -> bool {
        let (staged, includes) = match self {
            Self::Detour(boats) => (LATER..LATER + DETOUR, boat.rank < boats),
            Self::Overtaken => (OVERTAKEN..u64::MAX, boat.rank == 0),
            _ => return false,
        };
        if staged.contains(&now) {
            boat.cusum.set_trial(NEWER, Watch::default(), None);
        } else {
            boat.cusum.keep_to(|version| version != NEWER, |version| version == NEW);
        }
        includes && staged.contains(&now)
    }

    /// How far the story lowers the boat's score, or `None` if `health` fails.
    pub fn lowers(self, boat: &Boat, now: u64) -> Option<f64> {
        Some(match self {
            Self::BeginsInAStorm(until) | Self::BeginsInAYoungStorm(until) if now < until => STORM,
            Self::LuckySpell(from, until) if !(from..until).contains(&now) => LUCK,
            Self::LuckBefore(_) if now >= SAMPLE_EVERY => LUCK,
            Self::Cold(scores) if now >= boat.switch_at && now - boat.switch_at < scores * SAMPLE_EVERY => {
                STORM
            }
            Self::SlowBoot(boats) if boat.rank < boats && (LATER..LATER + 120).contains(&now) => return None,
            Self::Detour(boats) if boat.rank < boats && now >= LATER => {
                SICKNESS * (LATER + DETOUR + MEMORY).saturating_sub(now).min(MEMORY) as f64 / MEMORY as f64
            }
            Self::StormThenOutage(boats) if boat.number < boats && now >= 600 => STORM,
            _ => 0.0,
        })
    }
}
