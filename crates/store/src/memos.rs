//! Memos: the small JSON files that a boat's daemon and launcher keep in both the data folder and the second place.
//!
//! - A memo is a JSON object with some more keys, which a program that does not know them ignores. `sum` shows a flipped
//!   bit, and `serial` tells the later of two copies. A file with neither was written by such a program, and is the earlier.
//! - Each place is written by a thread of its own, so neither waits for the other, and no caller waits for either.
//! - A write that fails is tried again until it succeeds. On a full disk, a memo of one sector can be written over itself.
//! - A place that is another fleet's has no memos, and takes none. A memo that another boat has left counts as none.
//! - Only the station's user can read a memo, since one may quote the config.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use driftnet_release::{BoatId, Hash};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{Reading, RealDisk, check_format, disk::write_in_place, second::ensure_own};

/// A power cut leaves a write of so many bytes whole, or undone.
const SECTOR: usize = 512;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The second place may be replaced at any time, and is looked at this often.
const REFILL_INTERVAL: Duration = Duration::from_secs(60);

/// The highest serial number that this process has read or written.
static SERIAL: AtomicU64 = AtomicU64::new(0);
static CHARTER: OnceLock<Bytes> = OnceLock::new();
static BOAT: OnceLock<u16> = OnceLock::new();

/// Names the fleet whose memos this process keeps. Only the first call counts.
pub fn keep_memos_of(charter: Bytes) {
    CHARTER.get_or_init(|| charter);
}

/// Gives the number of the boat whose memos this process keeps. Only the first call counts.
pub fn sign_memos_as(boat: u16) {
    BOAT.get_or_init(|| boat);
}

/// The boat that a sound memo names.
pub(crate) fn writer_of(bytes: &[u8]) -> Option<BoatId> {
    let writer = serde_json::from_slice::<Value>(bytes).ok()?.get("station")?.as_u64()?;
    Memo::<Value>::decode(bytes).and(writer.try_into().ok()).map(BoatId)
}

fn is_another_boats(bytes: &[u8]) -> bool {
    writer_of(bytes).zip(BOAT.get()).is_some_and(|(writer, own)| writer.0 != *own)
}

fn ensure_own_place(place: &Path) -> io::Result<()> {
    CHARTER.get().map_or(Ok(()), |charter| ensure_own(&RealDisk::new(place), charter).map(drop))
}

#[derive(Clone, Debug, PartialEq)]
pub struct Memo<T> {
    pub serial: u64,
    pub value: T,
}

impl<T: DeserializeOwned + Send + 'static> Memo<T> {
    /// The copy in one place. This may hang.
    pub fn read(place: &Path, name: &str) -> Reading<Self> {
        match Reading::of(|| fs::read(place.join(name))) {
            Reading::Found(_) if ensure_own_place(place).is_err() => Reading::Absent,
            Reading::Found(bytes) if is_another_boats(&bytes) => Reading::Absent,
            reading => reading.parse(|bytes| Self::decode(&bytes)),
        }
    }

    /// The copy in each of the data folder and the second place, as far as they answer within `timeout`.
    pub fn read_each(places: [&Path; 2], name: &str, timeout: Duration) -> [Reading<Self>; 2] {
        let deadline = Instant::now() + timeout;
        let begin = |place: &Path| {
            let ((done, answer), place, name) = (mpsc::channel(), place.to_owned(), name.to_owned());
            // With no thread to be had, there is no answer.
            let _ = thread::Builder::new().spawn(move || _ = done.send(Self::read(&place, &name)));
            answer
        };
        places.map(begin).map(|answer| {
            let left = deadline.saturating_duration_since(Instant::now());
            answer.recv_timeout(left).unwrap_or_else(|_| Reading::unanswered())
        })
    }

    /// The later of the sound copies.
    pub fn read_latest(places: [&Path; 2], name: &str, timeout: Duration) -> Reading<T> {
        let [data, second] = Self::read_each(places, name, timeout);
        data.or_copy(second, |memo| memo.serial).parse(|memo| Some(memo.value))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut object: Map<String, Value> = serde_json::from_slice(bytes).ok()?;
        let serial = match (object.remove("sum"), object.get("serial")) {
            (None, None) => 0,
            (sum, serial) => serial?.as_u64().filter(|_| sum == Some(sum_of(&object)))?,
        };
        object.retain(|key, _| key != "serial" && key != "station");
        SERIAL.fetch_max(serial, Ordering::Relaxed);
        Some(Self { serial, value: serde_json::from_value(object.into()).ok()? })
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    let Ok(Value::Object(mut object)) = serde_json::to_value(value) else {
        panic!("a memo is a JSON object")
    };
    object.insert("serial".into(), SERIAL.fetch_add(1, Ordering::Relaxed).saturating_add(1).into());
    object.extend(BOAT.get().map(|&boat| ("station".into(), boat.into())));
    object.insert("sum".into(), sum_of(&object));
    serde_json::to_vec_pretty(&object).expect("plain data")
}

fn sum_of(object: &Map<String, Value>) -> Value {
    let sorted = serde_json::to_vec(&BTreeMap::from_iter(object)).expect("plain data");
    format!("{:016x}", Hash::of(&sorted).short()).into()
}

/// Writes memos to both places, in the order that they were given.
#[derive(Clone)]
pub struct MemoWriter([Sender<Order>; 2]);

