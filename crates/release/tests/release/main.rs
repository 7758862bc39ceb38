//! Keys, records, deltas and codes.

#[path = "../common/mod.rs"]
mod common;

mod a_fleet_of_any_size_can_be_amended;
mod a_record_has_one_encoding_and_its_slices_prove_themselves;
mod a_signed_index_names_few_folders;
mod any_k_symbols_decode_a_chunk;
mod deltas_are_small_and_exact;
mod fitted_weights_are_the_same_on_every_processor;
mod only_the_right_key_is_believed;
mod only_the_root_in_force_moves_a_station;
