//! Cargo fetches a crate's build dependencies only if the crate has a build script. See `.cargo/protoc`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
}
