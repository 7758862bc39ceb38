//! The store, on a real disk.

#[path = "../common/mod.rs"]
mod common;

mod corruption_is_found_and_repaired;
mod nothing_unsigned_stays_in_a_version;
mod the_second_place_is_kept_whole;
mod versions_are_built_and_swapped;
mod xor_coded_symbols_are_taken_apart;
