//! SQLite does not notice a flipped bit inside a value, so each row that an answer rests on is covered by a sum.

use anyhow::{Error, Result};
use driftnet_release::Hash;
use rusqlite::{ErrorCode, types::ValueRef};
use serde::{Serialize, de::DeserializeOwned};

#[derive(Debug, thiserror::Error)]
#[error("some rows are damaged")]
pub(super) struct BadSum;

/// Whether the error shows that the file has been damaged, as opposed to being busy, full or out of reach.
pub(super) fn is_damage(error: &Error) -> bool {
    use rusqlite::Error::*;
    match error.downcast_ref() {
        // Every statement here suits a sound file, so one that is refused shows damage to the schema.
        Some(SqliteFailure(failure, _)) => {
            matches!(failure.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
        }
        Some(
            InvalidColumnType(..)
            | FromSqlConversionFailure(..)
            | IntegralValueOutOfRange(..)
            | Utf8Error(..),
        ) => true,
        _ => error.is::<BadSum>(),
    }
}

pub(super) fn sum_of(value: &impl Serialize) -> u64 {
    Hash::of(&postcard::to_stdvec(value).expect("it is plain data")).short()
}

/// The value and its sum. `key` stands for the row's place, so that a row which has strayed from that is unsound too.
pub(super) fn seal(key: u64, value: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(value).expect("it is plain data");
    [&body[..], &(Hash::of(&body).short() ^ key).to_le_bytes()].concat()
}

pub(super) fn unseal<T: DeserializeOwned>(key: u64, sealed: ValueRef) -> Option<T> {
    let (body, sum) = sealed.as_blob().ok()?.split_last_chunk()?;
    (Hash::of(body).short() ^ key == u64::from_le_bytes(*sum)).then(|| postcard::from_bytes(body).ok())?
}

/// All that was sound of what a read found, and why that may not be all.
pub struct Found<T> {
    pub sound: T,
    pub fault: Option<Error>,
}

impl<T: Default> Found<T> {
    /// `read` adds what it finds, and says whether all was sound.
    pub(super) fn by(read: impl FnOnce(&mut T) -> Result<bool>) -> Self {
        let mut sound = T::default();
        let fault = read(&mut sound).map_or_else(Some, |is_sound| (!is_sound).then(|| BadSum.into()));
        Self { sound, fault }
    }
}

impl<T> Found<T> {
    pub fn whole(self) -> Result<T> {
        self.fault.map_or(Ok(self.sound), Err)
    }

    pub(super) fn map<U>(self, change: impl FnOnce(T) -> U) -> Found<U> {
        Found { sound: change(self.sound), fault: self.fault }
    }

    pub(super) fn and<U>(self, other: Found<U>) -> Found<(T, U)> {
        Found { sound: (self.sound, other.sound), fault: self.fault.or(other.fault) }
    }

    /// For a writer, which replaces a damaged row and goes on. It notes that the file `is_damaged`.
    pub(super) fn or_rewritten(self, is_damaged: &mut bool) -> Result<T> {
        *is_damaged |= self.fault.is_some();
        self.fault.filter(|it| !it.is::<BadSum>()).map_or(Ok(self.sound), Err)
    }
}
