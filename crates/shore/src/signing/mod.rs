//! Signs with the rollout key that is in force, whether shore holds that key or must ask a signer.

mod summaries;

use driftnet_base::Time;
use driftnet_node::Ledger;
use driftnet_release::{Hash, ListKey, Record, Secret, Signature, Stage, Trust, Verified};

use crate::{
    context::Context,
    findings::Trouble,
    keys::{Draft, OutsideKey, RolloutKey, SigningRequest},
    orders::{Refusal, Step},
    view::Event,
};

#[derive(Default)]
pub(crate) struct Signing {
    /// The rollout key in force, if only a signer has it.
    outside_key: Option<OutsideKey>,
    summary_due_since: Option<Time>,
}

impl Signing {
    /// Signs with the rollout key in force. After [`Refusal::AwaitingSigner`], try again when the signer has answered.
    pub fn sign<T>(
        &mut self,
        cx: &Context,
        sign: impl FnOnce(&RolloutKey, &Trust) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.follow_rollout_key(cx);
        let Some(key) = &mut self.outside_key else {
            return sign(&RolloutKey::Held(cx.credentials.key(cx.node.ledger())?), cx.trust());
        };
        let result = sign(&RolloutKey::Outside(key), cx.trust());
        if let Err(Refusal::AwaitingSigner(name)) = result {
            key.request(name);
        }
        result
    }

    /// Signs the stage for this step. It is drawn only once, since the signer answers for the very bytes that it was given.
    pub fn sign_stage(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        step: &Step,
        draw: impl FnOnce() -> Result<Stage, Refusal>,
    ) -> Result<Verified<Record>, Refusal> {
        let digest = ledger.digest();
        let is_alike =
            |draft: &&Draft| (&draft.step, draft.digest, draft.stage.track) == (step, digest, ledger.track());
        let draft = self.outside_key.iter().flat_map(|key| key.drafts()).find(is_alike);
        let stage = draft.map_or_else(draw, |draft| Ok(draft.stage.clone()))?;
        let signed = self.sign(cx, |key, trust| stage.sign(key, trust));
        if let (Err(Refusal::AwaitingSigner(name)), Some(key)) = (&signed, &mut self.outside_key) {
            key.keep_draft(*name, Draft { step: step.clone(), digest, stage });
        }
        signed
    }

    pub fn list_key(&self, cx: &Context) -> Option<ListKey> {
        match &self.outside_key {
            Some(key) => key.list_key.clone(),
            None => cx.credentials.key(cx.node.ledger()).ok().map(ListKey::from),
        }
    }

    /// Why the signer fails, once that has lasted.
    pub fn lasting_failure(&self) -> Option<&str> {
        self.outside_key.as_ref()?.lasting_failure()
    }

    pub fn failed_last_time(&self) -> bool {
        self.outside_key.as_ref().is_some_and(|key| key.failed_last_time())
    }

    /// Call with each new order, so that the signer is asked again.
    pub fn forget_failed_requests(&mut self) {
        self.outside_key.iter_mut().for_each(|key| key.forget_failed_requests());
    }

    /// Begins afresh whenever a rotation has put another key in force.
    fn follow_rollout_key(&mut self, cx: &Context) {
        let in_force = cx.credentials.outside_key(cx.node.ledger());
        if self.outside_key.as_ref().map(|key| key.public) != in_force {
            self.outside_key = in_force.map(OutsideKey::new);
        }
    }

    /// Forgets old answers, and has the warrant signed if that is due.
    pub fn review(&mut self, cx: &Context) {
        self.follow_rollout_key(cx);
        let Some(key) = &mut self.outside_key else { return };
        key.forget_old_answers(cx.now);
        if key.is_check_due(cx.now)
            && let (Ok(list_key), Some(key)) = (self.sign_warrant(cx), &mut self.outside_key)
        {
            key.handle_warranted(cx.now, list_key);
        }
    }

    /// Holds, requests for logs and orders about the air need the key that signs lists, so some shore must have that.
    pub fn check_lists_can_carry(&mut self, cx: &Context) -> Result<(), Refusal> {
        if cx.second_shore.is_running() && cx.second_shore.leads() {
            return Err(Refusal::StandingBy);
        }
        let can_sign = |trouble| !matches!(trouble, Some(Trouble::NoRolloutKey | Trouble::SignerFails));
        if self.list_key(cx).is_some() || cx.backhaul.shores().any(|(_, it)| it.leads && can_sign(it.trouble))
        {
            return Ok(());
        }
        self.sign_warrant(cx).map(drop)
    }

    fn sign_warrant(&mut self, cx: &Context) -> Result<ListKey, Refusal> {
        let public = cx.trust().keys().rollout;
        let secret = Secret::from_seed(Hash::of(&[cx.credentials.seed, *public.as_bytes()].concat()).0);
        self.sign(cx, |key, trust| ListKey::warranted(secret, key, trust))
    }

    pub fn poll_request(&mut self) -> Option<SigningRequest> {
        self.outside_key.as_mut()?.poll_request()
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        asked: SigningRequest,
        answer: Result<Signature, String>,
    ) {
        let Some(key) = self.outside_key.as_mut().filter(|key| key.public == asked.key) else { return };
        let answer = answer.and_then(|signature| match asked.key.has_signed(asked.name, &signature) {
            true => Ok(signature),
            false => Err(format!("the signer's answer is no signature by {:?}", asked.key)),
        });
        if let Err(reason) = &answer {
            cx.out.event(Event::CannotSign { reason: reason.clone() });
        }
        key.handle_answer(cx.now, asked.name, answer);
    }
}
