//! A rollout key that shore does not hold: it is on a token, or behind a command. Shore never waits for it.
//!
//! An attempt to sign fails with [`Refusal::AwaitingSigner`], and leaves a [`SigningRequest`] for the driver. When the answer has
//! come, whatever wanted the signature is decided again from the start, and this time finds it. So a pause or a rollback that
//! came in between still stops a stage, and a signature that is no longer wanted never leaves shore.
//!
//! The signer is asked once for each stage and rollback. Besides those, it signs only the warrant for the [`ListKey`]: at the
//! start, and again every hour, so that a signer which has failed is noticed before a recall needs it.

use std::{collections::BTreeMap, time::Duration};

use driftnet_base::{Time, backoff, seconds};
use driftnet_node::wire::Digest;
use driftnet_release::{Hash, ListKey, Public, Secret, Signature, Stage, role};

use crate::{Event, Refusal, Shore, rollout::Step};

const CHECK_EVERY: Duration = seconds(3600);
/// The wait before the signer is asked again for a signature that it failed to give.
const REST: Duration = seconds(5);
/// While the signer fails, the wait between checks grows to this.
const LONGEST_REST: Duration = seconds(30);
/// A signature that nothing has used within this time is forgotten, so that no stage goes out with an old date.
const KEPT_FOR: Duration = seconds(20);
/// One failure can be a lost packet, and wakes nobody unless it was a recall's.
const FAILURES_TO_ALERT: u32 = 2;

/// The driver is to have the signer of this key sign this name, and to answer within a time limit of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SigningRequest {
    pub key: Public<role::Rollout>,
    pub name: Hash,
}

pub(crate) struct OutsideKey {
    pub public: Public<role::Rollout>,
    pub list_key: Option<ListKey>,
    requests: BTreeMap<Hash, Request>,
    check_at: Time,
    /// How many answers in a row were failures, and the reason for the first.
    failures: Option<(u32, String)>,
}

#[derive(Default)]
struct Request {
    is_sent: bool,
    /// The answer, and when to forget it.
    answer: Option<(Result<Signature, String>, Time)>,
    draft: Option<Draft>,
}

/// A stage is drawn from the latest reports and dated, so a second draw would need another signature. The first is kept.
pub(crate) struct Draft {
    pub step: Step,
    /// Of the track's ledger when the stage was drawn.
    pub digest: Digest,
    pub stage: Stage,
}

impl OutsideKey {
    fn new(public: Public<role::Rollout>) -> Self {
        Self { public, list_key: None, requests: BTreeMap::new(), check_at: Time(0), failures: None }
    }

    pub fn answer(&self, name: Hash) -> Result<Signature, Refusal> {
        match self.requests.get(&name).and_then(|request| request.answer.as_ref()) {
            Some((answer, _)) => answer.clone().map_err(Refusal::SignerFailed),
            None => Err(Refusal::AwaitingSigner(name)),
        }
    }

    pub fn request(&mut self, name: Hash) {
        self.requests.entry(name).or_default();
    }

    pub fn keep_draft(&mut self, name: Hash, draft: Draft) {
        self.requests.entry(name).or_default().draft = Some(draft);
    }

    pub fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.requests.values().filter_map(|request| request.draft.as_ref())
    }

    /// An operator who has mended the signer, and gives the order again, must not be told of the last failure.
    pub fn forget_failed_requests(&mut self) {
        self.requests.retain(|_, request| !matches!(request.answer, Some((Err(_), _))));
    }

    fn handle_answer(&mut self, now: Time, name: Hash, answer: Result<Signature, String>) {
        let before = self.failures.take();
        if let Err(reason) = &answer {
            let (count, first) = before.unwrap_or((0, reason.clone()));
            (self.failures, self.check_at) =
                (Some((count + 1, first)), now + backoff(REST, count, LONGEST_REST));
        } else if self.list_key.is_none() {
            self.check_at = now;
        }
        let until = now + if answer.is_ok() { KEPT_FOR } else { REST };
        self.requests.entry(name).and_modify(|request| request.answer = Some((answer, until)));
    }

    pub fn failed_last_time(&self) -> bool {
        self.failures.is_some()
    }
}

impl Shore {
    /// Why the signer fails, once that has lasted.
    pub(crate) fn signer_failure(&self) -> Option<&str> {
        let (count, reason) = self.outside_key.as_ref()?.failures.as_ref()?;
        (*count >= FAILURES_TO_ALERT).then_some(reason)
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
        key.requests.retain(|_, request| request.answer.as_ref().is_none_or(|(_, until)| now < *until));
        if now < key.check_at {
            return;
        }
        let secret = Secret::from_seed(Hash::of(&[self.credentials.seed, *key.public.as_bytes()].concat()).0);
        let warranted = self.sign(|key, trust| ListKey::warranted(secret, key, trust));
        if let (Ok(list_key), Some(key)) = (warranted, &mut self.outside_key) {
            key.list_key = Some(list_key);
            // The signature may be older than the last failure.
            key.check_at = now + if key.failed_last_time() { KEPT_FOR } else { CHECK_EVERY };
        }
    }

    pub(crate) fn poll_signing_request(&mut self) -> Option<SigningRequest> {
        let key = self.outside_key.as_mut()?;
        let (&name, request) = key.requests.iter_mut().find(|(_, request)| !request.is_sent)?;
        request.is_sent = true;
        Some(SigningRequest { key: key.public, name })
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
