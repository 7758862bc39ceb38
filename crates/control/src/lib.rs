//! How anything talks to a running station, and what its answers mean.
//!
//! | Module | What it does |
//! |---|---|
//! | `history` | Defines the questions about what boats ran when, and finds their answers. |
//! | `requests` | Defines the requests and the replies, and how they are written. |
//! | `client` | Carries a request by the control socket, or by the API. |
//! | `api`, `certificate` | Hold the API's tokens, its client, and the certificate by which shore is known. |
//! | `bundle`, `archive` | Pack what travels beside a request. |
//! | `status` | Puts a station's status into words. |
//! | `operations` | Does what takes several requests, for both the commands and the API's routes. |

// These panic if the reader has left. `warn` does not.
#![deny(clippy::print_stderr, clippy::print_stdout)]

pub mod api;
pub mod archive;
pub mod bundle;
pub mod certificate;
mod client;
pub mod history;
pub mod operations;
mod requests;
pub mod status;

pub use client::{Client, Presence};
pub use requests::{
    About, Call, Denied, RadioTraffic, Refused, Reply, Request, Silent, Traffic, Unanswered, Who,
    ledgers_from, wire,
};
