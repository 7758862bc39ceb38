//! The old name of a [`Link`], for the modules that still reach their outputs through it.

pub(crate) type Io = crate::link::Link;
