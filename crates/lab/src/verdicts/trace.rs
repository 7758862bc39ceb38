//! What `--explain` prints of a story: a line for each change in what shore finds.

use std::{collections::BTreeMap, fmt};

use driftnet_verdict::{Finding, Reason, Tally, Verdict};

#[derive(Default)]
pub struct Trace {
    lines: Vec<String>,
    /// The gist of each release's last line.
    last: BTreeMap<usize, String>,
}

impl Trace {
    pub fn note(&mut self, now: i32, release: usize, finding: &Finding, has_gross_falls: bool) {
        let (gist, evidence) = match &finding.verdict {
            Verdict::Recall(evidence) => ("recall".to_owned(), Some(evidence)),
            Verdict::Wait(Reason::Doubt(evidence)) => ("doubt".to_owned(), Some(evidence)),
            Verdict::Wait(reason) => (format!("wait: {reason}"), None),
            Verdict::TossAgain(widening) => (format!("toss again, to {} boats", widening.size), None),
            Verdict::Promote => ("promote".to_owned(), None),
        };
        let gist = if has_gross_falls { format!("gross falls; {gist}") } else { gist };
        if self.last.get(&release) != Some(&gist) {
            let Tally { fallen, staged, .. } = &finding.tally;
            let (fallen, detail) = (fallen.len(), evidence.map_or(String::new(), |it| format!(": {it}")));
            self.lines
                .push(format!("{now:>6} s  release {release}: {fallen} of {staged} fallen; {gist}{detail}"));
            self.last.insert(release, gist);
        }
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.lines.join("\n"))
    }
}
