//! Reads what earlier releases of Driftnet stored. No other crate knows an old format.

pub mod log;
pub mod places;
pub mod v1;
pub mod v3;
