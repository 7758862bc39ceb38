//! Finding a model's blocks on this disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftnet_release::{BitSet, Hash, Index, ModelSource, Part, Patch, Release};

use crate::{ModelFiles, Store, parity};

/// Everywhere that a version's blocks may be. None of it is trusted, and a failed read is just a miss.
pub(crate) struct Sources<'a> {
    store: &'a Store,
    release: &'a Release,
    index: &'a Index,
    folder: ModelFiles,
    delta: Option<(Patch<'a>, Box<dyn ModelSource>)>,
    /// Read only if some block is nowhere else.
    others: Option<Vec<(Index, ModelFiles)>>,
    /// The blocks that have been looked for in the folder, and were not sound.
    corrupt: BitSet,
    restored: BTreeMap<u16, Bytes>,
}

impl<'a> Sources<'a> {
    pub fn new(
        store: &'a Store,
        release: &'a Release,
        index: &'a Index,
        delta: Option<(Patch<'a>, Box<dyn ModelSource>)>,
    ) -> Self {
        let folder = store.files(release, index);
        Self {
            store,
            release,
            index,
            folder,
            delta,
            others: None,
            corrupt: BitSet::default(),
            restored: BTreeMap::new(),
        }
    }

    pub fn lacking(&mut self, among: &BitSet) -> BitSet {
        let blocks = self.index.numbered();
        blocks
            .filter(|(number, hash)| among.contains(*number) && self.block(*number, *hash).is_none())
            .map(|(number, _)| number)
            .collect()
    }

    pub fn block(&mut self, number: u16, hash: Hash) -> Option<Bytes> {
        let store = self.store;
        let found = (store.check(self.folder.block(number), hash).ok())
            .or_else(|| {
                self.corrupt.insert(number);
                let (patch, base) = self.delta.as_mut()?;
                patch.block(number, |range| base.read(range).ok())
            })
            .or_else(|| store.loose(self.release, Part::Model, number, hash).ok())
            .or_else(|| store.check(Ok(self.restored.get(&number)?.clone()), hash).ok())
            .or_else(|| {
                self.others().iter().find_map(|(index, files)| {
                    let (there, _) = index.numbered().find(|(_, theirs)| *theirs == hash)?;
                    store.check(files.block(there), hash).ok()
                })
            });
        found.map(|block| block.bytes.clone())
    }

    pub fn is_corrupt(&self, number: u16) -> bool {
        self.corrupt.contains(number)
    }

    fn others(&mut self) -> &[(Index, ModelFiles)] {
        self.others.get_or_insert_with(|| {
            let built = self.store.built().clone();
            let open = |other| {
                self.store.index(other).ok().map(|index| (index.clone(), self.store.files(other, &index)))
            };
            built.iter().filter_map(open).collect()
        })
    }

    pub fn restore_from_parity(&mut self) {
        self.restored =
            parity::restore(&*self.store.disk, &*self.store.math, self.release, &self.folder, &self.corrupt)
                .unwrap_or_default();
    }
}
