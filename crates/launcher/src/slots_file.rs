//! The [memo](Memo) `slots.json`, in the data folder and the second place. The launcher must go on watching the daemon
//! while a disk hangs, so every wait here is bounded.

use std::{
    io,
    path::{Path, PathBuf},
    sync::mpsc::Receiver,
    thread,
    time::Instant,
};

use driftnet_store::{Memo, MemoWriter, Reading, VERSIONS};

use crate::{Slots, protocol::Station, timers};

const NAME: &str = "slots.json";

#[derive(Clone)]
pub struct SlotsFile {
    data: PathBuf,
    second: PathBuf,
    writer: MemoWriter,
}

/// A save, which has succeeded once either place has synced it.
pub struct Save(Vec<Receiver<io::Result<()>>>);

impl SlotsFile {
    pub fn of(station: &Station) -> io::Result<Self> {
        let data = station.data.clone();
        // A folder that does not exist has nothing, and takes no write.
        let second = station.second.clone().unwrap_or_else(|| data.join("no-second-place"));
        Ok(Self { writer: MemoWriter::start([&data, &second])?, data, second })
    }

    /// To remove the file from a data folder that still has a kept release is the operator's way to start afresh.
    pub fn read(&self) -> Reading<Slots> {
        match self.read_each() {
            [Reading::Absent, Reading::Found(copy)] if has_any(&self.data, &copy.value) => {
                Reading::Found(Slots::default())
            }
            [own, copy] => own.or_copy(copy, |memo| memo.serial).parse(|memo| Some(memo.value)),
        }
    }

    pub fn is_removed(&self) -> bool {
        self.read_each()[0] == Reading::Absent
    }

    fn read_each(&self) -> [Reading<Memo<Slots>>; 2] {
        Memo::read_each([&self.data, &self.second], NAME, timers::SLOTS_TIMEOUT)
    }

    pub fn save(&self, slots: &Slots) -> Save {
        let saving = self.writer.save(NAME, slots);
        Save(vec![saving.second, saving.data])
    }
}

fn has_any(data: &Path, slots: &Slots) -> bool {
    slots.kept.iter().any(|slot| data.join(VERSIONS).join(&slot.name).exists())
}

impl Save {
    /// Gives the result once, when there is one.
    pub fn poll(&mut self) -> Option<io::Result<()>> {
        loop {
            let (at, result) =
                self.0.iter().enumerate().find_map(|(at, it)| Some((at, it.try_recv().ok()?)))?;
            self.0.remove(at);
            if result.is_ok() || self.0.is_empty() {
                self.0.clear();
                return Some(result);
            }
        }
    }

    pub fn wait(mut self) {
        let began = Instant::now();
        while self.poll().is_none() && began.elapsed() < timers::SLOTS_TIMEOUT {
            thread::sleep(timers::EXIT_POLL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{Kind, Slot};

    #[test]
    #[should_panic(expected = "the stale copy won")]
    fn what_an_older_launcher_saved_last_outranks_the_second_copy() {
        let top = std::env::temp_dir().join(format!("driftnet-slots-{}", std::process::id()));
        let [data, second] = ["data", "second"].map(|name| top.join(name));
        [&data, &second].into_iter().for_each(|place| fs::create_dir_all(place).unwrap());
        let file = SlotsFile::of(&Station { data, second: Some(second), user: 0, format: 2 }).unwrap();
        let [earlier, later] = ["2", "3"].map(|name| Slots {
            kept: vec![Slot { kind: Kind::Config, name: name.into() }],
            ..Slots::default()
        });
        file.save(&earlier).0.iter().for_each(|answer| answer.recv().unwrap().unwrap());
        // The launcher of 0.2.0 writes no serial, and only to the data folder.
        fs::write(file.data.join(NAME), serde_json::to_vec(&later).unwrap()).unwrap();
        let read = file.read();
        fs::remove_dir_all(top).unwrap();
        assert_eq!(read, Reading::Found(later), "the stale copy won");
    }
}
