//! Puts a scenario's shores and gateways on a backhaul, with the commands and config keys that an operator would use.

use std::{fs::File, io::Write, sync::Arc};

use anyhow::{Result, ensure};

use super::{
    etcd::Etcd,
    operator::Operator,
    wires::{ReservedPort, Wires},
};
use crate::{
    history::Life,
    scenario::{Scenario, Station},
};

pub struct Backhaul {
    pub wires: Arc<Wires>,
    /// A fleet with one shore has no etcd.
    pub etcd: Option<Arc<Etcd>>,
    /// Where each shore listens.
    shores: Vec<(Station, ReservedPort)>,
}

impl Backhaul {
    /// Call once the stations have their configs.
    pub fn new(scenario: &Scenario, operator: &Operator) -> Result<Self> {
        ensure!(scenario.backhaul.fades.is_none(), "only in `sim` can the backhaul fade; use `cut-backhaul`");
        ensure!(scenario.backhaul.unlinked.is_empty(), "only in `sim` can two stations be unlinked");
        let (chart, wires) = (&scenario.chart, Wires::new(&scenario.backhaul));
        let etcd = chart.has_several_shores().then(|| Etcd::new(operator, &wires)).transpose()?;
        let shores = chart.shores().map(|shore| Ok((shore, ReservedPort::new()?))).collect::<Result<_>>()?;
        let backhaul = Self { wires, etcd, shores };
        scenario.on_backhaul().into_iter().try_for_each(|station| backhaul.connect(station, operator))?;
        backhaul.etcd.iter().try_for_each(|etcd| etcd.found())?;
        Ok(backhaul)
    }

    fn connect(&self, station: Station, operator: &Operator) -> Result<()> {
        let (mut table, mut others) = (toml::Table::new(), Vec::new());
        for &(shore, ref port) in &self.shores {
            if shore == station {
                table.insert("listen".into(), port.inner.to_string().into());
            } else {
                let entrance = ReservedPort::new()?;
                self.wires.relay(&entrance, (shore, port.inner), move |_| Some(station))?;
                others.push(entrance.outer.to_string());
            }
        }
        table.insert("shores".into(), others.into());
        let etcd = self.etcd.as_ref().filter(|_| operator.chart.is_shore(station));
        table.extend(etcd.map(|etcd| ("etcd".into(), vec![etcd.address(station).to_string()].into())));
        operator
            .certify(station, if etcd.is_some() { &["--host=127.0.0.1", "--host=127.0.0.2"] } else { &[] })?;
        let mut config = File::options().append(true).open(operator.root.join(operator.config(station)))?;
        Ok(write!(config, "\n[backhaul]\n{table}")?)
    }
}

impl Drop for Backhaul {
    /// The members must be gone before their folders are removed.
    fn drop(&mut self) {
        for (etcd, (shore, _)) in self.etcd.iter().cycle().zip(&self.shores) {
            let _ = etcd.set_life(*shore, Life::Down);
        }
    }
}
