//! Lets the web server tell the station that a caller has gone, as a command does by closing its socket.

use std::{
    net::Shutdown,
    os::unix::net::UnixStream,
    sync::{Arc, Mutex, Weak},
};

/// Once this is dropped, the client that was given it waits for no reply. Its request still arrives.
#[derive(Default)]
pub struct Presence(Arc<Mutex<Option<Line>>>);

#[derive(Clone)]
pub(super) struct WhilePresent(Weak<Mutex<Option<Line>>>);

struct Line(UnixStream);

impl Drop for Line {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl Presence {
    pub(super) fn watch(&self) -> WhilePresent {
        WhilePresent(Arc::downgrade(&self.0))
    }
}

impl WhilePresent {
    /// Call once the whole request is sent.
    pub fn keep_open(&self, stream: &UnixStream) {
        let line = stream.try_clone().ok().map(Line);
        if let Some(presence) = self.0.upgrade() {
            *presence.lock().expect("nothing panics with the lock") = line;
        }
    }
}
