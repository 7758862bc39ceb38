//! What shore shows to its driver and to the operator's tools.

mod event;
mod fleet;
mod shores;
mod stand_ins;

pub use self::{
    event::{BoatLog, Event},
    fleet::{BoatView, FleetView, HoldOrder, HoldView, TrialView},
    shores::ShoreView,
    stand_ins::Displaced,
};
