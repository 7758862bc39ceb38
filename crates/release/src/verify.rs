//! Which records a station believes, given the amendments that it knows.
//!
//! Invariants:
//! - A record is checked against the keys of the epoch that it names.
//! - Once an epoch is closed, its keys can add nothing but the rollback of a release made by then.
//! - On one branch, a record that has ceased to stand never stands again. A rollback ceases only once all that it forbids has.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    Amendment, Content, Declaration, Epoch, Hash, Keys, MAX_RECORD_SIZE, Manifest, Public, Record, RecordId,
    Release, ReleaseId, Role, Rollback, Signature, Stage, TrackName, Trust, Verified, VerifyError, Version,
    signed::{self, Tracked, kind},
};

impl Trust {
    pub fn verify(&self, bytes: Bytes) -> Result<Verified<Record>, VerifyError> {
        let (content, name) = match bytes.first().filter(|_| bytes.len() <= MAX_RECORD_SIZE) {
            Some(&(kind::MANIFEST | kind::TRACK_MANIFEST)) => self.verify_manifest(&bytes)?,
            Some(&(kind::STAGE | kind::PLAIN_STAGE | kind::SCOPED_STAGE)) => self.verify_stage(&bytes)?,
            Some(&(kind::ROLLBACK | kind::TRACK_ROLLBACK)) => self.verify_rollback(&bytes)?,
            Some(&kind::AMENDMENT) => self.verify_amendment(&bytes)?,
            Some(&kind::DECLARATION) => self.verify_declaration(&bytes)?,
            _ => return Err(VerifyError::Malformed),
        };
        let record = Record { id: RecordId(name), content, bytes };
        self.upholds(&record).then_some(Verified(record)).ok_or(VerifyError::Outdated)
    }

    /// Follows the amendments and declarations among `records`. Returns the records that stand: the amendments in order,
    /// then the declarations, and then the rest.
    pub fn replay(&mut self, mut records: Vec<Bytes>) -> Vec<Verified<Record>> {
        records.sort_by_cached_key(|bytes| {
            let place = signed::peek::<Amendment>(bytes).map_or(u32::MAX, |amendment| amendment.place);
            (place, signed::peek::<Declaration>(bytes).is_err())
        });
        let (mut standing, mut refused) = (Vec::new(), Vec::new());
        for bytes in &records {
            match self.verify(bytes.clone()).inspect(|record| _ = self.amend(record)) {
                Ok(record) => standing.push(record),
                Err(_) => refused.push(bytes.clone()),
            }
        }
        let Some((other, crossing)) = self.crossed_among(&standing, &refused) else { return standing };
        *self = other;
        self.replay([records, crossing.rollbacks].concat())
    }

    /// The release, if this is a manifest that was truly signed, and that a rotation did not keep.
    pub fn withdrawn(&self, bytes: &[u8]) -> Option<Release> {
        let (content, _) = self.verify_manifest(bytes).ok()?;
        content.release().filter(|release| !self.upholds_release(release)).cloned()
    }

    /// The stage, if this is one that was truly signed, and that a rotation did not keep.
    pub fn voided(&self, bytes: &[u8]) -> Option<Stage> {
        let (Content::Stage(stage), name) = self.verify_stage(bytes).ok()? else { return None };
        (!self.is_open_or_lists(stage.epoch, RecordId(name))).then_some(stage)
    }

    /// The rollback, if this is one that was truly signed, and rotations have withdrawn all that it forbids.
    pub fn fulfilled(&self, bytes: &[u8]) -> Option<Rollback> {
        let (Content::Rollback(rollback), _) = self.verify_rollback(bytes).ok()? else { return None };
        (rollback.epoch < self.epoch() && !self.upholds_old_rollback(&rollback)).then_some(rollback)
    }

    /// Whether a record that was once verified stands now.
    pub fn upholds(&self, record: &Record) -> bool {
        match &record.content {
            Content::Release(release) => self.upholds_release(release),
            Content::Stage(stage) => self.is_open_or_lists(stage.epoch, record.id),
            Content::Rollback(rollback) => self.upholds_rollback(rollback),
            Content::Amendment(amendment) => self.fits(amendment, record.id),
            Content::Declaration(declared) => self.upholds_declaration(declared),
        }
    }

