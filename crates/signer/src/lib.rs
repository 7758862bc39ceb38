//! What Driftnet needs in order to use an Ed25519 key that it does not hold.
//!
//! - [`pkcs11`] finds a key on a token by its URI, and signs with it.
//! - [`read_public_key`] and [`read_signature`] read the forms that HSMs, clouds and openssl write.
//!
//! Nothing here checks a signature. The caller does that, against the key that the fleet's records name.

mod forms;
pub mod pkcs11;

pub use forms::{read_public_key, read_signature};
