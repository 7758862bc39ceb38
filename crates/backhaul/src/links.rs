//! Keeps one connection to each peer, and carries messages over it.
//!
//! Every station dials every shore. If two shores dial each other at once, both keep the call of the lower number.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use driftnet_release::BoatId;
use driftnet_shore::backhaul::{Input, Message, SILENCE_LIMIT};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpListener,
    sync::{
        Notify, Semaphore,
        mpsc::{self, Receiver, Sender},
    },
    time::{sleep, timeout},
};

use crate::{
    Deliver,
    tls::{Stream, Tls},
};

const DIAL_INTERVAL: Duration = Duration::from_secs(1);
/// The largest message is an inventory, at eight bytes a record.
const MAX_MESSAGE: usize = 4 << 20;
/// A peer that falls so many messages behind is dropped. There is a queue for each priority. They hold every rollback, a
/// report of every boat, and 128 MB of pieces.
const QUEUES: [usize; 3] = [1 << 16, 1 << 16, 1 << 13];
/// Strangers who connect and say nothing can hold no more of the station's file descriptors than this.
const MOST_HANDSHAKES: usize = 64;

pub(crate) struct Links {
    tls: Tls,
    deliver: Deliver,
    open: Mutex<BTreeMap<BoatId, Link>>,
    unanswered: Mutex<BTreeSet<String>>,
}

struct Link {
    dialler: BoatId,
    queues: [Sender<Message>; 3],
    hang_up: Arc<Notify>,
}

impl Links {
    pub fn new(tls: Tls, deliver: Deliver) -> Arc<Self> {
        Arc::new(Self { tls, deliver, open: Mutex::default(), unanswered: Mutex::default() })
    }

    pub fn send(&self, to: BoatId, message: Message) {
        if let Some(link) = locked(&self.open).get(&to) {
            let queue = &link.queues[message.priority() as usize];
            queue.try_send(message).unwrap_or_else(|_| link.hang_up.notify_one());
        }
    }

    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(MOST_HANDSHAKES));
        loop {
            let permit = handshakes.clone().acquire_owned().await;
            let Ok((socket, from)) = listener.accept().await else {
                sleep(DIAL_INTERVAL).await;
                continue;
            };
            let links = self.clone();
            tokio::spawn(async move {
                let accepted = in_time(links.tls.accept(socket)).await;
                drop(permit);
                match accepted {
                    Ok((peer, stream)) => links.carry(peer, peer, stream).await,
                    Err(error) => {
                        tracing::debug!(%from, error = format!("{error:#}"), "refused a caller on the backhaul")
                    }
                }
            });
        }
    }

    pub async fn dial(self: Arc<Self>, address: String) {
        let (mut known, mut last_error) = (None, String::new());
        // The first call may hang for seconds, and until then nothing else shows that there is such a shore.
        self.note_answer(&address, false);
        while known != Some(self.tls.own) {
            if known.is_none_or(|peer| !locked(&self.open).contains_key(&peer)) {
                let connected =
                    in_time(self.tls.connect(&address)).await.map_err(|error| format!("{error:#}"));
                known = connected.as_ref().ok().map(|(peer, _)| *peer).or(known);
                self.note_answer(&address, known.is_some());
                match connected {
                    Ok((peer, stream)) => self.carry(peer, self.tls.own, stream).await,
                    Err(error) if error == last_error => {}
                    Err(error) => {
                        tracing::warn!(address, error, "cannot reach a shore on the backhaul");
                        last_error = error;
                    }
                }
            }
            sleep(DIAL_INTERVAL).await;
        }
    }

    fn note_answer(&self, address: &str, has_answered: bool) {
        let mut unanswered = locked(&self.unanswered);
        let has_changed =
            if has_answered { unanswered.remove(address) } else { unanswered.insert(address.into()) };
        if has_changed {
            (self.deliver)(Input::Unanswered(unanswered.iter().cloned().collect()));
        }
    }

    /// Returns when the connection has ended.
    async fn carry(&self, peer: BoatId, dialler: BoatId, stream: Stream) {
        if peer == self.tls.own || locked(&self.open).get(&peer).is_some_and(|link| link.dialler < dialler) {
            return;
        }
        let [urgent, routine, bulk] = QUEUES.map(mpsc::channel);
        let (queues, waiting) = ([urgent.0, routine.0, bulk.0], [urgent.1, routine.1, bulk.1]);
        let hang_up = Arc::new(Notify::new());
        let replaced = locked(&self.open).insert(peer, Link { dialler, queues, hang_up: hang_up.clone() });
        replaced.inspect(|link| link.hang_up.notify_one());
        (self.deliver)(Input::Connected(peer));
        tracing::info!(station = peer.0, "connected on the backhaul");
        let (reader, writer) = io::split(stream);
        let Err(error) = tokio::select! {
            biased;
            () = hang_up.notified() => Err(anyhow!("the peer does not keep up")),
            ended = write(writer, waiting) => ended,
            ended = self.read(peer, reader) => ended,
        };
        if locked(&self.open).get(&peer).is_some_and(|link| Arc::ptr_eq(&link.hang_up, &hang_up)) {
            locked(&self.open).remove(&peer);
            (self.deliver)(Input::Disconnected(peer));
            tracing::warn!(
                station = peer.0,
                error = format!("{error:#}"),
                "lost a connection on the backhaul"
            );
        }
    }

    async fn read(&self, peer: BoatId, mut reader: ReadHalf<Stream>) -> Result<Infallible> {
        loop {
            let length = in_time(reader.read_u32()).await? as usize;
            ensure!(length <= MAX_MESSAGE, "the peer sent a message of {length} bytes");
            // The time limit is on each read, since a large record takes a slow link longer than that.
            let (mut bytes, mut filled) = (vec![0; length], 0);
            while filled < length {
                let count = in_time(reader.read(&mut bytes[filled..])).await?;
                ensure!(count > 0, "the peer hung up");
                filled += count;
            }
            // A message that a later release has added is passed over.
            if let Ok(message) = postcard::from_bytes(&bytes) {
                (self.deliver)(Input::Message(peer, message));
            }
        }
    }
}

async fn write(
    mut writer: WriteHalf<Stream>,
    [mut urgent, mut routine, mut bulk]: [Receiver<Message>; 3],
) -> Result<Infallible> {
    loop {
        let message = tokio::select! {
            biased;
            message = urgent.recv() => message,
            message = routine.recv() => message,
            message = bulk.recv() => message,
        };
        let bytes = postcard::to_stdvec(&message.context("the connection was replaced")?)?;
        writer.write_all(&[&u32::try_from(bytes.len())?.to_be_bytes(), &bytes[..]].concat()).await?;
        writer.flush().await?;
    }
}

async fn in_time<T>(work: impl Future<Output = Result<T, impl Into<anyhow::Error>>>) -> Result<T> {
    timeout(SILENCE_LIMIT, work).await.ok().context("no answer came")?.map_err(Into::into)
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the daemon")
}
