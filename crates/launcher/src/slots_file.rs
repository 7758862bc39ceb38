//! The [memo](Memo) `slots.json`, in the data folder and the second place. The launcher must go on watching the daemon
//! while a disk hangs, so every wait here is bounded.
//!
//! An empty mark in the data folder shows that this launcher has saved the file there. If the file is then missing, or has
//! no serial number, the operator or an older launcher has had the last word. Without the mark, the folder itself was
//! emptied or put back, and the second place answers.

use std::{
    fs, io,
    path::PathBuf,
    sync::mpsc::{self, Receiver},
    thread,
    time::Instant,
};

use driftnet_store::{Memo, MemoWriter, Reading, sign_memos_as};

use crate::{Slots, protocol::Station, timers};

const NAME: &str = "slots.json";
const MARK: &str = "slots.saved";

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
        station.boat.into_iter().for_each(sign_memos_as);
        let data = station.data.clone();
        // A folder that does not exist has nothing, and takes no write.
        let second = station.second.clone().unwrap_or_else(|| data.join("no-second-place"));
        Ok(Self { writer: MemoWriter::start([&data, &second])?, data, second })
    }

    /// To remove the file is the operator's way to start afresh.
    pub fn read(&self) -> Reading<Slots> {
        match self.read_each() {
            [Reading::Absent, _] if self.is_removed() => Reading::Found(Slots::default()),
            [Reading::Found(Memo { serial: 0, value }), _] if self.has(MARK) == Some(true) => {
                Reading::Found(value)
            }
            [own, copy] => own.or_copy(copy, |memo| memo.serial).parse(|memo| Some(memo.value)),
        }
    }

    /// Another boat's file reads as absent too, but nobody has removed it, and the mark beside it is that boat's.
    pub fn is_removed(&self) -> bool {
        self.has(NAME) == Some(false) && self.has(MARK) == Some(true)
    }

    /// `None` if the data folder does not say.
    fn has(&self, name: &str) -> Option<bool> {
        let ((done, answer), file) = (mpsc::channel(), self.data.join(name));
        thread::spawn(move || done.send(file.try_exists().ok()));
        answer.recv_timeout(timers::SLOTS_TIMEOUT).ok()?
    }

    fn read_each(&self) -> [Reading<Memo<Slots>>; 2] {
        Memo::read_each([&self.data, &self.second], NAME, timers::SLOTS_TIMEOUT)
    }

    pub fn save(&self, slots: &Slots) -> Save {
        let (saving, mark, (done, in_data)) =
            (self.writer.save(NAME, slots), self.data.join(MARK), mpsc::channel());
        // A mark that cannot be made is tried again at the next save.
        let pass_on = move |saved: io::Result<()>| done.send(saved.inspect(|()| _ = fs::write(mark, "")));
        thread::spawn(move || saving.data.recv().map(pass_on));
        Save(vec![saving.second, in_data])
    }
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
    use std::path::Path;

    use super::*;
    use crate::{Kind, Slot};

    fn keeping(name: &str) -> Slots {
        Slots { kept: vec![Slot { kind: Kind::Config, name: name.into() }], ..Slots::default() }
    }

    /// What is read once this has happened to a data folder that kept slot 2.
    fn after(story: &str, happen: impl FnOnce(&Path)) -> Slots {
        let top = std::env::temp_dir().join(format!("driftnet-slots-{}-{story}", std::process::id()));
        let [data, second] = ["data", "second"].map(|name| top.join(name));
        [&data.join("versions/2"), &second].into_iter().for_each(|place| fs::create_dir_all(place).unwrap());
        let file =
            SlotsFile::of(&Station { data, second: Some(second), boat: None, user: 0, format: 2 }).unwrap();
        file.save(&keeping("2")).0.iter().for_each(|answer| answer.recv().unwrap().unwrap());
        happen(&file.data);
        let read = file.read();
        fs::remove_dir_all(top).unwrap();
        read.known().unwrap().unwrap()
    }

    fn empty_and_refill(data: &Path) {
        fs::remove_dir_all(data).unwrap();
        fs::create_dir_all(data.join("versions/2")).unwrap();
    }

    /// The launcher of 0.2.0 writes no serial, and only to the data folder.
    fn save_as_an_older_launcher(data: &Path, name: &str) {
        fs::write(data.join(NAME), serde_json::to_vec(&keeping(name)).unwrap()).unwrap();
    }

    #[test]
    fn what_an_older_launcher_saved_last_outranks_the_second_copy() {
        assert_eq!(after("older", |data| save_as_an_older_launcher(data, "3")), keeping("3"));
    }

    #[test]
    fn but_not_in_a_data_folder_that_is_put_back() {
        let put_back = |data: &Path| {
            empty_and_refill(data);
            save_as_an_older_launcher(data, "1");
        };
        assert_eq!(after("put-back", put_back), keeping("2"));
    }

    #[test]
    fn to_remove_the_file_starts_afresh_and_to_empty_the_folder_does_not() {
        assert_eq!(after("removed", |data| fs::remove_file(data.join(NAME)).unwrap()), Slots::default());
        assert_eq!(after("emptied", empty_and_refill), keeping("2"));
    }
}
