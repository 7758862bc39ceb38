//! How often the verdict is right, over thousands of rollouts.
//!
//! Every boat's logbook, and shore's draw and judge, are the shipped code. The radio is not simulated: a boat switches,
//! and a report or a list arrives, after a random delay like those that `sim` shows, and some reports are lost.

mod boat;
mod detector;
mod hindrances;
mod ledger;
mod named;
mod outcome;
mod past;
mod random;
mod rollout;
mod shore;
mod story;
mod trace;
mod window;
mod world;

use std::collections::BTreeSet;

use rand::RngExt;
use rayon::prelude::*;

pub use self::{
    outcome::{Outcome, Row},
    window::Times,
};
use self::{
    story::{Release, Story},
    trace::Trace,
    world::World,
};
use crate::seed::{Dice, dice};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Play random stories, good and sick, and not the named ones
    #[arg(long)]
    pub random: bool,
    /// Play random stories of three to six releases in a row
    #[arg(long, conflicts_with_all = ["random", "only"])]
    pub past: bool,
    /// Let the boats of the random stories switch only at these times
    #[arg(long)]
    pub window: Option<Times>,
    /// Add holds and pauses to the random stories, with power cycles, absences and trials on one boat meanwhile
    #[arg(long)]
    pub hindered: bool,
    /// The sizes of fleet [default: 900 for random stories, and each named story's own]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(2..=10_000))]
    pub boats: Vec<u16>,
    /// How many stories of each kind
    #[arg(long, default_value_t = 1000)]
    pub rollouts: u64,
    /// Play only the stories with these numbers. `--explain` then prints them however they end
    #[arg(long, value_delimiter = ',', conflicts_with = "rollouts")]
    pub stories: Vec<u64>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Only the kinds with this text in their names
    #[arg(long, default_value = "")]
    pub only: String,
    /// Print the story and shore's findings of each rollout that ends wrong, or does not end
    #[arg(long)]
    pub explain: bool,
}

/// Prints a Markdown table, with a row for each kind of rollout.
pub fn run(options: &Options) {
    println!("{}", if options.past { past::HEADER } else { Row::HEADER });
    rows(options)
        .for_each(|row| println!("{}", if options.past { past::line(&row) } else { row.to_string() }));
}

/// Plays each row when it is asked for.
pub fn rows(options: &Options) -> Box<dyn Iterator<Item = Row> + '_> {
    if options.random || options.past {
        Box::new(random_rows(options))
    } else {
        Box::new(named_rows(options))
    }
}

fn named_rows(options: &Options) -> impl Iterator<Item = Row> {
    named::all().filter(|(name, ..)| name.contains(&options.only)).flat_map(move |&(name, sizes, tell)| {
        let is_wanted =
            |&&boats: &&usize| options.boats.is_empty() || options.boats.contains(&(boats as u16));
        sizes.iter().filter(is_wanted).map(move |&boats| {
            let played = play(options, name, boats, |dice| {
                let mut story = Story::calm(name, boats);
                tell(&mut story, dice);
                story
            });
            row(name, boats, played.iter())
        })
    })
}

/// For each size: a row of good releases, one of sick ones, and one for each kind of sickness.
fn random_rows(options: &Options) -> impl Iterator<Item = Row> {
    let sizes = if options.boats.is_empty() { &[900] } else { &options.boats[..] };
    sizes.iter().map(|&boats| usize::from(boats)).flat_map(|boats| {
        let names = ["Good", "Sick"].into_iter().filter(|name| name.contains(&options.only));
        let delay = |mut story: Story, dice: &mut Dice| {
            options.window.into_iter().for_each(|times| window::add(times, &mut story, dice));
            if options.hindered {
                hindrances::add(&mut story, dice);
            }
            story
        };
        let alone =
            |name| play(options, name, boats, |dice| delay(random::story(boats, name == "Sick", dice), dice));
        let played = match options.past {
            true => play(options, "Past", boats, |dice| delay(past::story(boats, dice), dice)),
            false => names.clone().flat_map(alone).collect(),
        };
        let total = |name| row(name, boats, played.iter().filter(|(it, _)| it.is_sick == (name == "Sick")));
        let kinds: BTreeSet<_> = played.iter().filter(|(it, _)| it.is_sick).map(|(it, _)| it.kind).collect();
        let of_kind =
            |kind| row(&format!("Sick: {kind}"), boats, played.iter().filter(|(it, _)| it.kind == kind));
        names.map(total).chain(kinds.into_iter().map(of_kind)).collect::<Vec<_>>()
    })
}

fn row<'a>(name: &str, boats: usize, played: impl Iterator<Item = &'a (Release, Outcome)> + Clone) -> Row {
    let is_sick = played.clone().any(|(release, _)| release.is_sick);
    Row {
        story: name.to_owned(),
        boats,
        is_sick,
        outcomes: played.map(|(_, outcome)| outcome.clone()).collect(),
    }
}

fn play(
    options: &Options,
    name: &str,
    boats: usize,
    tell: impl Fn(&mut Dice) -> Story + Sync,
) -> Vec<(Release, Outcome)> {
    let play_one = |number| {
        let dice = &mut dice(options.seed, &format!("{name} {boats}"), number);
        let world = World::new(tell(dice), dice.random());
        let mut trace = Trace::default();
        let outcomes = rollout::play(&world, |now, release, finding, has_gross_falls| {
            if options.explain {
                trace.note(now, release, finding, has_gross_falls);
            }
        });
        let played: Vec<_> = world.story.releases().copied().zip(outcomes).collect();
        let flaw = |(index, (release, outcome)): (usize, &(Release, Outcome))| {
            Some(format!("release {index} ({}) {}", release.kind, outcome.flaw(release.is_sick)?))
        };
        let flaws: Vec<_> = played.iter().enumerate().filter_map(flaw).collect();
        if options.explain && (!flaws.is_empty() || !options.stories.is_empty()) {
            eprintln!("Story {number} of {boats} boats: {}\n{:?}\n{trace}", flaws.join(", "), world.story);
        }
        played
    };
    let numbers = if options.stories.is_empty() {
        Vec::from_iter(0..options.rollouts)
    } else {
        options.stories.clone()
    };
    numbers.into_par_iter().with_max_len(1).flat_map_iter(play_one).collect()
}
