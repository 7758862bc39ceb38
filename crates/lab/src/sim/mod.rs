//! The whole fleet in one process, in virtual time.

pub mod disk;
pub mod math;
