//! Signs with the rollout key that is in force, whether shore holds that key or must ask a signer.

use driftnet_base::Time;
use driftnet_release::{Hash, ListKey, Secret, Signature, Trust};

use super::Shore;
use crate::{
    findings::Trouble,
    keys::{OutsideKey, RolloutKey, SigningRequest},
    orders::Refusal,
    view::Event,
};

impl Shore {
    /// Signs with the rollout key in force. After [`Refusal::AwaitingSigner`], try again when the signer has answered.
    pub(crate) fn sign<T>(
        &mut self,
        sign: impl FnOnce(&RolloutKey, &Trust) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.follow_rollout_key();
        let ledger = self.node.ledger();
        let Some(key) = &mut self.outside_key else {
            return sign(&RolloutKey::Held(self.credentials.key(ledger)?), ledger.trust());
        };
        let result = sign(&RolloutKey::Outside(key), ledger.trust());
        if let Err(Refusal::AwaitingSigner(name)) = result {
            key.request(name);
        }
        result
    }

    pub(crate) fn lacks_rollout_key(&self) -> bool {
        let ledger = self.node.ledger();
        self.credentials.key(ledger).is_err() && self.credentials.outside_key(ledger).is_none()
    }

    pub(crate) fn list_key(&self) -> Option<ListKey> {
        match &self.outside_key {
            Some(key) => key.list_key.clone(),
            None => self.credentials.key(self.node.ledger()).ok().map(ListKey::from),
        }
    }

    /// Why the signer fails, once that has lasted.
    pub(crate) fn signer_failure(&self) -> Option<&str> {
        self.outside_key.as_ref()?.lasting_failure()
    }

    /// Begins afresh whenever a rotation has put another key in force.
    pub(crate) fn follow_rollout_key(&mut self) {
        let in_force = self.credentials.outside_key(self.node.ledger());
        if self.outside_key.as_ref().map(|key| key.public) != in_force {
            self.outside_key = in_force.map(OutsideKey::new);
        }
    }

    /// Forgets old answers, and has the warrant signed if that is due.
    pub(crate) fn review_signer(&mut self) {
        self.follow_rollout_key();
        let (now, Some(key)) = (self.now, &mut self.outside_key) else { return };
        key.forget_old_answers(now);
        if key.is_check_due(now)
            && let (Ok(list_key), Some(key)) = (self.sign_warrant(), &mut self.outside_key)
        {
            key.handle_warranted(now, list_key);
        }
    }

    /// Holds and requests for logs travel only in signed lists, so some shore must be able to sign those.
    pub(crate) fn check_lists_can_carry(&mut self) -> Result<(), Refusal> {
        if self.second_shore.is_running() && self.second_shore.leads() {
            return Err(Refusal::StandingBy);
        }
        let can_sign = |trouble| !matches!(trouble, Some(Trouble::NoRolloutKey | Trouble::SignerFails));
        if self.list_key().is_some() || self.backhaul.shores().any(|(_, it)| it.leads && can_sign(it.trouble))
        {
            return Ok(());
        }
        self.sign_warrant().map(drop)
    }

    fn sign_warrant(&mut self) -> Result<ListKey, Refusal> {
        let public = self.node.ledger().trust().keys().rollout;
        let secret = Secret::from_seed(Hash::of(&[self.credentials.seed, *public.as_bytes()].concat()).0);
        self.sign(|key, trust| ListKey::warranted(secret, key, trust))
    }

    pub(crate) fn poll_signing_request(&mut self) -> Option<SigningRequest> {
        self.outside_key.as_mut()?.poll_request()
    }

    pub(crate) fn handle_signature(
        &mut self,
        now: Time,
        asked: SigningRequest,
        answer: Result<Signature, String>,
    ) {
        self.listen();
        self.now = now;
        if let Some(key) = self.outside_key.as_mut().filter(|key| key.public == asked.key) {
            let answer = answer.and_then(|signature| match asked.key.has_signed(asked.name, &signature) {
                true => Ok(signature),
                false => Err(format!("the signer's answer is no signature by {:?}", asked.key)),
            });
            if let Err(reason) = &answer {
                self.out.event(Event::CannotSign { reason: reason.clone() });
            }
            key.handle_answer(now, asked.name, answer);
        }
        self.resume_orders();
        self.node.review_now(now);
    }
}
