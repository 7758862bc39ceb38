//! Alone in its file, so that the process's memory is this one boat's.

mod flood;

#[test]
fn the_largest_of_everything_under_every_name_fills_no_memory() {
    flood::assert_it_fills_no_memory(driftnet_node::RadioKind::Links);
}
