//! Reads what earlier releases of Driftnet stored. No other crate knows an old format.

pub mod places;
pub mod v1;
