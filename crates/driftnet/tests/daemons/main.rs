//! Small fleets of real daemons, run through the shipped binary alone. One test program, so that it is linked once.

mod browser;
mod faulty_disk;
mod harbour;

mod a_backup_is_whole;
mod a_clone_starves_nobody;
mod a_hold_delays_activation;
mod a_local_user_holds_nothing_up;
mod a_pipeline_can_release;
mod a_replay_diverts_no_frames;
mod a_stuck_boat_tries_again;
mod a_thief_cannot_block_recovery;
mod bad_input_loses_nothing;
mod commands_need_no_data_disk;
mod detector_takes_part;
mod doctor_finds_what_is_wrong;
mod keys_are_never_published;
mod keys_change_at_sea;
mod last_words_are_kept;
mod later_formats_are_ignored;
mod nothing_waits_for_what_is_gone;
mod only_a_model_that_kept_still_is_signed;
mod publishing_tells_the_cost_first;
mod real_broadcast_crosses_hops;
mod releases_spread_and_roll_back;
mod releases_travel_by_hand;
mod rollbacks_outlive_the_data_folder;
mod rollouts_run_themselves;
mod root_locks_no_daemon_out;
mod shore_says_why_a_boat_is_stuck;
mod someone_is_woken;
mod stations_can_be_watched;
mod stations_know_their_position;
mod stations_survive;
mod the_dashboard_tells_the_truth;
mod the_fleets_folder_loses_nothing;
