//! An order may name a label in any letter case. What shore signs and logs has the fleet's own spelling.

use driftnet_release::{Selection, Trust};

use super::{Order, Plan, Staging};

impl Order {
    pub(crate) fn respell_labels(&mut self, trust: &Trust) {
        let respell = |labels: &mut Selection| *labels = trust.respell_selection(labels);
        match self {
            Self::Stage(Staging { picks, named, .. }) | Self::Begin(_, Plan { picks, named, .. }) => {
                respell(&mut picks.labels);
                named.iter_mut().flat_map(|it| &mut it.labels).for_each(respell);
            }
            Self::Hold { boats, .. } | Self::Logs(boats) => respell(&mut boats.labels),
            Self::Approve(_, order) => order.respell_labels(trust),
            // A label that stays in a spelling which the fleet lacks is refused.
            _ => {}
        }
    }
}
