//! Whether an order of the operator's still stands, and what it calls for. Nothing here signs, or writes to the log.

pub(crate) mod approval;
pub(crate) mod tokens;

use driftnet_release::{Record, Verified, Version};

use crate::{
    air_orders, alerts,
    context::{Conclusion, Context, TrackFacts},
    desk::Pending,
    findings::{Finding, Verdict},
    instructions,
    log::{AuditAction, Ending},
    orders::{Order, Plan, Refusal, Shown, Staging, Step, published},
    rollout::{self, Judging},
    tracks::Track,
};

/// The limit on the plans under way, as JSON. A heading repeats them, and must fit in one request to etcd.
const MOST_PLAN_BYTES: usize = 256 << 10;

/// What shore must do to obey an order.
pub(crate) enum Decision {
    Enter(Conclusion),
    Stage(Step),
    /// These boats are to try the version again.
    Retry(Version, Vec<String>),
    /// These boats may switch to the version at any moment.
    Waive(Version, Vec<String>),
    RollBack(Version),
    /// A rollback that is given again is entered, and needs no signer.
    EnterAgain(Verified<Record>),
    WaiveProof,
}

/// Decides on the orders for one track.
#[derive(Clone, Copy)]
pub(crate) struct Decider<'a> {
    track: TrackFacts<'a>,
    judging: &'a Judging,
}

impl<'a> Decider<'a> {
    pub fn new(cx: &'a Context, track: &'a Track) -> Self {
        Self { track: track.facts(cx), judging: &track.judging }
    }

    /// Returns the order, unless something has ruled it out, before it came or since.
    pub fn check(self, pending: &mut Pending) -> Result<Option<Order>, Refusal> {
        pending.is_begun = true;
        if let Some(version) = pending.paused {
            return Err(Refusal::PausedMeanwhile(version));
        }
        let Some(order) = pending.order.clone() else { return Ok(None) };
        let steered = order.version().filter(|_| !order.is_urgent());
        if steered.is_some_and(|version| self.track.cx.second_shore.is_in_charge_of(self.track.name, version))
        {
            return Err(Refusal::StandingBy);
        }
        match order {
            Order::Stage(Staging { version, .. }) | Order::Begin(version, _) => {
                alerts::check_not_cleared(self.track, version)?
            }
            Order::Promote(version) if self.is_stuck_at_its_end(version) => {}
            // Shore may since have signed the very stage that was meant, and this would then sign the one after.
            Order::Promote(version) => {
                let percent = self.next_stage(version)?.staging.percent;
                if *pending.promotes_to.get_or_insert(percent) != percent {
                    return Err(Refusal::NotAsShown);
                }
            }
            Order::PromoteAsShown(Shown { version, percent, verdict })
                if verdict != self.verdict_shown(version)
                    || percent != self.next_stage(version)?.staging.percent =>
            {
                return Err(Refusal::NotAsShown);
            }
            _ => {}
        }
        Ok(Some(order))
    }

