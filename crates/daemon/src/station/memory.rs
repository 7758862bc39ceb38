//! Keeps the daemon inside its 32 MB.
//!
//! Chunks pass through in buffers of a megabyte. Left to itself, glibc soon serves those from a heap for each
//! thread and keeps them when they are freed, so every thread's peak adds to the others'.

#[cfg(target_env = "gnu")]
#[allow(unsafe_code, reason = "the allocator has no safe way to be set from inside a program")]
pub fn give_back_large_buffers() {
    /// glibc's own starting value. Setting it stops it from rising.
    const LARGE: libc::c_int = 128 << 10;
    // SAFETY: `mallopt` takes two integers and touches only the allocator's settings, and no other thread runs yet.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, LARGE);
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

#[cfg(not(target_env = "gnu"))]
pub fn give_back_large_buffers() {}
