//! Reads what earlier releases of Driftnet stored. No other crate knows an old format.

pub mod v1;
