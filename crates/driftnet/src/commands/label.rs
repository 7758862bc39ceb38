//! Labels: giving them to boats, and picking boats by them.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftnet_control::status::words;
use driftnet_host::quantities::{label, name};
use driftnet_release::{BitSet, Label, MAX_LABELS, Roster, Subject};
use serde_json::json;

use super::{Format, fleet::Fleet};

#[derive(Args)]
pub struct Relabel {
    /// The folder that `new-fleet` made
    #[arg(long, value_name = "FOLDER")]
    fleet: PathBuf,
    /// The boats whose labels change [default: change nothing, and list the labels]
    #[arg(value_delimiter = ',', value_parser = name)]
    boats: Vec<String>,
    /// Labels to give them
    #[arg(long, value_name = "LABELS", value_delimiter = ',', value_parser = label, requires = "boats")]
    add: Vec<Label>,
    /// Labels to take from them
    #[arg(long, value_name = "LABELS", value_delimiter = ',', value_parser = label, requires = "boats")]
    remove: Vec<Label>,
}

impl Relabel {
    pub fn run(self, format: Format) -> Result<()> {
        let mut fleet = Fleet::open(&self.fleet)?;
        let roster = fleet.roster()?.amended(fleet.trust());
        if !self.boats.is_empty() {
            self.change(&mut fleet, &roster)?;
        }
        let names = |boats: &BitSet| -> Vec<_> {
            roster.boats.iter().filter(|boat| boats.contains(boat.id.0)).map(|boat| &*boat.name).collect()
        };
        let mut labels: BTreeMap<_, _> =
            fleet.trust().labels().map(|(label, boats)| (label, names(boats))).collect();
        labels.retain(|_, boats| !boats.is_empty());
        let line =
            |(label, boats): (_, &Vec<&str>)| format!("{label}: {}", words::names(boats.iter().copied()));
        let mut lines: Vec<_> = labels.iter().map(line).collect();
        lines.extend(lines.is_empty().then(|| "No boat has a label.".to_owned()));
        lines.extend((!self.boats.is_empty()).then(|| fleet.next_step()));
        format.tell(json!({ "labels": labels }), lines.join("\n"))
    }

    fn change(&self, fleet: &mut Fleet, roster: &Roster) -> Result<()> {
        ensure!(self.add.len() + self.remove.len() > 0, "say which labels to --add or --remove");
        let [add, remove] = [&self.add, &self.remove]
            .map(|labels| Vec::from_iter(labels.iter().map(|it| fleet.trust().respell(it))));
        if let Some(both) = add.iter().find(|label| remove.contains(label)) {
            bail!("{both} cannot be both added and removed");
        }
        remove.iter().try_for_each(|label| fleet.trust().check_label(label))?;
        let numbers: BTreeMap<_, _> = roster.boats.iter().map(|boat| (&*boat.name, boat.id.0)).collect();
        let number = |name: &String| {
            let all = || words::names(numbers.keys().copied());
            numbers
                .get(&**name)
                .copied()
                .with_context(|| format!("no boat is named {name:?}; the fleet has {}", all()))
        };
        let boats = self.boats.iter().map(number).collect::<Result<_>>()?;
        if fleet.relabel(&boats, &add, |label| remove.contains(label))? {
            fleet.save()?;
        }
        Ok(())
    }
}

impl Fleet {
    /// Signs a declaration for each label that this changes, and leaves them for [`Fleet::save`]. Returns whether any did.
    pub fn relabel(
        &mut self,
        boats: &BitSet,
        add: &[Label],
        is_removed: impl Fn(&Label) -> bool,
    ) -> Result<bool> {
        let before: BTreeMap<_, _> =
            self.trust().labels().map(|(label, its)| (label.clone(), its.clone())).collect();
        let mut after = before.clone();
        for (_, its) in after.iter_mut().filter(|(label, _)| is_removed(label)) {
            *its = its.without(boats).collect();
        }
        for label in add {
            let label = label.as_spelled_in(after.keys());
            let alike = Vec::from_iter(after.keys().filter(|it| it.is_like(&label)).cloned());
            ensure!(
                alike.is_empty() || alike.contains(&label),
                "{label} could mean any of the fleet's labels {}; spell it as one of them",
                words::labels(&alike)
            );
            after.entry(label).or_default().add(boats);
        }
        ensure!(
            after.len() <= MAX_LABELS,
            "a fleet can have {MAX_LABELS} labels in all; use one that it has"
        );
        after.retain(|label, its| before.get(label) != Some(its));
        let has_changed = !after.is_empty();
        for (label, boats) in after {
            self.declare(Subject::Label { label, boats })?;
        }
        Ok(has_changed)
    }
}
