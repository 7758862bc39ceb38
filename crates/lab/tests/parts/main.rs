//! Shore, the store and the lab itself, each without a simulated fleet around it.

#[path = "../../../store/tests/common/mod.rs"]
mod common;
mod faulty;
mod sea;
mod shore_alone;
mod three_shores;

mod a_few_boats_decide_nothing;
mod a_full_second_place_takes_rollbacks;
mod a_late_entry_goes_last;
mod a_race_shows_every_run;
mod a_refusal_waits_behind_no_order;
mod a_rollout_keeps_to_its_plan;
mod a_stage_is_a_set_of_boats;
mod a_version_keeps_its_pause_and_its_rules;
mod a_version_that_keeps_health_from_starting;
mod an_all_clear_needs_the_boats_own_word;
mod checker_catches_broken_promises;
mod chunks_share_a_commit;
mod doubt_is_not_forgotten;
mod drawn_fleets_fit_the_brief;
mod instructions_are_bounded;
mod old_evidence_is_no_evidence;
mod one_shore_harms_no_other;
mod runs_are_drawn;
mod shore_alerts_and_audits;
mod shore_among_several;
mod shore_is_not_misled;
mod shore_lists_boats_of_any_number;
mod shore_never_waits_for_its_signer;
mod shore_proves_that_it_is_current;
mod shore_records_a_summarys_rollback;
mod shore_says_when_bytes_are_lost;
mod shore_signs_only_what_it_should;
mod shore_stays_bounded;
mod simulated_disk_and_math_are_faithful;
mod store_survives_a_fault_at_every_step;
mod the_log_outlasts_its_disk;
mod the_scrub_reads_the_disk_itself;
mod the_verdict_is_right;
mod the_yardstick_is_steady;
mod weather_before_a_rollout;
mod what_shore_cannot_know;
mod what_shore_cannot_tell_apart;
mod what_the_last_judge_did_better;
mod witness_sees_wrong_symbols;
