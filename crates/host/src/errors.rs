//! Errors that decide a command's exit code.

/// A command has had an effect, and then failed. This says how far it came.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfinished(pub String);
