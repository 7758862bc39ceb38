use crate::{Case, Finding};

pub fn judge(_case: &Case) -> Finding {
    todo!()
}
