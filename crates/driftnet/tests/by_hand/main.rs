//! Fleets run by hand, through the shipped binary alone. One test program, so that it is linked once.

mod harbour;

mod bad_input_loses_nothing;
mod detector_takes_part;
mod real_broadcast_crosses_hops;
mod releases_spread_and_roll_back;
mod stations_survive;
