//! Uses a PKCS#11 key through a child process, `driftnet pkcs11`, so that a module which hangs or crashes costs one signature.
//!
//! The PIN reaches the child on its standard input, and is never an argument or part of an error.

use std::{
    env, fs,
    io::{self, IsTerminal},
    os::unix::process::CommandExt,
    path::Path,
    process::Command,
    sync::{
        Condvar, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use driftnet_signer::pkcs11::{PinError, Token, Uri};
use serde::{Deserialize, Serialize};

use super::process;
use crate::timed;

const PIN_VARIABLE: &str = "DRIFTNET_PIN";
/// A request that has had the token for this long may hang, so the next goes ahead beside it.
const LONGEST_TURN: Duration = Duration::from_secs(3);

static MAY_ASK: AtomicBool = AtomicBool::new(true);

/// Shore calls this, since reading a terminal from the background would stop it. So does `doctor`, which must fail
/// where shore would.
pub fn never_ask_for_pins() {
    MAY_ASK.store(false, Ordering::Relaxed);
}

pub struct TokenKey {
    uri: Uri,
    pins: Mutex<Pins>,
    turns: Turns,
}

/// Requests take turns, since logins at the same moment make some tokens fail, and would each try a wrong PIN.
#[derive(Default)]
struct Turns {
    /// When the turn under way began.
    began: Mutex<Option<Instant>>,
    ended: Condvar,
}

impl Turns {
    fn take<T>(&self, act: impl FnOnce() -> T) -> T {
        const SOUND: &str = "nothing panics while it holds the lock";
        let mut began = self.began.lock().expect(SOUND);
        while let Some(left) = began.and_then(|at| LONGEST_TURN.checked_sub(at.elapsed())) {
            began = self.ended.wait_timeout(began, left).expect(SOUND).0;
        }
        let own = *began.insert(Instant::now());
        drop(began);
        let result = act();
        self.began.lock().expect(SOUND).take_if(|at| *at == own);
        self.ended.notify_all();
        result
    }
}

#[derive(Default)]
struct Pins {
    /// A command asks at the terminal once, however much it signs.
    typed: Option<String>,
    /// A PIN that the token has refused is never tried again, or a shore that goes on trying would lock the token.
    refused: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Operation {
    Sign([u8; 32]),
    PublicKey,
}

#[derive(Serialize, Deserialize)]
struct Request {
    uri: Uri,
    pin: Option<String>,
    operation: Operation,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Done(Vec<u8>),
    BadPin(PinError),
    Failed(String),
}

impl TokenKey {
    pub fn new(uri: Uri) -> Self {
        Self { uri, pins: Mutex::default(), turns: Turns::default() }
    }

    pub fn ask(&self, operation: Operation, folder: &Path, limit: Duration) -> Result<Vec<u8>> {
        self.turns.take(|| self.ask_in_turn(operation, folder, limit))
    }

    fn ask_in_turn(&self, operation: Operation, folder: &Path, limit: Duration) -> Result<Vec<u8>> {
        let request = Request { uri: self.uri.clone(), pin: self.pin(folder)?, operation };
        ensure!(request.pin.is_none() || request.pin != self.pins().refused, PinError::Refused);
        // The file that was started may have been replaced by an upgrade.
        let mut child = Command::new("/proc/self/exe");
        child.arg0("driftnet").arg("pkcs11").current_dir(folder);
        let printed = process::run(&mut child, &serde_json::to_vec(&request)?, limit)
            .context("the PKCS#11 module failed")?;
        match serde_json::from_slice(&printed)? {
            Answer::Done(bytes) => Ok(bytes),
            Answer::Failed(why) => Err(anyhow!(why)),
            Answer::BadPin(PinError::Missing)
                if MAY_ASK.load(Ordering::Relaxed) && io::stdin().is_terminal() =>
            {
                self.ask_for_pin()?;
                self.ask_in_turn(operation, folder, limit)
            }
            Answer::BadPin(error) => {
                self.pins().refused = request.pin;
                Err(error.into())
            }
        }
    }

    /// A file is read each time, so that mending it needs no restart of shore.
    fn pin(&self, folder: &Path) -> Result<Option<String>> {
        let Some(file) = self.uri.pin_file().map(|file| folder.join(file)) else {
            return Ok(env::var(PIN_VARIABLE)
                .ok()
                .filter(|pin| !pin.is_empty())
                .or(self.pins().typed.clone()));
        };
        let text = timed::briefly(|| Ok(fs::read_to_string(file)?));
        let text = text.context("cannot read the file that the URI's pin-source names")?;
        let pin = text.trim_start_matches('\u{feff}').lines().next().filter(|pin| !pin.is_empty());
        Ok(Some(pin.context("the file that the URI's pin-source names has no PIN on its first line")?.into()))
    }

    fn ask_for_pin(&self) -> Result<()> {
        self.pins().typed = Some(rpassword::prompt_password("The token's PIN: ").context(PinError::Missing)?);
        Ok(())
    }

    fn pins(&self) -> MutexGuard<'_, Pins> {
        self.pins.lock().expect("nothing panics while it holds the lock")
    }
}

/// The child's side.
pub fn serve() -> Result<()> {
    let Request { uri, pin, operation } =
        serde_json::from_reader(io::stdin()).ok().context("only driftnet itself calls this")?;
    // Whatever the module prints must not mix with the answer.
    let parent = fs::File::from(rustix::io::dup(io::stdout())?);
    rustix::stdio::dup2_stdout(io::stderr())?;
    let result = Token::open(&uri, pin.as_deref()).and_then(|token| match operation {
        Operation::Sign(message) => token.sign(&message).map(Vec::from),
        Operation::PublicKey => token.public_key().map(Vec::from),
    });
    let failure = |error: anyhow::Error| {
        error.downcast_ref().map_or_else(|| Answer::Failed(format!("{error:#}")), |&it| Answer::BadPin(it))
    };
    Ok(serde_json::to_writer(parent, &result.map_or_else(failure, Answer::Done))?)
}