    pub fn decide(self, order: Order) -> Result<Decision, Refusal> {
        let (track, state) = (self.track, &self.track.cx.state);
        let enter = |action| Decision::Enter(track.conclusion(action));
        Ok(match order {
            Order::Stage(order) => {
                let settings = rollout::settings_after(track, order.version, &order.named(), &order.picks)?;
                let step = Step::by_hand(settings.staging(order.version, order.percent));
                Decision::Stage(Step { named: order.named().boats.into_keys().collect(), ..step })
            }
            Order::Begin(version, order) => {
                self.check_room_for(&order)?;
                track.state.steering.check_room_for(version, &order.named())?;
                let plan = rollout::settings_after(track, version, &order.named(), &order.picks)?;
                self.check_room_for(&plan)?;
                plan.check(track.ledger, &rollout::audience(track, version, &plan.picks)?.1, version)?;
                Decision::Enter((version, AuditAction::Began(plan)))
            }
            Order::Pause(version) => {
                self.check_under_way(version)?;
                Decision::Enter((version, AuditAction::Paused))
            }
            Order::Resume(version) => {
                // Boats that are out of range may hold a pause that this shore has lost.
                let is_staged = track.ledger.staged().any(|(release, _)| release.version == version);
                if !is_staged && !track.state.steering.is_paused(version) {
                    self.check_under_way(version)?;
                }
                Decision::Enter((version, AuditAction::Resumed))
            }
            Order::Promote(version) if self.is_stuck_at_its_end(version) => {
                self.judging.check_not_sick(track, version)?;
                Decision::Enter((version, AuditAction::Ended(Ending::Complete)))
            }
            Order::Promote(version) | Order::PromoteAsShown(Shown { version, .. }) => {
                Decision::Stage(self.next_stage(version)?)
            }
            Order::Abort(version) => match track.rollback_of(version) {
                Some(record) if track.ledger.live().all(|release| release.version != version) => {
                    Decision::EnterAgain(record.clone())
                }
                _ => Decision::RollBack(version),
            },
            Order::Retry(version, boats) => Decision::Retry(version, boats),
            Order::Waive(version, boats) => Decision::Waive(version, boats),
            Order::Hold { boats, length, on_every_track } => {
                enter(instructions::hold(track, &boats, length, (!on_every_track).then_some(track.name))?)
            }
            Order::Logs(boats) => enter(instructions::ask_for_logs(track, &boats)?),
            Order::Air { allowance, length } => enter(air_orders::order(track.cx, allowance, length)?),
            Order::MakeToken { name, role, hash } => enter(tokens::make(state, name, role, hash)?),
            Order::RevokeToken(name) => enter(tokens::revoke(state, name)?),
            Order::ConfirmTokens => enter(tokens::confirm(track.cx)?),
            Order::ResolveClone(name) => enter(alerts::resolve_clone(track.cx, name)?),
            Order::Vouch => Decision::WaiveProof,
            Order::RequireTwoPeople(is_required) => enter(AuditAction::TwoPeople { is_required }),
            // The queue has taken off the first wrapping.
            Order::Approve(..) => return Err(Refusal::NotApprovable),
        })
    }

    fn check_under_way(self, version: Version) -> Result<(), Refusal> {
        let rollout = self.track.state.rollout().filter(|it| it.version == version);
        rollout.map(drop).ok_or(Refusal::NoRollout { track: self.track.name, version })
    }

    fn check_room_for(self, plan: &Plan) -> Result<(), Refusal> {
        let others = self.track.cx.state.rollouts().filter(|(track, _)| *track != self.track.name);
        let plans: Vec<_> = others.map(|(_, it)| &it.plan).chain([plan]).collect();
        let size = serde_json::to_vec(&plans).expect("a plan is plain data").len();
        if size <= MOST_PLAN_BYTES { Ok(()) } else { Err(Refusal::LargePlan { most: MOST_PLAN_BYTES }) }
    }

    /// The latest finding on this version, if it is the one on trial.
    fn finding(&self, version: Version) -> Option<&Finding> {
        let (_, stage) = self.track.ledger.on_trial().filter(|(it, _)| it.version == version)?;
        Some(&self.judging.trial(stage)?.finding)
    }

    fn verdict_shown(self, version: Version) -> Option<Verdict> {
        Some(self.finding(version)?.verdict)
    }

    /// Whether the version's rollout has no further stage, and shore has left the verdict on the last to the operator.
    fn is_stuck_at_its_end(self, version: Version) -> bool {
        matches!(self.next_stage(version), Err(Refusal::LastStage(_)))
            && self.finding(version).is_some_and(|it| it.alert)
    }

    fn next_stage(self, version: Version) -> Result<Step, Refusal> {
        let staged = self.track.ledger.staged_percent(published(self.track.ledger, version)?);
        self.check_under_way(version)?;
        rollout::step_after(self.track, staged).ok_or(Refusal::LastStage(version))
    }
}
