//! Opening a data folder. One process at a time, because opening clears away unfinished work.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result};
use driftnet_release::Direct;
use driftnet_store::{Contents, RECORDS, RealDisk, Store};

use crate::{lock::Lock, owner};

const ADVICE: &str = "`data` must name a folder made by `driftnet enrol` or `driftnet new-shore`";

pub struct Data {
    /// Keep it for as long as the store is in use.
    pub lock: Lock,
    pub store: Store,
    pub contents: Contents,
}

impl Data {
    pub fn open(folder: &Path) -> Result<Self> {
        File::open(folder).with_context(|| format!("cannot open {}; {ADVICE}", folder.display()))?;
        let lock = Lock::take(folder)?;
        owner::take_back(&RECORDS.map(|copy| folder.join(copy)));
        let (store, contents) = Store::open(Arc::new(RealDisk::new(folder)), Arc::new(Direct))
            .with_context(|| format!("cannot use {}; {ADVICE}", folder.display()))?;
        Ok(Self { lock, store, contents })
    }
}
