//! Which records a station believes, given the amendments that it knows.
//!
//! Invariants:
//! - A record is checked against the keys of the epoch that it names.
//! - Once an epoch is closed, its keys can add nothing but the rollback of a release made by then.
//! - A record that has ceased to stand never stands again. A rollback ceases only once all that it forbids has.

use std::sync::Arc;

use bytes::Bytes;

use crate::{
    Amendment, Content, Epoch, Hash, Keys, MAX_RECORD_SIZE, Manifest, Public, Record, RecordId, Release,
    ReleaseId, Role, Rollback, Signature, Stage, Trust, Verified, VerifyError, Version,
    signed::{self, kind},
};

impl Trust {
    pub fn verify(&self, bytes: Bytes) -> Result<Verified<Record>, VerifyError> {
        let (content, name) = match bytes.first().filter(|_| bytes.len() <= MAX_RECORD_SIZE) {
            Some(&kind::MANIFEST) => self.verify_manifest(&bytes)?,
            Some(&(kind::STAGE | kind::PLAIN_STAGE)) => self.verify_stage(&bytes)?,
            Some(&kind::ROLLBACK) => self.verify_rollback(&bytes)?,
            Some(&kind::AMENDMENT) => self.verify_amendment(&bytes)?,
            _ => return Err(VerifyError::Malformed),
        };
        let record = Record { id: RecordId(name), content, bytes };
        self.upholds(&record).then_some(Verified(record)).ok_or(VerifyError::Outdated)
    }

    /// Follows the amendments among `records`, and returns those that stand, amendments first and in order.
    pub fn replay(&mut self, mut records: Vec<Bytes>) -> Vec<Verified<Record>> {
        records.sort_by_cached_key(|bytes| signed::peek::<Amendment>(bytes).map_or(u32::MAX, |a| a.place));
        let follow = |bytes| self.verify(bytes).ok().inspect(|record| _ = self.amend(record));
        records.into_iter().filter_map(follow).collect()
    }

    /// The release, if this is a manifest that was truly signed, and that a rotation did not keep.
    pub fn withdrawn(&self, bytes: &[u8]) -> Option<Release> {
        let (content, _) = self.verify_manifest(bytes).ok()?;
        content.release().filter(|release| !self.upholds_release(release)).cloned()
    }

    /// Whether a record that was once verified stands now.
    pub fn upholds(&self, record: &Record) -> bool {
        match &record.content {
            Content::Release(release) => self.upholds_release(release),
            Content::Stage(stage) => {
                stage.epoch == self.epoch()
                    || self.closing(stage.epoch).is_some_and(|closing| closing.stages.contains(&record.id))
            }
            Content::Rollback(rollback) => {
                rollback.epoch == self.epoch() || self.upholds_old_rollback(rollback)
            }
            Content::Amendment(amendment) => self.fits(amendment, record.id),
        }
    }

    pub fn upholds_release(&self, release: &Release) -> bool {
        let listed = (release.version, release.id());
        release.epoch == self.epoch()
            || release.id() == self.factory().id()
            || self.closing(release.epoch).is_some_and(|closing| closing.releases.contains(&listed))
    }

    /// A crew on an island may have signed one that the root never saw, so these cannot be listed. One stands for
    /// as long as it forbids a release that stands.
    fn upholds_old_rollback(&self, rollback: &Rollback) -> bool {
        let mut by_then = self.rotations().take(rollback.epoch.0 as usize);
        rollback.epoch < self.epoch() && by_then.any(|rotation| rotation.keeps(rollback.version))
    }

    /// The key that made this signature, if a record with this name could stand under it. It can be asked before the
    /// record is here.
    pub fn signer_of(&self, RecordId(name): RecordId, signature: &Signature) -> Option<[u8; 32]> {
        fn check<R: Role>(key: Public<R>, name: Hash, signature: &Signature) -> Option<[u8; 32]> {
            key.signed(&name.0, signature).then_some(*key.as_bytes())
        }
        let listed = self.rotations().zip(Epoch::FIRST.0..).find_map(|(rotation, epoch)| {
            if rotation.stages.contains(&RecordId(name)) {
                check(self.keys_of(Epoch(epoch))?.rollout, name, signature)
            } else if rotation.releases.iter().any(|(_, release)| release.0 == name) {
                check(self.keys_of(Epoch(epoch))?.release, name, signature)
            } else {
                None
            }
        });
        let Keys { root, release, rollout } = self.keys();
        listed
            .or_else(|| check(release, name, signature))
            .or_else(|| check(root, name, signature))
            .or_else(|| check(rollout, name, signature))
    }

    fn verify_manifest(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let keys = self.known_keys(signed::peek::<Manifest>(bytes)?.epoch)?;
        let (manifest, name) = signed::verify::<Manifest>(bytes, &keys.release, self.fleet())?;
        manifest.validate()?;
        Ok((Content::Release(Release::new(ReleaseId(name), Verified(manifest))), name))
    }

    fn verify_stage(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let (stage, name) = Stage::verify(bytes, self.fleet(), |epoch| Ok(self.known_keys(epoch)?.rollout))?;
        Ok((Content::Stage(stage), name))
    }

    fn verify_rollback(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let keys = self.known_keys(signed::peek::<Rollback>(bytes)?.epoch)?;
        let (rollback, name) = signed::verify::<Rollback>(bytes, &keys.rollout, self.fleet())?;
        if rollback.version == Version::FACTORY {
            return Err(VerifyError::Invalid("the factory version cannot be rolled back"));
        }
        Ok((Content::Rollback(rollback), name))
    }

    fn verify_amendment(&self, bytes: &[u8]) -> Result<(Content, Hash), VerifyError> {
        let keys = self.keys_before(signed::peek::<Amendment>(bytes)?.place).ok_or(VerifyError::Early)?;
        let (amendment, name) = signed::verify(bytes, &keys.root, self.fleet())?;
        if !self.fits(&amendment, RecordId(name)) {
            return Err(VerifyError::Fork);
        }
        Ok((Content::Amendment(Arc::new(amendment)), name))
    }

    fn known_keys(&self, epoch: Epoch) -> Result<Keys, VerifyError> {
        self.keys_of(epoch).ok_or(VerifyError::Early)
    }
}
