//! A track's part of the boat's service record.

use driftnet_store::Service;

use super::{Shared, Track};

impl Track {
    pub fn service(&mut self) -> Service {
        if self.activator.running().is_some() {
            (self.has_run, self.is_inherited) = (true, false);
        }
        Service { has_run: self.has_run, is_inherited: self.is_inherited, loaded: self.installed.loaded() }
    }

    /// Answers for a model that the detector may have from another boat's `service`.
    pub fn inherit(&mut self, shared: &mut Shared, service: &Service) {
        if !self.has_run && (service.has_run || service.is_inherited) {
            self.is_inherited = true;
            self.suspect(shared.cx.now, shared.ledger);
        }
    }

    /// Takes the record that the boat starts with. The store has already marked the versions that are built.
    pub fn resume_service(&mut self, service: &Service) {
        self.installed.recalled.extend(service.loaded.keys());
    }

    /// Takes what a later record says than the one that the boat started with.
    pub fn recall_service(&mut self, shared: &mut Shared, service: &Service) {
        if service.has_run {
            self.has_run = true;
            self.mind(shared.cx.now, shared.ledger);
        }
        self.installed.recall_loaded(shared.out, &service.loaded);
    }
}
