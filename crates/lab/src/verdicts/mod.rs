//! How often the verdict is right, over thousands of rollouts.
//!
//! Every boat's logbook, and shore's draw and judge, are the shipped code. The radio is not simulated: a boat switches,
//! and a report or a list arrives, after a random delay like those that `sim` shows, and some reports are lost.

mod boat;
mod detector;
mod named;
mod outcome;
mod random;
mod rollout;
mod story;
mod world;

use rand::RngExt;
use rayon::prelude::*;

pub use self::outcome::{Outcome, Row};
use self::{story::Story, world::World};
use crate::seed::{Dice, dice};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Play random stories, good and sick, and not the named ones
    #[arg(long)]
    pub random: bool,
    /// The sizes of fleet [default: 900 for random stories, and each named story's own]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(2..=10_000))]
    pub boats: Vec<u16>,
    /// Of each kind
    #[arg(long, default_value_t = 1000)]
    pub rollouts: u64,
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
    println!("{}", Row::HEADER);
    rows(options).for_each(|row| println!("{row}"));
}

/// Plays each row when it is asked for.
pub fn rows(options: &Options) -> Box<dyn Iterator<Item = Row> + '_> {
    if options.random { Box::new(random_rows(options)) } else { Box::new(named_rows(options)) }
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
    let both = sizes.iter().flat_map(|&boats| [("Good", usize::from(boats)), ("Sick", usize::from(boats))]);
    both.filter(|(name, _)| name.contains(&options.only)).flat_map(|(name, boats)| {
        let played = play(options, name, boats, |dice| random::story(boats, name == "Sick", dice));
        let mut kinds: Vec<_> =
            played.iter().filter(|(it, _)| it.release.is_sick).map(|(it, _)| it.kind).collect();
        kinds.sort_unstable();
        kinds.dedup();
        let of_kind =
            |kind| row(&format!("{name}: {kind}"), boats, played.iter().filter(|(it, _)| it.kind == kind));
        std::iter::once(row(name, boats, played.iter()))
            .chain(kinds.into_iter().map(of_kind))
            .collect::<Vec<_>>()
    })
}

fn row<'a>(name: &str, boats: usize, played: impl Iterator<Item = &'a (Story, Outcome)> + Clone) -> Row {
    let is_sick = played.clone().any(|(story, _)| story.release.is_sick);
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
) -> Vec<(Story, Outcome)> {
    let play_one = |number| {
        let dice = &mut dice(options.seed, &format!("{name} {boats}"), number);
        let world = World::new(tell(dice), dice.random());
        let outcome = rollout::play(&world, |_, _| {});
        if options.explain && (outcome.is_wrong(world.story.release.is_sick) || outcome.is_unfinished()) {
            eprintln!("{}", explanation(&world, number));
        }
        (world.story, outcome)
    };
    (0..options.rollouts).into_par_iter().map(play_one).collect()
}

/// The story, and a line for each change in what shore finds.
fn explanation(world: &World, number: u64) -> String {
    use driftnet_verdict::{Reason, Verdict};

    let mut lines = vec![format!("Rollout {number}: {:?}", world.story)];
    let mut last = None;
    rollout::play(world, |now, finding| {
        let (gist, detail) = match &finding.verdict {
            Verdict::Recall(evidence) => ("recall".to_owned(), format!(": {evidence}")),
            Verdict::Wait(Reason::Doubt(evidence)) => ("doubt".to_owned(), format!(": {evidence}")),
            Verdict::Wait(reason) => (format!("wait: {reason}"), String::new()),
            Verdict::TossAgain(widening) => {
                (format!("toss again, to {} boats", widening.size), String::new())
            }
            Verdict::Promote => ("promote".to_owned(), String::new()),
        };
        if last.replace(gist.clone()).as_ref() != Some(&gist) {
            lines.push(format!("{now:>6} s  {} fallen; {gist}{detail}", finding.tally.fallen.len()));
        }
    });
    lines.join("\n")
}
