//! Answers that were costly to get, each in a folder named by the hash of its question.
//!
//! A file appears whole or not at all. So a race may be killed, several may share a cache, and the caches of several
//! machines may be copied into one.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use blake3::Hash;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::{NamedTempFile, TempDir};

pub struct Cache(PathBuf);

impl Cache {
    pub fn open(root: &Path) -> Result<Self> {
        fs::create_dir_all(root).with_context(|| format!("cannot create {}", root.display()))?;
        Ok(Self(root.to_owned()))
    }

    pub fn path(&self, question: Hash, name: &str) -> PathBuf {
        self.0.join(&question.to_hex()[..24]).join(name)
    }

    pub fn scratch(&self) -> Result<TempDir> {
        Ok(TempDir::new_in(&self.0)?)
    }

    pub fn write(&self, question: Hash, name: &str, content: &[u8]) -> Result<()> {
        let path = self.path(question, name);
        let write = || -> Result<()> {
            fs::create_dir_all(path.with_file_name(""))?;
            let mut file = NamedTempFile::new_in(&self.0)?;
            file.write_all(content)?;
            file.persist(&path)?;
            Ok(())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Errors are not remembered, and a file that cannot be read is worked out again.
    pub fn remember<T>(&self, question: Hash, name: &str, work_out: impl FnOnce() -> Result<T>) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        let kept = fs::read(self.path(question, name)).ok();
        if let Some(answer) = kept.and_then(|json| serde_json::from_slice(&json).ok()) {
            return Ok(answer);
        }
        let answer = work_out()?;
        self.write(question, name, &serde_json::to_vec_pretty(&answer)?)?;
        Ok(answer)
    }
}
