//! What shore's state means to the operator, worked out once. `driftnet status`, its JSON, the dashboard and the
//! metrics each only lay it out.

use driftnet_node::ReleaseStatus;
use driftnet_release::Version;
use driftnet_shore::{FleetView, Rollout};
use serde::Serialize;

use super::{
    arrival::Arrival,
    boats::{self, Boat, Count},
    headline::{self, Headline},
    health::Health,
    no_model,
    offers::{self, Offer},
    recall::Recall,
    unreverted::{self, Unreverted},
    verdict::Judgement,
};

#[derive(Serialize)]
pub struct Overview<'a> {
    pub alerts: Vec<String>,
    /// Reasons not to take the rest for the whole truth.
    pub caveats: Vec<String>,
    /// Shore may lack later orders, so the rest is only what it last knew.
    pub may_be_old: bool,
    /// One sentence for each of several shores, and one for any gateways.
    pub shores: Vec<String>,
    /// A line for each radio, if any boat has several.
    pub radios: Vec<String>,
    /// Sentences on shore's order about the air, its holds and pauses, the logs that it awaits, and what waits for a safe moment or approval.
    pub instructions: Vec<String>,
    /// The newest rollback, until the fleet is sent on to a newer version.
    pub recall: Option<Recall>,
    /// The boats that may still run a rolled-back version. Each is listed once, and those of `recall` come first.
    pub unreverted: Vec<Unreverted>,
    pub headline: Headline<'a>,
    /// How the rollout that is under way goes on, or that the last one is complete.
    pub progress: Option<String>,
    /// The verdict on the newest staged version.
    pub verdict: Option<String>,
    #[serde(skip)]
    pub judgement: Option<Judgement<'a>>,
    pub offers: Vec<Offer>,
    pub arrival: Option<Arrival>,
    pub health: Health,
    pub totals: Vec<Count>,
    pub legend: Vec<Count>,
    #[serde(skip)]
    pub boats: Vec<Boat<'a>>,
}

/// A colour of the dashboard. For a boat, the worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Trouble,
    Warning,
    Silent,
    Older,
    Fetching,
    Holding,
    Newest,
    Unheard,
}

/// What each part of the overview is worked out from.
pub struct Facts<'a> {
    pub fleet: &'a FleetView,
    /// The releases, newest first.
    pub releases: &'a [ReleaseStatus],
    /// The verdict on the version on trial.
    pub judgement: Option<Judgement<'a>>,
    pub recall: Option<Recall>,
}

impl<'a> Facts<'a> {
    pub fn live(&self) -> impl Iterator<Item = &'a ReleaseStatus> + use<'a> {
        self.releases.iter().filter(|release| !release.rolled_back)
    }

    pub fn live_release(&self, version: Version) -> Option<&'a ReleaseStatus> {
        self.live().find(|release| release.version == version)
    }

    pub fn is_no_model(&self, version: Option<Version>) -> bool {
        no_model::is_meant_by(self.releases, version)
    }

    pub fn newest(&self) -> Version {
        self.live().next().map_or(Version::FACTORY, |release| release.version)
    }

    /// A rollback ends a rollout as soon as it is signed, and the log may say so much later.
    pub fn rollout(&self) -> Option<&'a Rollout> {
        self.fleet.rollout.as_ref().filter(|it| self.live_release(it.version).is_some())
    }

    pub fn judgement_of(&self, version: Version) -> Option<&Judgement<'a>> {
        self.fleet.trial_of(version).and(self.judgement.as_ref())
    }
}

impl<'a> Overview<'a> {
    pub fn new(fleet: &'a FleetView, releases: &'a [ReleaseStatus]) -> Self {
        let judgement = fleet.trial.as_ref().and_then(|trial| trial.finding.as_ref()).map(Judgement::of);
        let facts = Facts { fleet, releases, judgement, recall: Recall::latest(fleet, releases) };
        let (subject, unreverted) = (headline::subject(&facts), unreverted::all(fleet, releases));
        let boats = boats::rows(&facts, subject.version, &unreverted);
        let verdict = (fleet.trial.as_ref().zip(facts.judgement.as_ref()))
            .map(|(trial, it)| format!("Version {} at {}%: {}.", trial.version, trial.percent, it.summary));
        Self {
            alerts: fleet.alerts.iter().map(|it| Recall::beside(facts.recall.as_ref(), it)).collect(),
            caveats: caveats(fleet),
            may_be_old: fleet.may_be_old.is_some(),
            shores: super::shores::lines(fleet),
            radios: super::radios::lines_of_fleet(fleet),
            instructions: [
                super::instructions::lines(fleet),
                super::pause::lines(fleet),
                super::moment::lines(fleet),
                super::approval::lines(fleet),
            ]
            .concat(),
            headline: Headline::new(&facts, subject),
            progress: headline::progress(&facts),
            verdict,
            offers: offers::all(&facts, subject),
            arrival: Arrival::new(&facts, &boats),
            health: Health::new(&facts, &boats),
            totals: boats::totals(&boats, subject.version),
            legend: boats::legend(&boats, subject.version),
            unreverted,
            boats,
            recall: facts.recall,
            judgement: facts.judgement,
        }
    }
}

fn caveats(fleet: &FleetView) -> Vec<String> {
    let unmet = || {
        (!fleet.recovered)
            .then(|| "Until boats have confirmed that it is up to date, shore signs only rollbacks.".into())
    };
    let old =
        fleet.may_be_old.as_ref().map(|why| format!("This may be old, because {why}; {}.", why.remedy()));
    old.or_else(unmet).into_iter().collect()
}
