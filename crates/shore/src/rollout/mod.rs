mod audience;
mod case;
mod cohort;
mod holdback;
mod recalls;
mod retry;
mod room;
mod settings;
mod steering;
mod trials;
mod voided_stages;

pub(crate) use self::{
    audience::audience,
    cohort::{announce_cohort, draw_stage},
    holdback::idle_holdbacks,
    retry::stage_to_retry,
    settings::{picks_to_note, settings, settings_after, under_way},
    steering::{Move, step_after},
    trials::Judging,
    voided_stages::{own_order, own_stage},
};
