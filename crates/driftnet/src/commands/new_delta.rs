//! A delta that `publish` has made. It lies in a temporary file, since it can be as large as its model.

use std::{fs::File, io::Seek, os::unix::fs::FileExt};

use anyhow::{Context, Result, ensure};
use driftnet_release::{
    Chunk, Cut, Delta, Direct, Hint, Index, ModelError, ModelSource, Outline, Part, Patch, Release, Verified,
    map_in_parallel, write_recipes,
};

use super::terminal::bar;

const NO_ROOM: &str = "cannot write the delta to a temporary file; set TMPDIR to a folder with room";
/// Each thread that tries the delta reads its head again, and so takes this many blocks at a time.
const BLOCKS_A_TRIAL: u16 = 32;

pub struct NewDelta {
    pub outline: Outline,
    pub delta: Delta,
    recipes: File,
}

impl NewDelta {
    /// `cut` is told the delta's length.
    pub fn pack(
        base: &Release,
        base_model: &dyn ModelSource,
        new: &dyn ModelSource,
        hints: &[Hint],
        cut: impl FnOnce(u64) -> Cut,
    ) -> Result<Self> {
        let (mut recipes, progress) = (tempfile::tempfile().context(NO_ROOM)?, bar("Packing", 0));
        let show = |done, total| {
            progress.set_length(total);
            progress.set_position(done);
        };
        let outline = match write_recipes(Some(base.model), base_model, new, hints, &mut recipes, show) {
            Err(ModelError::Write(error)) => return Err(error).context(NO_ROOM),
            other => other?,
        };
        recipes.rewind()?;
        let delta = outline.cut(base, cut(outline.len), &recipes).context(NO_ROOM)?;
        Ok(Self { outline, delta, recipes })
    }

    /// Reads and checks every chunk, in order. `release` is the one that was signed for this delta.
    pub fn chunks(&self, release: &Release) -> impl Iterator<Item = Result<Verified<Chunk>>> {
        (0..release.layout(Part::Delta).chunks()).map(|number| self.chunk(release, number))
    }

    fn chunk(&self, release: &Release, number: u16) -> Result<Verified<Chunk>> {
        let (range, front) = (release.layout(Part::Delta).range(number), &self.outline.front);
        let [start, end] = [range.start, range.end].map(|at| at.min(front.len() as u64) as usize);
        let mut bytes = front[start..end].to_vec();
        bytes.resize((range.end - range.start) as usize, 0);
        self.recipes.read_exact_at(&mut bytes[end - start..], range.start - start as u64)?;
        Chunk::verify(bytes.into(), self.delta.chunks[usize::from(number)], &Direct)
            .context("the delta's temporary file is corrupt")
    }

    /// Builds the release as a boat will. Packing checks the base only the first time that it reads it.
    pub fn try_out(&self, release: &Release, base: &Release, base_model: &dyn ModelSource) -> Result<()> {
        const UNSOUND: &str = "the delta does not give the model";
        let (index, blocks) = (Index::in_parallel(base_model)?, release.layout(Part::Model).chunks());
        ensure!(index.model() == base.model, UNSOUND);
        let try_from = |first: u16| {
            let mut patch = Patch::open(release, &index, |number| self.chunk(release, number).ok(), &Direct)?;
            (first..blocks.min(first + BLOCKS_A_TRIAL))
                .try_for_each(|number| patch.block(number, |range| base_model.read(range).ok()).map(drop))
        };
        map_in_parallel((0..blocks).step_by(BLOCKS_A_TRIAL.into()), try_from)
            .collect::<Option<()>>()
            .context(UNSOUND)
    }
}
