//! Keys, signed records, manifests, chunks and deltas: pure data, with no I/O.