/// Where each place's answer to the first try at a save will come. `Ok` means synced.
pub struct Saving {
    pub data: Receiver<io::Result<()>>,
    pub second: Receiver<io::Result<()>>,
}

struct Order {
    name: String,
    bytes: Vec<u8>,
    even_if_full: bool,
    done: Sender<io::Result<()>>,
}

impl MemoWriter {
    pub fn start([data, second]: [&Path; 2]) -> io::Result<Self> {
        let start = |place: &Path, refills| {
            let ((queue, orders), place) = (mpsc::channel(), place.to_owned());
            thread::Builder::new().name("memos".into()).spawn(move || serve(place, refills, orders))?;
            io::Result::Ok(queue)
        };
        Ok(Self([start(data, false)?, start(second, true)?]))
    }

    /// Read the memo once before its first save, so that this outranks both copies. `value` must be a struct or a map.
    pub fn save(&self, name: &str, value: &impl Serialize) -> Saving {
        self.order(name, encode(value), false)
    }

    /// As [`save`](Self::save), for a small memo whose older copy would do harm.
    pub fn save_even_if_full(&self, name: &str, value: &impl Serialize) -> Saving {
        let mut bytes = encode(value);
        assert!(bytes.len() <= SECTOR, "{name} is too large to be written over itself");
        bytes.resize(SECTOR, b' ');
        self.order(name, bytes, true)
    }

    fn order(&self, name: &str, bytes: Vec<u8>, even_if_full: bool) -> Saving {
        let [data, second] = self.0.each_ref().map(|queue| {
            let (done, answer) = mpsc::channel();
            let order = Order { name: name.into(), bytes: bytes.clone(), even_if_full, done };
            queue.send(order).expect("the thread lasts as long as its queue");
            answer
        });
        Saving { data, second }
    }
}

fn serve(place: PathBuf, refills: bool, orders: Receiver<Order>) {
    let (mut watched, mut look_at) = (BTreeMap::new(), Instant::now() + REFILL_INTERVAL);
    loop {
        match orders.recv_timeout(look_at.saturating_duration_since(Instant::now())) {
            Ok(Order { name, bytes, even_if_full, done }) => {
                let result = write(&place, &name, &bytes, even_if_full);
                watched.insert(name, ((bytes, even_if_full), result.is_ok()));
                // The caller may have stopped waiting.
                let _ = done.send(result);
            }
            Err(RecvTimeoutError::Timeout) => {
                for (name, ((bytes, even_if_full), is_saved)) in &mut watched {
                    let is_there = *is_saved && fs::read(place.join(name)).is_ok_and(|it| it == *bytes);
                    *is_saved = is_there || write(&place, name, bytes, *even_if_full).is_ok();
                }
                look_at = Instant::now() + REFILL_INTERVAL;
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
        watched.retain(|_, (_, is_saved)| refills || !*is_saved);
        if watched.values().any(|(_, is_saved)| !is_saved) {
            look_at = look_at.min(Instant::now() + RETRY_INTERVAL);
        }
    }
}

fn write(place: &Path, name: &str, bytes: &[u8], even_if_full: bool) -> io::Result<()> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    check_format(&RealDisk::new(place))?;
    ensure_own_place(place)?;
    match replace(place, name, bytes, even_if_full) {
        Err(error) if even_if_full && matches!(error.kind(), StorageFull | QuotaExceeded) => {
            overwrite(&place.join(name), bytes).map_err(|_| error)
        }
        result => result,
    }
}

fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

/// A power cut leaves either the old file or the new one. The draft's name is not one that the store clears away, since
/// the launcher saves while a daemon opens the folder.
fn replace(place: &Path, name: &str, bytes: &[u8], may_be_overwritten: bool) -> io::Result<()> {
    let path = place.join(format!("{name}.new"));
    let mut draft = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
    if may_be_overwritten {
        // Without that the file is as good, until the disk is full.
        let _ = write_in_place(&draft);
    }
    draft.write_all(bytes)?;
    draft.sync_all()?;
    fs::rename(path, place.join(name))?;
    File::open(place)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    type Counts = BTreeMap<String, u32>;

    #[test]
    fn no_flipped_bit_changes_what_a_memo_says() {
        let value = Counts::from([("left".into(), 3600)]);
        let sound = encode(&value);
        assert_eq!(Memo::<Counts>::decode(&sound).unwrap().value, value);
        for bit in 0..8 * sound.len() {
            let mut spoilt = sound.clone();
            spoilt[bit / 8] ^= 1 << (bit % 8);
            assert!(Memo::<Counts>::decode(&spoilt).is_none_or(|it| Some(it) == Memo::decode(&sound)));
        }
    }

    #[test]
    fn an_older_copy_in_either_place_is_outranked() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let places = folders.each_ref().map(|it| it.path());
        let (writer, later) = (MemoWriter::start(places).unwrap(), Counts::from([("left".into(), 1)]));
        for place in places {
            let (older, saving) = (encode(&Counts::new()), writer.save("memo", &later));
            [saving.data, saving.second].iter().for_each(|answer| answer.recv().unwrap().unwrap());
            fs::write(place.join("memo"), older).unwrap();
            let read = Memo::read_latest(places, "memo", Duration::from_secs(60));
            assert_eq!(read, Reading::Found(later.clone()));
        }
    }
}
