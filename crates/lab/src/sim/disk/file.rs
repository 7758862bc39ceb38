//! A file in memory: a list of shared buffers, and what a power cut would do to it.

use std::ops::Range;

use bytes::Bytes;
use rand::RngExt;

use crate::seed::Dice;

#[derive(Clone, Default)]
pub(super) struct File {
    pub sealed: bool,
    pub executable: bool,
    /// Whether the lab has flipped one of the file's bytes.
    pub corrupt: bool,
    extents: Extents,
    unsynced: Option<Box<Unsynced>>,
}

#[derive(Clone)]
struct Unsynced {
    before: Extents,
    writes: Vec<(u64, Bytes)>,
}

impl File {
    pub fn len(&self) -> u64 {
        self.extents.len()
    }

    pub fn read(&self, range: Range<u64>) -> Vec<Bytes> {
        self.extents.read(range)
    }

    pub fn write(&mut self, offset: u64, bytes: &Bytes) {
        let fresh = || Box::new(Unsynced { before: self.extents.clone(), writes: Vec::new() });
        self.unsynced.get_or_insert_with(fresh).writes.push((offset, bytes.clone()));
        self.extents.write(offset, bytes.clone());
    }

    pub fn sync(&mut self) {
        self.unsynced = None;
        self.extents.0.shrink_to_fit();
    }

    /// Corrupts a byte. This is no write, so it needs no sync and ignores permissions.
    pub fn flip(&mut self, offset: u64) {
        self.corrupt = true;
        self.extents.flip(offset);
        if let Some(unsynced) = &mut self.unsynced {
            unsynced.before.flip(offset);
        }
    }

    /// Each unsynced write is lost, kept, or torn at any two bytes. With no dice, all are lost.
    pub fn cut_power(&mut self, dice: Option<&mut Dice>) {
        let Some(unsynced) = self.unsynced.take() else { return };
        self.extents = unsynced.before;
        let Some(dice) = dice else { return };
        for (offset, bytes) in unsynced.writes {
            let [a, b] = [(); 2].map(|()| dice.random_range(0..=bytes.len()));
            let fates = [0..0, 0..bytes.len(), 0..a, a.min(b)..a.max(b)];
            let kept = fates[dice.random_range(0..fates.len())].clone();
            self.extents.write(offset + kept.start as u64, bytes.slice(kept));
        }
    }
}

/// Each buffer with the offset at which it ends. There are no gaps and no empty buffers.
#[derive(Clone, Default)]
struct Extents(Vec<(u64, Bytes)>);

impl Extents {
    fn len(&self) -> u64 {
        self.0.last().map_or(0, |(end, _)| *end)
    }

    /// As much of `range` as there is.
    fn read(&self, range: Range<u64>) -> Vec<Bytes> {
        let first = self.0.partition_point(|(end, _)| *end <= range.start);
        let parts = self.0[first..].iter().map_while(|(end, bytes)| {
            let start = end - bytes.len() as u64;
            let (from, to) = (range.start.max(start), range.end.min(*end));
            (from < to).then(|| bytes.slice((from - start) as usize..(to - start) as usize))
        });
        parts.collect()
    }

    fn write(&mut self, offset: u64, bytes: Bytes) {
        if bytes.is_empty() {
            return;
        }
        let after = self.read(offset + bytes.len() as u64..self.len());
        let whole = self.0.partition_point(|(end, _)| *end <= offset);
        let start = whole.checked_sub(1).map_or(0, |last| self.0[last].0);
        let before = self.read(start..offset);
        let gap = vec![0; offset.saturating_sub(self.len()) as usize].into();
        self.0.truncate(whole);
        for piece in before.into_iter().chain([gap, bytes]).chain(after).filter(|piece| !piece.is_empty()) {
            self.0.push((self.len() + piece.len() as u64, piece));
        }
    }

    fn flip(&mut self, offset: u64) {
        if let Some(byte) = self.read(offset..offset + 1).pop() {
            self.write(offset, vec![!byte[0]].into());
        }
    }
}
