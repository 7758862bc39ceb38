mod a_fitted_model_is_small_and_near;
mod changed_layouts_are_cheap_and_exact;
mod models;

#[path = "../../../release/tests/common/mod.rs"]
mod fleet;
