//! The options that pick boats.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::Args;
use driftnet_host::quantities::{self, label};
use driftnet_release::{Label, Selection};
use driftnet_shore::Addressees;
use serde::Deserialize;
use utoipa::ToSchema;

#[derive(Args, Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AddresseeArgs {
    /// The boats, by name
    #[arg(value_name = "BOATS", value_delimiter = ',', value_parser = quantities::name)]
    names: Vec<String>,
    /// The boats that have one of these labels
    #[arg(long, alias = "label", value_name = "LABELS", value_delimiter = ',', value_parser = quantities::label)]
    #[schema(value_type = Vec<String>)]
    only: Vec<driftnet_release::Label>,
    /// Every boat
    #[arg(long)]
    all: bool,
}

impl AddresseeArgs {
    fn ways(&self) -> usize {
        usize::from(!self.names.is_empty()) + usize::from(!self.only.is_empty()) + usize::from(self.all)
    }

    pub fn are_given(&self) -> bool {
        self.ways() > 0
    }

    pub fn parse(self) -> Result<Addressees> {
        ensure!(
            self.ways() == 1,
            "choose the boats in one way: by their names, with --only LABEL, or with --all"
        );
        Ok(Addressees {
            names: self.names,
            labels: Selection { only: self.only.into_iter().collect(), ..Selection::default() },
        })
    }
}

#[derive(Args, serde::Deserialize, utoipa::ToSchema)]
pub struct SelectionArgs {
    /// Only the boats that have one of these labels
    #[arg(long, value_name = "LABELS", value_delimiter = ',', value_parser = label)]
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    only: Vec<Label>,
    /// No boat that has one of these labels
    #[arg(long, value_name = "LABELS", value_delimiter = ',', value_parser = label)]
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    never: Vec<Label>,
}

impl From<SelectionArgs> for Selection {
    fn from(SelectionArgs { only, never }: SelectionArgs) -> Self {
        Self { only: BTreeSet::from_iter(only), never: BTreeSet::from_iter(never) }
    }
}
