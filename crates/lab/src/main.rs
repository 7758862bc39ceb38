use std::{io, num::NonZero, process::ExitCode};

use clap::Parser;
use driftnet_lab::{
    attack, demo, fleets, race, rig,
    run::{self, RunArgs, ScenarioArgs},
    sim, swarm, verdicts, watch, yardstick,
};

// Frames are made on one thread and freed on another, millions a second.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs scenarios against Driftnet and checks its promises
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a scenario in virtual time, in one process
    Sim {
        #[command(flatten)]
        args: RunArgs,
        /// Threads to use. This changes the speed and never the history [default: by fleet size]
        #[arg(long, value_name = "N")]
        threads: Option<NonZero<usize>>,
        #[command(flatten, next_help_heading = "Watching the transfer")]
        watch: watch::Options,
    },
    /// Run a scenario in real time, with one `driftnet` process for each station
    Rig {
        #[command(flatten)]
        args: RunArgs,
        #[command(flatten)]
        options: rig::Options,
        /// Spread the fleet over these hosts. The first is this one, and the others run `host`
        #[arg(long, value_name = "NAME:PORT,...", value_delimiter = ',')]
        hosts: Vec<String>,
    },
    /// Run some of the boats of a `rig --hosts`. The same command starts it again after a power loss
    Host {
        #[command(flatten)]
        args: ScenarioArgs,
        #[command(flatten)]
        options: rig::HostOptions,
    },
    /// Watch a few dozen real processes take one release, and roll another back
    Demo(rig::Options),
    /// Run random scenarios in virtual time, and print any that fails
    Swarm(swarm::Options),
    /// Draw a fleet that fits the brief, and print its positions file
    Fleet(fleets::Options),
    /// Print the seconds that a central scheduler takes to bring a scenario's first release to the last boat
    Yardstick(ScenarioArgs),
    /// Race strategies, settings or builds over many fleets, radios and seeds, against the yardstick
    Race(race::Options),
    /// Search for the attack by which one captured boat slows a channel most
    Attack(attack::Options),
    /// Measure how often shore's verdict is right
    Verdicts(verdicts::Options),
    /// The detector that the rig gives its boats
    #[command(hide = true)]
    StandIn(rig::StandIn),
    /// The health command of the rig's detector
    #[command(hide = true)]
    Health(rig::Health),
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sim { args, threads, watch } => {
            sim::math::never_free_codewords();
            args.execute(|scenario| watch.run(scenario, sim::Options { threads, progress: args.progress }))
        }
        Command::Rig { args, options, hosts } => {
            args.execute(|scenario| rig::run(scenario, &options, &hosts, args.progress))
        }
        Command::Host { args, options } => {
            args.execute(|scenario| rig::host(scenario, &options).map(|()| true))
        }
        Command::Demo(options) => run::exit_code(demo::run(&options)),
        Command::Swarm(options) => run::exit_code(swarm::run(&options)),
        Command::Fleet(options) => run::exit_code(fleets::run(&options, io::stdout()).map(|()| true)),
        Command::Yardstick(args) => args.execute(|scenario| {
            println!("{:.0}", yardstick::Job::new(scenario)?.seconds()?);
            Ok(true)
        }),
        Command::Race(options) => run::exit_code(race::run(&options)),
        Command::Attack(options) => run::exit_code(attack::run(&options)),
        Command::Verdicts(options) => {
            verdicts::run(&options);
            ExitCode::SUCCESS
        }
        Command::StandIn(stand_in) => run::exit_code(stand_in.load()),
        Command::Health(health) => run::exit_code(health.print()),
    }
}
