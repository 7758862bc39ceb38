mod a_fitted_model_is_small_and_near;
mod changed_layouts_are_cheap_and_exact;
mod fit_harms_nothing_and_tells_the_truth;
mod models;
mod random_models_keep_every_promise;

#[path = "../../../release/tests/common/mod.rs"]
mod fleet;
