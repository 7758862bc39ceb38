//! The daemon's end of its socket to the launcher.

use std::{
    env,
    io::{self, BufRead, BufReader, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    process,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use driftnet_host::{config::Config, overlay::Overlay, slots, timed};
use driftnet_launcher::{
    Kind,
    protocol::{BRIEFING, Briefing, ToLauncher},
};
use driftnet_node::Hook;
use driftnet_store::FORMAT;

use crate::{
    shell::why_unrunnable,
    station::{
        inbox::{Input, Post},
        spawn_thread,
    },
};

#[derive(Clone)]
pub struct Launcher {
    pub briefing: Briefing,
    /// Whether the config's slot says anything of the detectors.
    pub has_released_commands: bool,
    socket: Arc<UnixStream>,
}

impl Launcher {
    /// `None` unless the launcher started this daemon.
    pub fn find() -> Result<Option<Self>> {
        let Ok(briefing) = env::var(BRIEFING) else { return Ok(None) };
        let briefing = serde_json::from_str(&briefing).with_context(|| format!("cannot read ${BRIEFING}"))?;
        Ok(Some(Self {
            briefing,
            has_released_commands: false,
            socket: Arc::new(io::stdin().as_fd().try_clone_to_owned()?.into()),
        }))
    }

    /// Returns the config to run on. Call it before anything is written.
    pub fn prepare(&mut self, own: Config) -> Result<Config> {
        ensure!(
            self.briefing.format.is_none_or(|readable| FORMAT <= readable),
            "this program writes format {FORMAT}, which the package cannot read"
        );
        self.take_up_skipped_config(&own);
        let Some(file) = &self.briefing.overlay else { return Ok(own) };
        let overlay = Overlay::read(file).or_else(|_| Overlay::read(file))?;
        self.has_released_commands = overlay.has_commands();
        let config = overlay.apply(own)?;
        if self.briefing.launch.trial.as_ref().is_some_and(|trial| trial.slot.kind == Kind::Config) {
            check_commands(&config)?;
        }
        Ok(config)
    }

    /// The packaged program may refuse a kept config after one failed read, or for a label that the boat has lost. So a
    /// program that came by radio verifies it again.
    fn take_up_skipped_config(&mut self, own: &Config) {
        let Briefing { launch, slots, overlay, .. } = &mut self.briefing;
        let is_meant = launch.look_back.is_some()
            || launch.trial.as_ref().is_some_and(|it| it.slot.kind == Kind::Config);
        if let Some(kept) = slots.kept.iter().find(|slot| slot.kind == Kind::Config)
            && launch.slots.iter().any(|slot| slot.kind == Kind::Program)
            && !(is_meant || launch.slots.contains(kept))
            && let (own, name) = (own.clone(), kept.name.clone())
            && let Ok(file) = timed::briefly(move || slots::verify(&own, &name))
        {
            launch.slots.retain(|slot| slot.kind != Kind::Config);
            launch.slots.push(kept.clone());
            *overlay = Some(file);
        }
    }

    /// Posts what the launcher says. The daemon dies with its launcher, so that the next launcher finds the boat free.
    pub fn listen(&self, post: Post) -> io::Result<()> {
        let socket = self.socket.clone();
        let listen = move || {
            let lines = BufReader::new(&*socket).lines().map_while(Result::ok);
            let messages = lines.filter_map(|line| serde_json::from_str(&line).ok());
            messages.for_each(|message| post.send(Input::Launcher(message)));
            process::exit(1)
        };
        spawn_thread("launcher", listen)
    }

    /// This fails only if the launcher is gone, and the daemon is then about to end.
    pub fn tell(&self, message: ToLauncher) {
        let line = serde_json::to_string(&message).expect("plain data") + "\n";
        let _ = (&*self.socket).write_all(line.as_bytes());
    }
}

/// A trial does not run every command, and a slip in `stop` would otherwise show only when it is needed.
fn check_commands(config: &Config) -> Result<()> {
    for detector in config.tracks.values() {
        for (hook, name) in [
            (Hook::Check, "check"),
            (Hook::MaySwitch, "may_switch"),
            (Hook::ActivateFolder, "activate_folder"),
            (Hook::Stop, "stop"),
        ] {
            if let Some(why) =
                detector.command(hook).and_then(|(line, _)| why_unrunnable(line, &config.folder))
            {
                bail!("`{name}`: {why}");
            }
        }
    }
    Ok(())
}