    /// Whether the epoch is the present one, or the rotation that closed it kept this stage or declaration.
    pub(crate) fn is_open_or_lists(&self, epoch: Epoch, record: RecordId) -> bool {
        epoch == self.epoch() || self.closing(epoch).is_some_and(|closing| closing.stages.contains(&record))
    }

    pub fn upholds_release(&self, release: &Release) -> bool {
        release.epoch == self.epoch()
            || release.is_factory()
            || self.closing(release.epoch).is_some_and(|closing| closing.keeps(release))
    }

    pub(crate) fn upholds_rollback(&self, rollback: &Rollback) -> bool {
        rollback.epoch == self.epoch() || self.upholds_old_rollback(rollback)
    }

    /// A crew on an island may have signed one that the root never saw, so these cannot be listed. One stands for
    /// as long as it forbids a release that stands.
    fn upholds_old_rollback(&self, rollback: &Rollback) -> bool {
        let mut by_then = self.rotations().take(rollback.epoch.0 as usize);
        rollback.epoch < self.epoch()
            && by_then.any(|rotation| rotation.keeps_number(rollback.track, rollback.version))
    }

    /// The key that made this signature, if a record with this name could stand under it. It can be asked before the
    /// record is here.
    pub fn signer_of(&self, RecordId(name): RecordId, signature: &Signature) -> Option<[u8; 32]> {
        fn check<R: Role>(key: Public<R>, name: Hash, signature: &Signature) -> Option<[u8; 32]> {
            key.signed(&name.0, signature).then_some(*key.as_bytes())
        }
        let by_any_key_of = |epoch| {
            let Keys { root, rollout, .. } = self.keys_of(epoch)?;
            let mut of_tracks = self.tracks().into_iter().flat_map(|track| self.release_keys(track, epoch));
            (of_tracks.find_map(|release| check(release, name, signature)))
                .or_else(|| check(root, name, signature))
                .or_else(|| check(rollout, name, signature))
        };
        let listed = self.rotations().zip(Epoch::FIRST.0..).find_map(|(rotation, epoch)| {
            let is_listed = rotation.stages.contains(&RecordId(name))
                || rotation.releases.iter().any(|(_, release)| release.0 == name);
            is_listed.then(|| by_any_key_of(Epoch(epoch)))?
        });
        listed.or_else(|| by_any_key_of(self.epoch()))
    }

    fn verify_manifest(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let (track, manifest) = Manifest::peek_on(bytes)?;
        self.known_track(track)?;
        let by_each = self
            .release_keys(track, manifest.epoch)
            .map(|key| Manifest::verify_on(bytes, &key, self.fleet()));
        let name = by_each.reduce(Result::or).ok_or(VerifyError::Early)??;
        manifest.validate()?;
        Ok((Content::Release(Release::new(ReleaseId(name), track, Verified(manifest))), name))
    }

    fn verify_stage(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let (stage, name) = Stage::verify(bytes, self.fleet(), |epoch| Ok(self.known_keys(epoch)?.rollout))?;
        self.known_track(stage.track)?;
        Ok((Content::Stage(stage), name))
    }

    fn verify_rollback(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let (track, rollback) = Rollback::peek_on(bytes)?;
        let name = Rollback::verify_on(bytes, &self.known_keys(rollback.epoch)?.rollout, self.fleet())?;
        self.known_track(track)?;
        if rollback.version == Version::FACTORY {
            return Err(VerifyError::Invalid("the factory version cannot be rolled back"));
        }
        Ok((Content::Rollback(Rollback { track, ..rollback }), name))
    }

    fn verify_amendment(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let keys = self.keys_before(signed::peek::<Amendment>(bytes)?.place).ok_or(VerifyError::Early)?;
        let (amendment, name) = signed::verify(bytes, &keys.root, self.fleet())?;
        if !self.fits(&amendment, RecordId(name)) {
            return Err(VerifyError::Fork);
        }
        Ok((Content::Amendment(Arc::new(amendment)), name))
    }

    fn known_track(&self, track: TrackName) -> Result<(), VerifyError> {
        self.factory_of(track).map(drop).ok_or(VerifyError::UnknownTrack(track))
    }

    pub(crate) fn known_keys(&self, epoch: Epoch) -> Result<Keys, VerifyError> {
        self.keys_of(epoch).ok_or(VerifyError::Early)
    }
}
