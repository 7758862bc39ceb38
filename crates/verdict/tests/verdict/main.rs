//! The verdict, through its public calls. `driftnet-lab verdicts` plays it in whole rollouts.

mod a_boat_keeps_a_logbook;
mod a_boat_remembers_each_version;
mod a_release_answers_only_once_it_is_tried;
mod a_sickness_of_some_boats;
mod a_stage_waits_for_safe_moments;
mod a_voided_stage_costs_no_baseline;
mod both_sides_have_the_same_weather;
mod canaries_come_from_every_kind;
mod evidence_names_its_release;
mod falls_beside_steady_neighbours;
mod fleet;
mod healthy_must_be_shown;
mod lots_are_fair;
mod no_bound_drops_what_is_in_use;
mod one_version_answers_for_no_other;
mod open_bugs;
mod shore_judges;
mod voyage;
mod weather_after_a_rollout;
