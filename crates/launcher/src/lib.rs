//! The launcher: the one part of Driftnet on a boat that no release can replace.
//!
//! The launcher runs the boat's daemon as its child. The daemon downloads, verifies and chooses releases of its own program and
//! config, and asks the launcher to try one. The launcher keeps that release if it proves itself in time, and otherwise
//! goes back. docs/upgrading.md describes this for the operator.
//!
//! | Module | Its job |
//! |---|---|
//! | `slots` | What the launcher remembers across a reboot. |
//! | [`protocol`] | What it says to the daemon and to the packaged program. Every later program must still speak this. |
//! | [`machine`] | Every decision, as a state machine that does no I/O. |
//! | [`timers`] | Every time limit. |
//! | `driver`, `daemon`, `packaged`, `retry`, `slots_file`, [`systemd`] | The processes, the clock and the disk. |

mod daemon;
mod driver;
pub mod machine;
mod packaged;
pub mod protocol;
mod retry;
mod slots;
mod slots_file;
pub mod systemd;
pub mod timers;

pub use driver::main;
pub use slots::{Attempts, Kind, Slot, Slots};
