//! Whom the rule of two people keeps from an order, so that the dashboard does not offer it to them.

use serde::{Deserialize, Serialize};

use crate::orders::Order;

/// The names of tokens. `None` stands for everyone who has no token.
pub type Callers = Vec<Option<String>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Barred {
    /// The newest version that awaits approval.
    pub(crate) approving: Callers,
    /// The rollout under way.
    pub(crate) promoting: Callers,
    pub(crate) resuming: Callers,
}

impl Barred {
    pub fn is_nobody(&self) -> bool {
        *self == Self::default()
    }

    pub fn from(&self, order: &Order) -> Callers {
        match order {
            Order::Approve(..) => self.approving.clone(),
            Order::Promote(_) | Order::PromoteAsShown(_) => self.promoting.clone(),
            Order::Resume(_) => self.resuming.clone(),
            _ => Callers::new(),
        }
    }
}
