//! What shore shows to its driver and to the operator's tools.

mod air_order;
mod barred;
mod event;
mod fleet;
mod pause;
mod shores;
mod stand_ins;

pub use self::{
    air_order::AirOrderView,
    barred::{Barred, Callers},
    event::{BoatLog, Event},
    fleet::{BoatView, FleetView, HoldOrder, HoldView, TrialView, Unapproved},
    pause::PauseView,
    shores::ShoreView,
    stand_ins::Displaced,
};
