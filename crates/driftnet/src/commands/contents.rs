//! What `import --dry-run` shows: the records of a bundle that a station lacks.

use std::{collections::BTreeSet, fmt};

use driftnet_control::status::words::{self, of_track};
use driftnet_node::{Ledger, Ledgers};
use driftnet_release::{Content, Record, TrackName, Version};
use serde::Serialize;

#[derive(Serialize)]
pub struct Contents {
    news: Vec<News>,
    /// The station would refuse the stages, and take the rest.
    stages_refused: bool,
    #[serde(skip)]
    why_no_stages: Option<String>,
}

#[derive(Serialize)]
struct News {
    kind: &'static str,
    track: Option<TrackName>,
    version: Option<Version>,
    /// Of a release's model.
    #[serde(skip_serializing_if = "Option::is_none")]
    digest: Option<String>,
    text: String,
}

impl Contents {
    pub fn new(before: &Ledgers, after: &Ledgers, why_no_stages: Option<String>) -> Self {
        let mut seen = BTreeSet::new();
        let records = after.iter().flat_map(Ledger::records);
        let new = records.filter(|it| before.record(it.id.into()).is_none() && seen.insert(it.id));
        let mut news = Vec::from_iter(new.map(|it| News::of(it)));
        let withdrawn = before.iter().flat_map(Ledger::live).filter(|it| !after.trust().upholds_release(it));
        news.extend(withdrawn.map(|it| News {
            kind: "withdrawal",
            track: Some(it.track()),
            version: Some(it.version),
            digest: None,
            text: "withdrawn by a rotation".into(),
        }));
        news.sort_by_key(|it| (it.track, it.version, it.kind));
        let why_no_stages = why_no_stages.filter(|_| news.iter().any(|it| it.kind == "stage"));
        Self { stages_refused: why_no_stages.is_some(), why_no_stages, news }
    }
}

impl News {
    fn of(Record { content, .. }: &Record) -> Self {
        let digest = content.release().map(|it| it.model.index.to_string());
        let (kind, text) = match content {
            Content::Release(it) => {
                let described = Some(&it.description).filter(|it| !it.is_empty()).map(|it| format!(": {it}"));
                (
                    "release",
                    format!("published, with the digest {}{}", it.model.index, described.unwrap_or_default()),
                )
            }
            Content::Stage(it) if it.is_waiver() => ("stage", "`may_switch` waived on some boats".into()),
            Content::Stage(it) if it.retry > 0 => ("stage", "some boats told to try again".into()),
            Content::Stage(it) => ("stage", format!("staged to {}%", it.percent)),
            Content::Rollback(_) => ("rollback", "rolled back, for good".into()),
            Content::Amendment(it) => {
                let what = if it.change.rotation().is_some() {
                    "replaces keys"
                } else {
                    "changes the fleet's boats"
                };
                ("amendment", format!("amendment {}, which {what}", it.place + 1))
            }
            Content::Declaration(it) => ("declaration", it.declaration.subject.to_string()),
        };
        Self { kind, track: content.track(), version: content.version(), digest, text }
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.news.is_empty() {
            return write!(f, "The station has every record in it. Nothing was handed in.");
        }
        writeln!(f, "It would bring:")?;
        for News { track, version, text, .. } in &self.news {
            let about = version.map(|it| format!("version {it}{}: ", of_track(track.unwrap_or_default())));
            writeln!(f, "  {}{}", about.unwrap_or_default(), words::shown(text))?;
        }
        if let Some(why) = &self.why_no_stages {
            writeln!(f, "Its stages would be refused, since {why}.")?;
        }
        write!(f, "Nothing was handed in.")
    }
}
