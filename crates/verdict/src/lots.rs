//! Adds the tosses up: the odds against a release, and the odds in its favour.

use std::ops::Range;

use driftnet_base::BitSet;

use crate::{
    Boat, Change, Evidence, Fault, Reason, Rule, Runs,
    case::Scene,
    constants::{
        ACCUSING, DECISIVE_POWER, DOUBT_POWER, FEWEST_ACCUSING, GREATEST_WEIGHT, HUNCH_POWER, LAGGING_S,
        MISSING_IN_A_STORM, MISSING_TOSS, ODDS_TO_PASS,
    },
    fresh_lot::Support,
    group::{Group, Reading},
    healthy::is_nearly_all,
    odds::{bar, discounted, lone_factor, median, trimmed_sum, worst_run},
    probe::{Probe, Subject},
};

/// Every toss of a release that can be evidence.
pub struct Tosses<'a> {
    scene: &'a Scene<'a>,
    groups: Vec<Group<'a>>,
    /// For each draw: the index of its stage, and the indexes of its watched groups. Holdbacks are not among these.
    panels: Vec<(usize, Vec<usize>)>,
    /// The sets of groups that are added up, each in the order of the tour. They are fixed before any report is read.
    lines: Vec<Vec<usize>>,
}

/// The worst that the tosses say of a release.
#[derive(Default)]
pub struct Charge<'a> {
    pub recall: Option<Evidence>,
    /// With the boats among which the doubt lies.
    pub doubt: Option<(Evidence, BitSet)>,
    /// Whether only a fresh lot stands between the doubt and a recall.
    pub needs_a_lot: bool,
    /// The boats whose fresh reports might make a recall.
    pub suspects: Vec<&'a Boat<'a>>,
}

/// The worst run of one line, on one probe.
struct Run<'a> {
    probe: Probe<'a>,
    groups: &'a [usize],
    accusing: usize,
    log_odds: f64,
    /// The log odds as a share of those that a recall takes: with the most damning tosses, and without.
    share: f64,
    trimmed_share: f64,
}

