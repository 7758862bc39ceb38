//! Driftnet's measuring stick: runs a scenario, records what happened, and checks it against the promises.

pub mod radio;
pub mod scenario;
pub mod seed;
pub mod units;
