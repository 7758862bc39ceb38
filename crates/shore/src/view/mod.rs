//! What shore shows to its driver and to the operator's tools.

mod event;
mod fleet;
mod shores;

pub use self::{
    event::{BoatLog, Event},
    fleet::{BoatView, FleetView, HoldOrder, HoldView, TrialView},
    shores::ShoreView,
};
