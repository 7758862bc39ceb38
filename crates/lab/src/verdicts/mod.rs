//! To be replaced by the model of the new verdict.

pub fn table_of(_named: &str, _rollouts: u64, _seed: u64) -> String {
    unimplemented!("the model of the new verdict replaces this")
}
