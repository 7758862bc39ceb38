//! Fixed values must make exactly the bytes in verify/vectors/, and those bytes must be understood.
//!
//! Boats at sea hold these formats. A change that only adds lines is safe; see crates/migrate/README.md for any other.
//! `UPDATE_EXPECT=1 cargo test` rewrites the files.

#[path = "../../../release/tests/common/mod.rs"]
mod fleet;

mod delta;
mod disk;
mod statements;
mod wire;

use std::{fmt::Write, path::Path};

/// One line for each: its name, and its bytes in hex.
fn expect_vectors(file: &str, vectors: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<[u8]>)>) {
    let mut text = String::new();
    for (name, bytes) in vectors {
        writeln!(text, "{} = {}", name.as_ref(), hex::encode(bytes)).unwrap();
    }
    expect_test::expect_file![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verify/vectors").join(file)]
        .assert_eq(&text);
}
