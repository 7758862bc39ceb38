//! A verdict of the judge that 0.1.0 had, and the sentences in which that release showed it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entry::{BoatId, Score};

#[derive(Serialize, Deserialize)]
pub struct Finding {
    verdict: Verdict,
    alert: bool,
    p_value: f64,
    evidence: Evidence,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Verdict {
    Healthy,
    Sick,
    NotEnoughEvidence(Doubt),
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Doubt {
    Soaking,
    Suspect,
    Inconclusive,
    Weather,
    Confirming,
    FleetWideDrop,
    Absent,
    Lower,
}

#[derive(Serialize, Deserialize)]
struct Evidence {
    included: u64,
    outside: u64,
    staged: Group,
    others: Group,
    unhealthy_in_soak: u64,
    refused: u64,
    restarting: u64,
    silent: u64,
    answered: u64,
    proven: u64,
    proven_unhealthy: u64,
    proven_fell_later: u64,
    canaries: u64,
    canaries_unhealthy: u64,
    unhealthy_before: u64,
    unhealthy_already: u64,
    newcomers: u64,
    soaked: u64,
    unhealthy: Vec<BoatId>,
    awaited: Vec<BoatId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Group {
    boats: u64,
    unhealthy: u64,
    score: Option<Score>,
    baseline: Option<Score>,
}

impl Finding {
    pub fn to_past_verdict(&self, percent: f64) -> Value {
        let Evidence { staged, others, unhealthy, awaited, .. } = &self.evidence;
        json!({
            "percent": percent,
            "sick": self.verdict == Verdict::Sick,
            "alert": self.alert,
            "verdict": self.verdict_in_words(),
            "grounds": self.grounds(),
            "symptoms": self.symptoms(),
            "p_value": self.p_value,
            "staged": staged,
            "others": others,
            "counts": self.counts(),
            "unhealthy": unhealthy,
            "awaited": awaited,
        })
    }

    /// Each plain count in the evidence, by its name.
    fn counts(&self) -> BTreeMap<String, u64> {
        let Value::Object(fields) = json!(self.evidence) else { unreachable!("a struct becomes an object") };
        fields.into_iter().filter_map(|(name, value)| Some((name, value.as_u64()?))).collect()
    }

    fn verdict_in_words(&self) -> String {
        let doubt = match &self.verdict {
            Verdict::Healthy => return "healthy".into(),
            Verdict::Sick => return "sick".into(),
            Verdict::NotEnoughEvidence(doubt) => doubt.in_words(),
        };
        if self.alert {
            format!("ALERT: {doubt}; you must decide")
        } else {
            format!("not enough evidence ({doubt})")
        }
    }

    fn grounds(&self) -> String {
        let Evidence { staged, others, soaked, newcomers, .. } = self.evidence;
        let causes = self.causes(["failed to load", "keep restarting", "silent"]);
        let causes: String = causes.map(|cause| format!(", {cause}")).collect();
        let others = match self.p_value {
            _ if others.boats == 0 => "none to compare with".into(),
            p if p < 0.001 => format!("{}; p = {p:.0e}", others.in_words()),
            p => format!("{}; p = {p:.3}", others.in_words()),
        };
        let staged = staged.in_words();
        format!("Staged: {staged}{causes}. Others: {others}. Soaked or unhealthy: {soaked} of {newcomers}.")
    }

    fn symptoms(&self) -> String {
        let Evidence { staged, others, .. } = self.evidence;
        let mut text = format!("{} of {} staged boats were unhealthy", staged.unhealthy, staged.boats);
        if others.boats > 0 {
            text += &format!(", against {} of {} on older versions", others.unhealthy, others.boats);
        }
        text += ".";
        if let Some((now, before)) = staged.score.zip(staged.baseline) {
            text += &format!(" Their median score went from {} to {}.", decimal(before), decimal(now));
        }
        let causes = self.causes(["could not load it", "kept restarting", "stopped answering"]);
        text.extend(causes.map(|cause| format!(" {cause}.")));
        text
    }

    /// How many boats refused the version, kept restarting or were silent, each with its words, where there were any.
    fn causes(&self, words: [&'static str; 3]) -> impl Iterator<Item = String> {
        let Evidence { refused, restarting, silent, .. } = self.evidence;
        let causes = [refused, restarting, silent].into_iter().zip(words);
        causes.filter(|&(boats, _)| boats > 0).map(|(boats, cause)| format!("{boats} {cause}"))
    }
}

impl Doubt {
    fn in_words(&self) -> &'static str {
        match self {
            Self::Soaking => "the soak is not covered yet",
            Self::Suspect => "more staged boats are unhealthy than others",
            Self::Inconclusive => "a few staged boats stay unhealthy or silent",
            Self::Weather => "scores have fallen on every version",
            Self::Confirming => "it looks sick, and goes back if it stays so",
            Self::FleetWideDrop => "scores have fallen, and no boat is left to compare with",
            Self::Absent => "boats have stopped reporting since their soak",
            Self::Lower => "the staged boats score less than the others",
        }
    }
}

impl Group {
    fn in_words(self) -> String {
        let scores = match (self.score, self.baseline) {
            (Some(now), Some(before)) => format!(", score {} (was {})", decimal(now), decimal(before)),
            (Some(now), None) => format!(", score {}", decimal(now)),
            (None, _) => String::new(),
        };
        format!("{} of {} unhealthy{scores}", self.unhealthy, self.boats)
    }
}

fn decimal(score: Score) -> String {
    format!("{:.3}", f64::from(score) / 10_000.0)
}
