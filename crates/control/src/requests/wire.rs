//! How calls and replies are written: a length of four bytes, and then MessagePack with every field and variant named.
//!
//! A command and a daemon are often of different versions, since a boat upgrades its daemon and a pipeline has its own
//! copy of the command. These rules keep them working together:
//! - A field that is not known is ignored, so a new one can go anywhere. Give it `#[serde(default)]`.
//! - A request that is not known is refused, and the error names both versions.
//! - A variant that is not known makes a whole reply unreadable. Give it a [stand-in](driftnet_shore::FleetView::with_stand_ins).
//! - Never rename or remove a field or a variant.
//!
//! A boat answers a command of any release, since its package can be years old. Shore and a command work together only
//! if neither is older than the release before the other.

use std::io::{self, BufWriter, Read, Write};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Call, Reply};

/// The largest call is an order that names every boat.
pub const LARGEST_CALL: u32 = 4 << 20;
/// At the API's slowest rate, this many bytes leave well within the longest pause.
pub const LARGEST_WRITE: usize = 32 << 10;
const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The releases that are too old to work with this one at shore.
const RETIRED: [&str; 2] = ["0.1.", "0.2."];
/// Far deeper than any message. The limit keeps junk from overflowing the stack.
const DEEPEST: usize = 64;

#[derive(Serialize, Deserialize)]
struct Message<T> {
    driftnet: String,
    body: T,
}

impl<T> Message<T> {
    /// Says what to install, if `sender` is too old.
    fn check_release(&self, sender: &str, remedy: &str) -> Result<()> {
        let theirs = &self.driftnet;
        ensure!(
            !RETIRED.iter().any(|it| theirs.starts_with(it)),
            "{sender} runs driftnet {theirs}, which is too old to work with {VERSION}; install {VERSION} {remedy}"
        );
        Ok(())
    }
}

pub fn encode(body: &impl Serialize) -> Vec<u8> {
    let (mut bytes, message) = (vec![0; 4], Message { driftnet: VERSION.into(), body });
    rmp_serde::encode::write_named(&mut bytes, &message).expect("a message is plain data");
    let len = u32::try_from(bytes.len() - 4).expect("a message is under 4 GB");
    bytes[..4].copy_from_slice(&len.to_le_bytes());
    bytes
}

pub fn send(out: &mut dyn Write, body: &impl Serialize) -> io::Result<()> {
    out.write_all(&encode(body))
}

/// Reads one message of at most `most` bytes, and nothing beyond it.
pub fn receive<T: DeserializeOwned>(input: &mut dyn Read, most: u32) -> Result<T> {
    receive_message(input, most).map(|message| message.body)
}

/// Reads a call that has come to shore.
pub fn receive_at_shore(input: &mut dyn Read, most: u32) -> Result<Call> {
    let message = receive_message(input, most)?;
    message.check_release("this command", "where you give commands")?;
    Ok(message.body)
}

fn receive_message<T: DeserializeOwned>(input: &mut dyn Read, most: u32) -> Result<Message<T>> {
    let (mut len, mut bytes) = ([0; 4], Vec::new());
    input.read_exact(&mut len).context("the connection was closed")?;
    let len = u32::from_le_bytes(len);
    input.take(len.min(most).into()).read_to_end(&mut bytes)?;
    ensure!(len <= most, "the message is larger than {most} bytes");
    ensure!(bytes.len() == len as usize, "the message was cut short");
    decode(&bytes).map_err(|error| match decode::<serde::de::IgnoredAny>(&bytes) {
        Ok(Message { driftnet, .. }) => anyhow!(
            "driftnet {VERSION} cannot read a message from driftnet {driftnet} ({error}); use the same version for the \
             command as for the station"
        ),
        Err(_) => anyhow!("the station runs another version of driftnet; restart it"),
    })
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Message<T>, rmp_serde::decode::Error> {
    let mut decoder = rmp_serde::Deserializer::from_read_ref(bytes);
    decoder.set_max_depth(DEEPEST);
    Message::deserialize(&mut decoder)
}

/// Reads replies up to the last, and writes the pieces among them to `download`.
pub fn receive_reply(input: &mut dyn Read, download: &mut dyn Write) -> Result<Reply> {
    loop {
        // A reply has no limit, or a thief could sign enough records to put them beyond `export`.
        let message = receive_message(input, u32::MAX)?;
        if matches!(message.body, Reply::Status { fleet: Some(_), .. })
            && let Err(too_old) = message.check_release("shore", "there, and restart it")
        {
            return Ok(Reply::Refused(too_old.to_string()));
        }
        match message.body {
            Reply::Piece(piece) => {
                if let Err(error) = download.write_all(&piece) {
                    return Ok(Reply::Refused(format!("cannot save the download: {error}")));
                }
            }
            last => return Ok(last),
        }
    }
}

/// Has `write` write a download, and sends it to `out` as pieces.
pub fn in_pieces<T>(out: &mut dyn Write, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    let mut pieces = BufWriter::with_capacity(LARGEST_WRITE, Pieces(out));
    let result = write(&mut pieces)?;
    pieces.flush()?;
    Ok(result)
}

struct Pieces<'a>(&'a mut dyn Write);

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(LARGEST_WRITE)];
        send(self.0, &Reply::Piece(Bytes::copy_from_slice(bytes))).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::requests::{Call, Request};

    fn from_a_later_version<T: DeserializeOwned>(body: Value) -> Result<T> {
        let message = rmp_serde::to_vec_named(&json!({ "driftnet": "9.0.0", "body": body })).unwrap();
        receive(&mut (message.len() as u32).to_le_bytes().chain(&message[..]), LARGEST_CALL)
    }

    fn call(request: Value) -> Result<Request> {
        let call = json!({ "track": "default", "who": { "User": "ana" }, "request": request, "new": [1] });
        from_a_later_version(call).map(|call: Call| call.request)
    }

    /// A boat's packaged command is never replaced, so these names are fixed for good.
    #[test]
    fn the_calls_that_a_boat_needs_keep_their_names_and_may_gain_fields() {
        for name in ["About", "Status", "Records", "Outline", "Submit"] {
            assert_eq!(json!(call(json!(name)).unwrap()), name);
        }
        let hold = json!({ "Hold": { "secs": 60, "nanos": 0 } });
        assert_eq!(json!(call(hold.clone()).unwrap()), hold);
        let records = json!({ "Records": { "charter": [1], "records": [], "new": true } });
        assert!(matches!(from_a_later_version(records), Ok(Reply::Records { .. })));
        assert!(matches!(from_a_later_version(json!("Done")), Ok(Reply::Done)));
    }

    #[test]
    fn an_unknown_request_is_refused_with_both_versions() {
        let error = call(json!("Teleport")).err().unwrap().to_string();
        assert!([VERSION, "9.0.0", "Teleport"].iter().all(|it| error.contains(it)), "{error}");
    }
}