impl<'a> Tosses<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        let mut tosses = Self { scene, groups: Vec::new(), panels: Vec::new(), lines: Vec::new() };
        let is_staged = |group: &Group| scene.staging(group.drawn().id).is_some();
        for (index, stage) in scene.stages.iter().enumerate() {
            for draw in &stage.plan.lots.draws {
                let first = tosses.groups.len();
                let mut watched = Vec::new();
                for (number, toss) in draw.tosses.iter().enumerate() {
                    // A toss of the holdback ends when its boat is let go.
                    let group = Group::new(scene, stage, toss).filter(|it| !(it.is_held && is_staged(it)));
                    if group.as_ref().is_some_and(|it| !it.is_held && draw.is_watched(number)) {
                        watched.push(tosses.groups.len());
                    }
                    tosses.groups.extend(group);
                }
                tosses.lines.extend([(first..tosses.groups.len()).collect(), watched.clone()]);
                tosses.panels.extend((!watched.is_empty()).then_some((index, watched)));
            }
        }
        let mut watched: Vec<_> = tosses.panels.iter().flat_map(|(_, panel)| panel.clone()).collect();
        let mut all: Vec<_> =
            (0..tosses.groups.len()).filter(|&index| !tosses.groups[index].is_held).collect();
        for line in [&mut watched, &mut all] {
            line.sort_by_key(|&index| tosses.groups[index].place);
        }
        tosses.lines.extend([watched, all]);
        tosses.lines.retain(|line| !line.is_empty());
        tosses.lines.sort();
        tosses.lines.dedup();
        tosses
    }

    /// Whether a release that sickened every boat would be recalled with room to spare.
    pub fn can_decide(&self) -> bool {
        self.lines.iter().any(|line| {
            let sizes = line.iter().map(|&index| self.groups[index].contrast());
            let best: Vec<_> =
                sizes.map(|size| discounted(lone_factor(GREATEST_WEIGHT, size), size)).collect();
            trimmed_sum(&best, line.len()) >= DECISIVE_POWER * self.bar(line)
        })
    }

    pub fn charge(&self, support: impl Fn(&Evidence) -> Support) -> Charge<'a> {
        let mut runs = Vec::new();
        let mut hunches = Vec::new();
        for probe in Probe::all(self.scene.plan) {
            let (logs, guesses): (Vec<_>, Vec<_>) =
                self.groups.iter().map(|group| weigh(group, probe)).unzip();
            let logs = self.without_laggards(probe, logs);
            runs.extend(self.lines.iter().filter_map(|line| self.worst_run(probe, line, &logs)));
            hunches.extend(self.lines.iter().filter_map(|line| self.worst_run(probe, line, &guesses)));
        }
        let proofs = runs.iter().filter(|run| run.accusing >= FEWEST_ACCUSING && run.trimmed_share >= 1.0);
        let proofs: Vec<_> = proofs.map(|run| (run, support(&self.evidence(run)))).collect();
        let standing = proofs.iter().filter(|(_, support)| *support == Support::Stands).map(|&(run, _)| run);
        let by_share = |a: &&Run, b: &&Run| a.share.total_cmp(&b.share);
        // Two boats may be captured. They earn one extra draw for a stage that could not pass without them, and no more.
        let staged = self.scene.stages.last().and_then(|it| it.boats).map_or(usize::MAX, BitSet::len);
        let two_matter = !self.scene.plan.lots.is_extra && !is_nearly_all(staged.saturating_sub(2), staged);
        let doubts = |run: &&Run| {
            run.share >= DOUBT_POWER
                && (run.accusing >= FEWEST_ACCUSING || two_matter)
                && support(&self.evidence(run)) != Support::Refuted
        };
        let doubt = runs.iter().filter(doubts).max_by(by_share);
        hunches.retain(|run| run.share >= HUNCH_POWER);
        // Asking is worth most where the odds are highest for each boat that must answer.
        let worth = |run: &Run| run.share.min(2.0) / self.needed(run).count() as f64;
        hunches.sort_by_cached_key(|run| (-1e6 * worth(run)) as i64);
        Charge {
            // Of runs with the same odds, the short window's shows a recent fall undiluted.
            recall: standing.rev().max_by(by_share).map(|run| self.evidence(run)),
            doubt: doubt.map(|run| (self.evidence(run), self.boats_about(run.groups))),
            needs_a_lot: proofs.iter().any(|(_, support)| *support == Support::NeedsALot),
            suspects: hunches.iter().flat_map(|run| self.needed(run)).collect(),
        }
    }

    /// In a storm, counts a toss as missing unless all its boats have reported on the time in which the others accuse.
    /// A relay could otherwise hold back the news of the storm from the tosses that would clear the release.
    fn without_laggards(&self, probe: Probe, mut logs: Vec<f64>) -> Vec<f64> {
        let accusing =
            || self.groups.iter().zip(&logs).filter(|&(_, &log)| log > ACCUSING).map(|(group, _)| group);
        let weather = |group: &Group| match group.read(probe) {
            Reading::Compared(comparison) => {
                probe.subject.gain(comparison.sides()[usize::from(!group.is_held)]).abs()
            }
            Reading::Missing | Reading::Blank => 0.0,
        };
        if median(accusing().map(weather)) < 1.0 {
            return logs;
        }
        let since = median(accusing().map(|group| group.end as f64)) - f64::from(LAGGING_S);
        for (group, log) in self.groups.iter().zip(&mut logs) {
            let is_behind = (group.end as f64) < since || group.missing() > 0;
            if is_behind && *log <= ACCUSING {
                *log = log.min(MISSING_IN_A_STORM);
            }
        }
        logs
    }

    /// `None` unless two tosses accuse, so that one boat cannot even raise a doubt.
    fn worst_run<'b>(&self, probe: Probe<'b>, line: &'b [usize], logs: &[f64]) -> Option<Run<'b>> {
        let logs: Vec<_> = line.iter().map(|&index| logs[index]).collect();
        let run = worst_run(&logs);
        let (groups, logs) = (&line[run.clone()], &logs[run]);
        let accusing = logs.iter().filter(|&&log| log > ACCUSING).count();
        (accusing >= 2).then(|| {
            let bar = self.bar(groups);
            let log_odds = trimmed_sum(logs, line.len());
            Run {
                probe,
                groups,
                accusing,
                log_odds,
                share: logs.iter().sum::<f64>() / bar,
                trimmed_share: log_odds / bar,
            }
        })
    }

    /// The bar rises with the age that three quarters of the groups have. A few boats that come late make no old toss new.
    fn bar(&self, groups: &[usize]) -> f64 {
        let mut ages_s: Vec<_> = groups.iter().map(|&index| self.groups[index].age_s).collect();
        ages_s.sort_unstable();
        bar(self.scene.case.boats.len(), ages_s.get(ages_s.len() / 4).copied().unwrap_or(0))
    }

    fn needed(&self, run: &Run) -> impl Iterator<Item = &'a Boat<'a>> {
        run.groups.iter().flat_map(|&index| self.groups[index].needed(run.probe))
    }

    /// The boats of every group that lies on the same part of the tour as these.
    fn boats_about(&self, groups: &[usize]) -> BitSet {
        let places = || groups.iter().map(|&index| self.groups[index].place);
        let part = places().min().unwrap_or(0)..=places().max().unwrap_or(0);
        let groups = self.groups.iter().filter(|group| part.contains(&group.place));
        groups.flat_map(Group::boats).map(|boat| boat.id.0).collect()
    }

    fn evidence(&self, run: &Run) -> Evidence {
        let subject = run.probe.subject;
        let mut out_of = 0;
        let mut boats = Vec::new();
        let mut sides = [Vec::new(), Vec::new()];
        for group in run.groups.iter().map(|&index| &self.groups[index]) {
            let Reading::Compared(comparison) = group.read(run.probe) else { continue };
            out_of += 1;
            if group.against(subject, &comparison) > ACCUSING {
                boats.push(group.drawn().id);
                sides.iter_mut().zip(comparison.sides()).for_each(|(side, change)| side.push(change));
            }
        }
        let [drawn, controls] = sides.map(|side| Change::median(&side));
        let odds = run.log_odds.exp().min(f32::MAX.into());
        let (rule, staged, others) = if self.groups[run.groups[0]].is_held {
            (Rule::HeldBack { odds }, controls, drawn)
        } else {
            (Rule::Lots { odds }, drawn, controls)
        };
        Evidence {
            rule,
            metric: subject.name(),
            fault: subject.fault(),
            boats,
            fell_otherwise: 0,
            out_of,
            staged,
            others: Some(others),
        }
    }

    /// The watched groups of the newest planned stage, and of the extra ones since, draw by draw.
    fn newest_panels(&self) -> Vec<&[usize]> {
        let newest = self.panels.iter().filter(|(stage, _)| *stage >= self.scene.planned);
        newest.map(|(_, panel)| &panel[..]).collect()
    }

    /// The members of those groups whose drawn boat has run the release for this long, or should have by now.
    pub fn panel_boats(&self, ran_s: u32) -> impl Iterator<Item = &'a Boat<'a>> {
        let is_ripe = move |group: &&Group| {
            let drawn = group.drawn();
            drawn.runs != Runs::This || group.age_s.saturating_add(self.scene.age_s(drawn)) >= ran_s
        };
        let groups = self.newest_panels().concat().into_iter().map(|index| &self.groups[index]);
        groups.filter(is_ripe).flat_map(Group::boats)
    }

    /// Whether the tosses clear the newest stage, or why not. `None` if it has no tosses.
    ///
    /// Any consecutive draws may do it, so a draw that is cut off or unlucky is made good by a later one.
    pub fn clear(&self) -> Option<Result<(), Reason>> {
        let panels = self.newest_panels();
        let spans = (0..panels.len()).flat_map(|first| (first + 1..=panels.len()).map(move |end| first..end));
        let clear = |span: Range<usize>| self.clear_by(&panels[span].concat());
        spans.map(clear).reduce(|first, next| if next.is_ok() { next } else { first })
    }

    fn clear_by(&self, groups: &[usize]) -> Result<(), Reason> {
        let is_most = |count: usize| 2 * count > groups.len();
        let all = || groups.iter().map(|&index| &self.groups[index]);
        let faults = Probe::long(Subject::Fault(Fault::Recent));
        let has_soaked = |group: &&Group| {
            let drawn = group.drawn();
            drawn.runs == Runs::This
                && drawn.measurements.is_some_and(|it| it.ran_s >= self.scene.plan.soak_s)
        };
        let heard: Vec<_> = all().filter(|group| group.is_heard()).collect();
        let ripe: Vec<_> = heard.iter().copied().filter(has_soaked).collect();
        if !is_most(ripe.len()) {
            let is_waiting = is_most(heard.len())
                || self.scene.case.now.since(self.scene.plan.signed_at) < self.scene.plan.soak_s;
            return Err(if is_waiting { Reason::Soaking } else { Reason::Unheard });
        }
        for metric in &self.scene.plan.metrics {
            let subject = Subject::of(metric);
            let does_without = |group: &&&Group| {
                let own = self.scene.staging(group.drawn().id).map_or(self.scene.plan, |it| it.plan);
                group.drawn().measurements.is_some_and(|it| it.does_without(metric, self.scene.plan, own))
            };
            let without = ripe.iter().filter(does_without).count();
            if without == ripe.len() {
                continue;
            }
            let favour = |group: &&Group| {
                let Reading::Compared(comparison) = group.read(Probe::long(subject)) else {
                    return None;
                };
                let (log, best) = comparison.in_favour(subject);
                let against = [faults, Probe::short(subject)].map(|probe| weigh(group, probe).0.max(0.0));
                Some((log, against.iter().sum::<f64>(), best))
            };
            let (logs, against, best): (Vec<_>, Vec<_>, Vec<_>) = ripe.iter().filter_map(favour).collect();
            let measures =
                |group: &&Group| group.drawn().measurements.is_some_and(|it| it.measures(&subject.name()));
            if !ripe.iter().any(measures) {
                return Err(Reason::Unmeasured(subject.name()));
            }
            let needed = ODDS_TO_PASS.ln().min(best.iter().sum::<f64>() / 2.0);
            // Liars may flatter a release, or slander it.
            let [favour, against] = [&logs, &against].map(|it| trimmed_sum(it, groups.len() - without));
            if !is_most(logs.len() + without) || favour - against < needed {
                return Err(Reason::Inconclusive);
            }
        }
        Ok(())
    }
}

/// The log odds that a toss gives against the release, and what it might give once its group has reported afresh.
fn weigh(group: &Group, probe: Probe) -> (f64, f64) {
    let log = match group.read(probe) {
        Reading::Missing => return (MISSING_TOSS, group.hunch(probe)),
        Reading::Compared(comparison) if group.missing() == 0 => {
            let log = group.against(probe.subject, &comparison);
            return (log, log);
        }
        Reading::Compared(comparison) => group.against(probe.subject, &comparison),
        Reading::Blank => 0.0,
    };
    // Shore asks the groups that seem to accuse first, so what older reports say for the release must count meanwhile.
    let hunch = group.hunch(probe);
    if log > ACCUSING {
        (log, log.max(hunch))
    } else {
        (if group.missing() > 0 { log.min(hunch) } else { log }, hunch)
    }
}
