//! A rollout key that shore does not hold: it is on a token, or behind a command. Shore never waits for it.
//!
//! An attempt to sign fails with [`Refusal::AwaitingSigner`], and leaves a [`SigningRequest`] for the driver. When the answer has
//! come, whatever wanted the signature is decided again from the start, and this time finds it. So a pause or a rollback that
//! came in between still stops a stage, and a signature that is no longer wanted never leaves shore.
//!
//! The signer is asked once for each stage and rollback. Besides those, it signs only the warrant for the [`ListKey`]: at the
//! start, and again every hour, so that a signer which has failed is noticed before a recall needs it.

use std::collections::BTreeMap;

use driftnet_base::{Time, backoff};
use driftnet_node::wire::Digest;
use driftnet_release::{Hash, ListKey, Public, Signature, Stage, role};

use crate::{
    orders::{Refusal, Step},
    timers::{MAX_SIGNER_BACKOFF, SIGNATURE_EXPIRY, SIGNER_CHECK_INTERVAL, SIGNER_RETRY_INTERVAL},
};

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
    pub fn new(public: Public<role::Rollout>) -> Self {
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

    pub fn forget_old_answers(&mut self, now: Time) {
        self.requests.retain(|_, request| request.answer.as_ref().is_none_or(|(_, until)| now < *until));
    }

    pub fn is_check_due(&self, now: Time) -> bool {
        now >= self.check_at
    }

    pub fn handle_warranted(&mut self, now: Time, list_key: ListKey) {
        self.list_key = Some(list_key);
        // The signature may be older than the last failure.
        self.check_at = now + if self.failed_last_time() { SIGNATURE_EXPIRY } else { SIGNER_CHECK_INTERVAL };
    }

    pub fn poll_request(&mut self) -> Option<SigningRequest> {
        let (&name, request) = self.requests.iter_mut().find(|(_, request)| !request.is_sent)?;
        request.is_sent = true;
        Some(SigningRequest { key: self.public, name })
    }

    pub fn lasting_failure(&self) -> Option<&str> {
        let (count, reason) = self.failures.as_ref()?;
        (*count >= FAILURES_TO_ALERT).then_some(reason)
    }

    pub fn handle_answer(&mut self, now: Time, name: Hash, answer: Result<Signature, String>) {
        let before = self.failures.take();
        if let Err(reason) = &answer {
            let (count, first) = before.unwrap_or((0, reason.clone()));
            (self.failures, self.check_at) =
                (Some((count + 1, first)), now + backoff(SIGNER_RETRY_INTERVAL, count, MAX_SIGNER_BACKOFF));
        } else if self.list_key.is_none() {
            self.check_at = now;
        }
        let until = now + if answer.is_ok() { SIGNATURE_EXPIRY } else { SIGNER_RETRY_INTERVAL };
        self.requests.entry(name).and_modify(|request| request.answer = Some((answer, until)));
    }

    pub fn failed_last_time(&self) -> bool {
        self.failures.is_some()
    }
}
