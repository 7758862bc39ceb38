//! The verdict, through its public calls. `driftnet-lab verdicts` plays it in whole rollouts.

mod a_boat_keeps_a_logbook;
mod fleet;
mod lots_are_fair;
mod shore_judges;
