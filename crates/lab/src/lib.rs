//! Driftnet's measuring stick: runs a scenario, records what happened, and checks it against the promises.
//!
//! A [`director`] plays a [`scenario`] on a fleet behind the [`radio`], and keeps the [`history`]. The
//! [`checker`] and the [`report`] read that history.

pub mod attack;
pub mod checker;
pub mod demo;
pub mod director;
pub mod fleets;
pub mod gnss;
pub mod history;
pub mod hostile;
pub mod misbehaviour;
pub mod model;
pub mod moment;
pub mod plot;
pub mod race;
pub mod radio;
pub mod report;
pub mod rig;
pub mod run;
pub mod scenario;
pub mod seed;
pub mod sickness;
mod signer;
pub mod sim;
pub mod swarm;
pub mod units;
pub mod verdicts;
pub mod watch;
pub mod witness;
pub mod yardstick;
