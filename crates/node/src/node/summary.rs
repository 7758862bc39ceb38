//! How summaries of the rollbacks reach the disk. One that is a boat's only proof of a rollback is treated as that would
//! be: it goes to both places at once, and the boat says that it has heard.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use driftnet_base::{Time, seconds};
use driftnet_release::{BoatId, Edition};
use driftnet_store::{Job, JobError};

use super::Node;
use crate::output::Event;

const SAVE_AGAIN: Duration = seconds(5);

#[derive(Default)]
pub(super) struct Summaries {
    /// The edition of the last that went to the log.
    pub saved: Option<Edition>,
    /// The proofs whose first save has begun. A thief can cause one for each release at most.
    proofs: BTreeMap<Bytes, Proof>,
}

#[derive(Default)]
struct Proof {
    is_announced: bool,
    save_again_at: Option<Time>,
}

impl Node {
    /// For what the disk held at the start.
    pub(super) fn resume_summaries(&mut self, proofs: Vec<Bytes>) {
        self.summaries.saved = self.ledger.summary().map(|(edition, _)| edition);
        for proof in proofs {
            self.keep_proof_in_second(proof.clone());
            self.summaries.proofs.insert(proof, Proof::default());
        }
        for release in self.ledger.only_in_summary().filter(|_| self.link.id != BoatId::SHORE) {
            self.out.event(Event::HeardRollback { version: release.version });
        }
    }

    pub(super) fn hear_summary(&mut self, bytes: &Bytes) {
        if self.ledger.take_summary(bytes) && self.ledger.proofs().any(|(proof, _)| proof == bytes) {
            // By then the rest of the frame is in, which often has the rollback itself.
            self.review_at = self.link.now;
        }
    }

    pub(super) fn save_summaries(&mut self) {
        for proof in Vec::from_iter(self.ledger.proofs().map(|(proof, _)| proof.clone())) {
            if let Some(known) = self.summaries.proofs.get_mut(&proof) {
                if known.save_again_at.take_if(|at| self.link.now >= *at).is_none() {
                    continue;
                }
            } else {
                self.summaries.proofs.insert(proof.clone(), Proof::default());
                self.keep_proof_in_second(proof.clone());
            }
            self.out.job(Job::SaveProof(proof));
        }
        // A thief can sign any number of editions. So the next is saved only once the records have caught up with the last.
        if let Some((edition, bytes)) = self.ledger.summary()
            && self.summaries.saved < Some(edition)
            && self.summaries.saved <= Some(self.ledger.edition())
            && !self.track.is_reverting()
        {
            self.summaries.saved = Some(edition);
            self.out.job(Job::SaveSummary(bytes.clone()));
        }
    }

    pub(super) fn handle_proof_saved(&mut self, bytes: Bytes, result: Result<(), JobError>) {
        let versions = self.ledger.proofs().find(|(proof, _)| **proof == bytes).map(|(_, versions)| versions);
        let proof = self.summaries.proofs.entry(bytes).or_default();
        for version in versions.into_iter().flatten().filter(|_| !proof.is_announced) {
            self.out.event(Event::HeardRollback { version });
        }
        proof.is_announced = true;
        if let Err(error) = result {
            self.out.disk_error(&error);
            proof.save_again_at = Some(self.link.now + SAVE_AGAIN);
        }
    }
}
