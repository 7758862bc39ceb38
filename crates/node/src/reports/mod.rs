//! A boat's side of a rollout. The boat measures, and shore judges.
//!
//! - `monitor` keeps the measurements, with `sampler`, `staged`, `turns` and `saved`.
//! - `reporter` decides when shore needs to hear from the boat, with `rota`, `progress`, `relayed` and `flood_timer`.
//! - `state` says what the boat runs, and why it is waiting.

mod announcer;
mod flood_timer;
mod monitor;
mod progress;
mod relayed;
mod reporter;
mod rota;
mod sampler;
mod saved;
mod staged;
mod state;
mod timers;
mod turns;

pub use self::timers::HEARTBEAT;
pub(crate) use self::{
    monitor::{Monitor, wanted_metrics},
    relayed::Heir,
    reporter::Reporter,
    state::state,
};
