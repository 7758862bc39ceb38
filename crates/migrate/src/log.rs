//! Entries of the store's log that only earlier releases wrote.

/// The first byte of an entry says what kind it is.
const SHORT_CHECKPOINT: u8 = 3;
const CHECKPOINT: u8 = 5;

/// Today's form of an earlier release's entry, or `None` if it needs no change.
///
/// The first form of checkpoint had no serial number, and lacked the last two fields. It gets the serial number zero, so
/// that any later checkpoint replaces it, and both fields are absent. Postcard writes each of those three as a zero byte.
pub fn upgrade_entry(entry: &[u8]) -> Option<Vec<u8>> {
    let fields = entry.strip_prefix(&[SHORT_CHECKPOINT])?;
    Some([&[CHECKPOINT, 0], fields, &[0, 0]].concat())
}
