//! Who races, and how one of its runs is made.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use tempfile::TempDir;

use super::{
    cache::Cache,
    course::{Course, POSITIONS},
};
use crate::{
    scenario::{Override, RadioKind, Scenario},
    yardstick::Job,
};

#[derive(Clone)]
pub struct Variant {
    pub name: String,
    /// Another build of the lab.
    program: Option<PathBuf>,
    overrides: Vec<Override>,
}

impl FromStr for Variant {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut words = text.split_whitespace();
        let name = words.next().filter(|name| !name.contains('=')).ok_or("start with the variant's name")?;
        let mut variant = Self { name: name.to_owned(), program: None, overrides: Vec::new() };
        for word in words {
            match word.strip_prefix("program=") {
                Some(path) => variant.program = Some(path.into()),
                None => variant.overrides.push(word.parse()?),
            }
        }
        Ok(variant)
    }
}

impl Variant {
    pub fn program(&self, cache: &Cache) -> Result<Program> {
        let path = self.program.clone().map_or_else(std::env::current_exe, Ok)?;
        Program::copy(&path, cache.scratch()?).with_context(|| format!("cannot copy {}", path.display()))
    }
}

/// A private copy of a build of the lab, so that building again during a race cannot change who is racing.
pub struct Program {
    path: PathBuf,
    hash: Hash,
    _folder: TempDir,
}

impl Program {
    fn copy(original: &Path, folder: TempDir) -> Result<Self> {
        let path = folder.path().join("driftnet-lab");
        fs::copy(original, &path)?;
        Ok(Self { hash: blake3::hash(&fs::read(&path)?), path, _folder: folder })
    }
}

/// One variant on one course.
pub struct Entry<'a> {
    pub course: &'a Course,
    pub variant: &'a Variant,
    pub scenario: Scenario,
    /// `links` has no yardstick.
    pub job: Option<Job>,
    program: &'a Program,
    text: String,
    positions: Vec<u8>,
    question: Hash,
}

impl<'a> Entry<'a> {
    pub fn new(course: &'a Course, variant: &'a Variant, program: &'a Program) -> Result<Self> {
        let enter = || -> Result<Self> {
            let text = Override::apply(&variant.overrides, &course.text)?;
            let mut understood: toml_edit::DocumentMut = text.parse()?;
            if variant.program.is_some() {
                // Another build may have other strategies and settings, and checks them itself.
                understood.remove("transfer");
            }
            let scenario = Scenario::parse(&understood.to_string(), course.chart.clone())?;
            ensure!(scenario.releases().next().is_some(), "the scenario publishes nothing");
            let job = (scenario.radio.kind == RadioKind::Channel).then(|| Job::new(&scenario)).transpose()?;
            let mut positions = Vec::new();
            course.chart.write(&mut positions)?;
            let question = blake3::hash(&[program.hash.as_bytes(), text.as_bytes(), &positions].concat());
            Ok(Self { course, variant, scenario, job, program, text, positions, question })
        };
        enter().with_context(|| {
            format!("{} cannot run {} on the radio {}", variant.name, course.fleet, course.radio)
        })
    }

    /// The file with which `sim` replays this run.
    pub fn file(&self, cache: &Cache) -> PathBuf {
        cache.path(self.question, "scenario.toml")
    }

    /// The report is left as JSON, since another build's report may have other fields.
    pub fn report(&self, cache: &Cache) -> Result<serde_json::Value> {
        cache.remember(self.question, "report.json", || {
            cache.write(self.question, "scenario.toml", self.text.as_bytes())?;
            cache.write(self.question, POSITIONS, &self.positions)?;
            let scratch = cache.scratch()?;
            let report = scratch.path().join("report.json");
            let mut sim = Command::new(&self.program.path);
            sim.arg("sim").arg(self.file(cache)).args(["--threads", "1", "--report"]).arg(&report);
            let output = sim.output().context("cannot start the program")?;
            // A run that misses its own expectations exits with 1, and has a report all the same.
            let report = fs::read(report).ok().and_then(|json| serde_json::from_slice(&json).ok());
            let complaint = String::from_utf8_lossy(&output.stderr);
            report.with_context(|| format!("no report ({}): {}", output.status, complaint.trim()))
        })
    }
}
