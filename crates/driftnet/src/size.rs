//! Sizes, as people read them.

use std::fmt;

/// Bytes, in powers of ten.
pub struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (scale, unit) = match self.0 {
            ..1_000_000 => (1e3, "kB"),
            1_000_000..1_000_000_000 => (1e6, "MB"),
            _ => (1e9, "GB"),
        };
        f.pad(&format!("{:.1} {unit}", self.0 as f64 / scale))
    }
}
