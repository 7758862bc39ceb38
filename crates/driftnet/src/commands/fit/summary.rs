//! What `fit` tells the user.

use std::fmt;

use bytesize::ByteSize;
use driftnet_control::status::words::shown;
use driftnet_fit::{Kept, Moved, Outcome, Reason};
use driftnet_release::Version;
use serde::Serialize;

/// The text lists this many tensors, and `--json` lists them all.
const TENSORS_SHOWN: usize = 5;

/// With fewer bits than this for each weight, the models that were tried began to lose accuracy.
const TRUSTED_BITS: f64 = 1.0;
/// Low-rank factors take very few bits, and are trusted if the error is under this share of the change.
const SMALL_ERROR: f64 = 0.25;
/// An error of over this share of the weights changed many answers, however many bits it took.
const TRUSTED_ERROR: f64 = 0.02;
/// One tensor can spoil a model, however small it is. See journal/290-what-fit-measures.md.
const TRUSTED_ERROR_OF_ONE: f64 = 0.05;

#[derive(Serialize)]
pub struct Summary {
    pub out: String,
    pub base: Option<Version>,
    pub budget_bytes: u64,
    #[serde(flatten)]
    pub outcome: Outcome,
}

impl Summary {
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let Outcome { bits_per_weight: bits, error, moved, .. } = self.outcome;
        let cause = if bits < TRUSTED_BITS && error > SMALL_ERROR * moved {
            Some(format!("each weight got only {bits:.2} bits"))
        } else if error > TRUSTED_ERROR {
            Some(format!("the weights are still {} from the trained ones", percent(error)))
        } else {
            let worst = self.outcome.tensors.iter().max_by(|a, b| a.error.total_cmp(&b.error));
            worst.filter(|it| it.error > TRUSTED_ERROR_OF_ONE).map(|Moved { name, error, .. }| {
                format!("{} is still {} from its trained weights", shown(name), percent(*error))
            })
        };
        cause.into_iter().map(|cause| {
            format!(
                "this budget is too small to trust, since {cause}. Raise it, or evaluate with extra care."
            )
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Outcome { delta_bytes, fitted_weights, bits_per_weight, tensors, kept, .. } = &self.outcome;
        let base = self.base.map_or("its base".into(), |version| format!("version {version}"));
        let (out, delta, budget) = (shown(&self.out), size(*delta_bytes), size(self.budget_bytes));
        writeln!(f, "Wrote {out}, which is a delta of {delta} from {base}. The budget was {budget}.")?;
        if self.outcome.exact {
            return write!(f, "The model was within that already, so this is an exact copy.");
        }
        let weights = indicatif::HumanCount(*fitted_weights);
        writeln!(f, "{weights} weights in {} got {bits_per_weight:.2} bits each.", count(tensors.len()))?;
        let low_rank = tensors.iter().filter(|tensor| tensor.rank.is_some()).count();
        if low_rank > 0 {
            writeln!(
                f,
                "The change to {} has a low rank. The factors are in the metadata, so keep that.",
                count(low_rank)
            )?;
        }
        writeln!(f, "These moved most, as a share of their size:\n    moved    error  tensor")?;
        for Moved { name, moved, error, .. } in tensors.iter().take(TENSORS_SHOWN) {
            writeln!(f, "  {:>7}  {:>7}  {}", percent(*moved), percent(*error), shown(name))?;
        }
        writeln!(
            f,
            "  {:>7}  {:>7}  (all that were fitted)",
            percent(self.outcome.moved),
            percent(self.outcome.error)
        )?;
        if !kept.is_empty() {
            writeln!(f, "These were kept exactly: {}.", list(kept))?;
        }
        write!(f, "Evaluate it, and then publish it as usual.")
    }
}

pub fn over_budget(budget: u64, least: u64, kept: &[Kept]) -> String {
    let parts = if kept.is_empty() { String::new() } else { format!("{}; and ", list(kept)) };
    format!(
        "a budget of {} cannot be met, so nothing was written. What must be sent exactly makes a delta of {}. That is \
         {parts}whatever else cannot be rounded, such as other files, the graph and pruned weights",
        size(budget),
        size(least)
    )
}

fn list(kept: &[Kept]) -> String {
    let part = |&Kept { reason, tensors, bytes }| {
        let which = match reason {
            Reason::Format => "outside safetensors and ONNX files",
            Reason::Type => "not in raw fp32, fp16 or bf16",
            Reason::NoPartner => "with no partner in the base",
            Reason::Small => "too small to fit",
        };
        format!("{} {which} ({})", count(tensors), size(bytes))
    };
    kept.iter().map(part).collect::<Vec<_>>().join("; ")
}

fn count(tensors: usize) -> String {
    format!("{tensors} tensor{}", if tensors == 1 { "" } else { "s" })
}

fn size(bytes: u64) -> impl fmt::Display {
    ByteSize(bytes).display().si()
}

fn percent(share: f64) -> String {
    format!("{:.2}%", 100.0 * share)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_small_tensor_that_is_far_off_is_named() {
        let warnings = |error| {
            let tensors =
                vec![Moved { name: "queries".into(), weights: 2_000, moved: 1.0, error, rank: None }];
            let outcome = Outcome { bits_per_weight: 2.0, error: 0.005, tensors, ..Outcome::default() };
            Summary { out: String::new(), base: None, budget_bytes: 0, outcome }
                .warnings()
                .collect::<String>()
        };
        assert!(warnings(0.3).contains("queries is still 30.00% from its trained weights"));
        assert_eq!(warnings(0.01), "");
    }
}
