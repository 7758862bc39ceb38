//! What both a command and a route of the API do. Nothing here reads arguments or prints a result.

pub mod backup;
pub mod deliveries;
pub mod export;
pub mod logs;
pub mod options;
pub mod proof;
pub mod rollback;
pub mod standing;
pub mod status;
pub mod timers;
pub mod tokens;

pub const NOT_SHORE: &str = "only shore knows the fleet; name its config with --config";
