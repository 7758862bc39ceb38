//! `fit` writes a model that is near to a fine-tuned one, and small enough to send. It signs and sends nothing.

mod budget;
mod output;
mod summary;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use driftnet_control::operations::{NOT_SHORE, proof::caught_up};
use driftnet_fit::{FitError, Outcome};
use driftnet_host::warn;
use driftnet_node::{Ledger, Radio};
use driftnet_release::{Direct, Index, Model, ModelSource, Release, Version};
use driftnet_shore::forecast::PastDelivery;
use driftnet_store::ModelFiles;
use driftnet_tensors::{Note, hash_of_weights};

use self::{budget::Budget, output::Output, summary::Summary};
use super::{
    ClientArgs, Format,
    base::from_shore,
    model_parts::Parts,
    new_model::NewModel,
    terminal::{bar, busy},
};

#[derive(Args)]
pub struct Fit {
    /// The fine-tuned model: a file or a folder, with weights in safetensors or ONNX
    model: PathBuf,
    /// The most that it may cost to send: a time such as 15min, or a size such as 45MB
    #[arg(long, value_name = "TIME|SIZE")]
    budget: Budget,
    /// Where to write the fitted model. Evaluate that, and then publish it
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
    /// The version to fit it to [default: the newest that is not rolled back]
    #[arg(long, value_name = "VERSION", conflicts_with = "base_model")]
    base: Option<u32>,
    /// Fit it to your own copy of the fleet's model, with no station. Only a budget of time then needs --config
    #[arg(long, value_name = "PATH")]
    base_model: Option<PathBuf>,
    #[command(flatten)]
    parts: Parts,
    #[command(flatten)]
    station: ClientArgs,
}

/// The model that the fleet has.
struct Base {
    files: ModelFiles,
    model: Model,
    /// `None` for the user's own copy.
    version: Option<Version>,
    deliveries: Vec<PastDelivery>,
    radios_as_one: Option<Radio>,
    _download: Option<tempfile::TempDir>,
}

impl Fit {
    pub fn run(self, format: Format) -> Result<()> {
        let model = NewModel::open(&self.model, &self.parts)?;
        if let Some(question) = model.questions().next() {
            bail!(question);
        }
        let output = Output::new(&self.model, self.base_model.as_deref(), &self.out)?;
        let base = self
            .base_model
            .as_deref()
            .map_or_else(|| self.fleets_base(), |path| own_base(path, &self.parts))?;
        let budget = match self.budget {
            Budget::Bytes(bytes) => bytes,
            Budget::Time(time) => self.bytes_in(time, &base)?,
        };
        let read = busy("Inspecting", || ensure_readable(&model.files, &base.files))?;

        let outcome = fit(&base.files, &model.files, budget, output.draft())?;
        model.ensure_unchanged(read)?;
        ensure!(identify(&base.files)? == base.model, "the base changed while it was being read; try again");
        let summary = Summary { out: output.finish()?, base: base.version, budget_bytes: budget, outcome };
        summary.warnings().for_each(|warning| warn(format_args!("Warning: {warning}")));
        format.print(&summary)
    }

    fn fleets_base(&self) -> Result<Base> {
        const ELSEWHERE: &str =
            "cannot get the fleet's model from shore; to fit with no station, add --base-model";
        let shore = self.station.client().context(ELSEWHERE)?;
        let fleet = caught_up(&shore).context(ELSEWHERE)?.fleet.context(NOT_SHORE)?;
        let ledger = shore.outline()?;
        let base = self.base.map_or(Ok(ledger.newest_live()), |base| ledger.live_release(Version(base)))?;
        let (files, _download) = from_shore(&shore, base)?;
        if identify(&files)? != base.model {
            _ = shore.doubt(base.version);
            bail!("shore's copy of version {} is damaged; try again once it has been repaired", base.version);
        }
        Ok(Base {
            files,
            model: base.model,
            version: Some(base.version),
            deliveries: fleet.history.deliveries,
            radios_as_one: fleet.radios_as_one,
            _download,
        })
    }

    fn bytes_in(&self, time: Duration, base: &Base) -> Result<u64> {
        let radio = self.station.radio().context(
            "a budget of time depends on the radio; name a station's config with --config, or give a size such as 45MB",
        )?;
        Ok(budget::bytes_in(time, base.radios_as_one.unwrap_or(radio), &base.deliveries))
    }
}

fn own_base(path: &Path, parts: &Parts) -> Result<Base> {
    let files = parts.files(path)?;
    let model = identify(&files).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(Base { files, model, version: None, deliveries: Vec::new(), radios_as_one: None, _download: None })
}

fn identify(files: &ModelFiles) -> Result<Model> {
    Ok(Index::of(files, &Direct)?.model())
}

/// Returns the model's digest.
fn ensure_readable(model: &ModelFiles, base: &ModelFiles) -> Result<Model> {
    if let Some(defect) = driftnet_tensors::inspect(model).pop() {
        bail!(defect);
    }
    if let Some(file) = driftnet_tensors::unparsed(base).iter().find(|file| !file.may_be_sound) {
        bail!("the base's {:?} cannot be read: {}", file.path, file.reason);
    }
    identify(model)
}

fn fit(base: &ModelFiles, model: &ModelFiles, budget: u64, draft: &Path) -> Result<Outcome> {
    // A delta lists its files if their names are not the base's, so room is left for renaming them.
    let spare: u64 = model.files().iter().map(|file| file.path.len() as u64 + 16).sum::<u64>() + 256;
    let progress = bar("Comparing", 0);
    let show = |doing, done, total| {
        if progress.message() != doing {
            progress.reset();
            progress.set_message(doing);
        }
        progress.set_length(total);
        progress.set_position(done);
    };
    match driftnet_fit::fit(base, model, budget.saturating_sub(spare), draft, &show) {
        Err(FitError::OverBudget { least, kept }) => {
            bail!(summary::over_budget(budget, least + spare, &kept))
        }
        result => result.context("cannot make the fitted model"),
    }
}

/// For `publish`: warns if a fitted model has another base than it was fitted to, or has outgrown its budget.
pub fn warn_if_unfitted(
    model: &ModelFiles,
    delta_len: u64,
    base: &Release,
    base_model: &ModelFiles,
    ledger: &Ledger,
) {
    let Some(note) = Note::of(model) else { return };
    let [len, budget] = [delta_len, note.budget].map(|bytes| ByteSize(bytes).display().si());
    // A base that has these fitted weights already is as good as the one that they were fitted to.
    let is_as_good = |weights| weights == note.base_weights || hash_of_weights(model).ok() == Some(weights);
    let is_same_base =
        base.model.index == note.base_index || hash_of_weights(base_model).is_ok_and(is_as_good);
    if is_same_base && delta_len <= note.budget + note.budget / 50 {
        return;
    }
    let fitted_to = ledger.releases().into_iter().find(|release| release.model.index == note.base_index);
    let (version, again) = (base.version, "Run `driftnet fit` again.");
    let cause = match fitted_to {
        _ if is_same_base => format!("has changed since it was fitted. {again}"),
        Some(other) if !ledger.is_rolled_back(other) => {
            format!(
                "was fitted to version {0}, and not to version {version}. Add `--base {0}`.",
                other.version
            )
        }
        _ => format!("was fitted to another base than version {version}. {again}"),
    };
    warn(format_args!("Warning: the delta is {len}, for a budget of {budget}. This model {cause}"));
}
