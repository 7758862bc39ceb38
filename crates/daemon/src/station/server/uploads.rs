//! A bundle on its way into the station, a part at a time.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    os::unix::net::UnixStream,
    time::Instant,
};

use anyhow::{Result, anyhow, ensure};
use driftnet_control::{
    Reply, Request, Unanswered,
    bundle::{self, BundleReader},
};
use driftnet_host::{
    file_list::{self, Lines},
    timed,
};
use driftnet_node::{BundlePart, Ledgers, Unconfirmed};
use driftnet_release::{Content, Record, ReleaseId, Rollback, TrackName, Verified};
use driftnet_shore::{Caller, Listed};

use super::{Server, VerifiedRequest};
use crate::station::timers;

const NOT_AMENDING: &str =
    "the bundle changes the fleet's keys, boats, tracks or labels; hand it in with `driftnet import`";
const PARTLY_DONE: &str =
    "the records at the start of the file have taken effect, and the rest of it is refused; import it again";

/// Reads a bundle, and tells the station now and then that it is still arriving. One part may take many minutes.
struct Upload<'a> {
    server: &'a Server,
    stream: &'a UnixStream,
    told_at: Instant,
}

impl Read for Upload<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.told_at.elapsed() >= timers::UPLOAD_NOTICE_INTERVAL {
            self.told_at = Instant::now();
            self.server.ask(self.stream, VerifiedRequest::ExpectMore).map_err(io::Error::other)?;
        }
        self.stream.read(buffer)
    }
}

#[derive(Default)]
struct Stages {
    records: Vec<Verified<Record>>,
    are_news: bool,
}

/// What has come of a bundle so far. Every reply is made here, so that no outcome hides what is not synced.
#[derive(Default)]
struct Progress {
    /// Whether anything new has taken effect.
    has_begun: bool,
    /// Why some place lacks a part that is in force.
    unsynced: Option<String>,
    why_no_stages: Option<String>,
}

impl Progress {
    /// Takes the answer to one part. Returns it if the rest of the bundle cannot follow.
    fn note(&mut self, reply: Reply) -> Option<Reply> {
        match reply {
            Reply::Unsynced(why) => self.unsynced = Some(why),
            Reply::Unknown(_) | Reply::Unfinished(_) => return Some(reply),
            _ => {}
        }
        None
    }

    fn reply(self, ending: Result<Reply>) -> Result<Reply> {
        let ending = match (ending, self.why_no_stages) {
            (Ok(Reply::Done), Some(why)) if self.has_begun => Ok(Reply::Unfinished(format!(
                "its stages are refused, since {why}. All else in it has taken effect, and so has any rollback"
            ))),
            (Ok(Reply::Done), Some(why)) => Err(anyhow!("its stages are refused, since {why}")),
            (Err(error), _) if self.has_begun && !error.is::<Unanswered>() => {
                Ok(Reply::Unfinished(format!("{PARTLY_DONE}: {error:#}")))
            }
            (ending, _) => ending,
        };
        let Some(unsynced) = self.unsynced else { return ending };
        let also = format!("As for what has taken effect, {}", Unconfirmed::Unsynced(unsynced.clone()));
        match ending {
            Ok(Reply::Unfinished(why)) => Ok(Reply::Unfinished(format!("{why}. {also}"))),
            Ok(Reply::Unknown(why)) => Ok(Reply::Unknown(format!("{why}. {also}"))),
            Ok(_) => Ok(Reply::Unsynced(unsynced)),
            Err(error) if error.is::<Unanswered>() => Err(error),
            Err(error) => {
                Err(anyhow!("{error:#}. As for the records that the station had already, {unsynced}"))
            }
        }
    }
}

impl Server {
    pub(super) fn submit(&self, stream: &UnixStream, call: &driftnet_control::Call) -> Result<Reply> {
        stream.set_read_timeout(Some(timers::TRANSFER_TIMEOUT))?;
        let mut progress = Progress::default();
        let ending = self.submit_parts(stream, call, &mut progress);
        progress.reply(ending)
    }

    /// Each part of the bundle has taken effect before the next is read.
    fn submit_parts(
        &self,
        stream: &UnixStream,
        call: &driftnet_control::Call,
        progress: &mut Progress,
    ) -> Result<Reply> {
        let known = driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::RootsRecords)?)?;
        let mut bundle = BundleReader::new(
            Upload { server: self, stream, told_at: Instant::now() },
            Some(known.trust().clone()),
        )?;
        let (mut brought, mut last_asked) = (BTreeSet::new(), None);
        while let Some(mut part) = bundle.next_part()? {
            let own = part.records.iter().filter(|it| !it.content.is_roots());
            brought.extend(own.map(|it| it.content.release().map(|it| it.id())));
            let (stages, has_news) = self.take_out_stages(stream, &mut part)?;
            let is_records = part.chunks.is_empty();
            // Every bundle begins with the amendments, which are seldom news.
            let mut news = part.records.iter().filter(|it| would_change(&known, it)).peekable();
            let is_news = is_records && has_news && news.peek().is_some();
            ensure!(
                matches!(call.request, Request::Amend) || !news.any(|it| it.content.is_roots()),
                NOT_AMENDING
            );
            // The token may be revoked during a long upload.
            let caller = self.access.permit(&call.who, call.request.role())?;
            let release = part.records.first().and_then(|it| Some(it.content.release()?.id()));
            // An export's records come first, so a release that the station lacks by now is one that it has forgotten.
            if let Some(release) = release.filter(|_| !is_records && bundle.is_export()) {
                if last_asked.is_none_or(|(last, _)| last != release) {
                    last_asked = Some((release, self.has_release(stream, release)?));
                }
                if last_asked == Some((release, false)) {
                    continue;
                }
            }
            if !part.records.is_empty()
                && let Some(last) =
                    progress.note(self.ask(stream, VerifiedRequest::Submit(part, caller.clone()))?)
            {
                return Ok(match last {
                    Reply::Unfinished(why) if bundle.is_export() => {
                        Reply::Unfinished(format!("{why}. Import the file again for the rest of it"))
                    }
                    last => last,
                });
            }
            let completed = release.filter(|_| !is_records && bundle.is_between_deltas());
            completed.filter(|_| !bundle.is_export()).map(|it| self.ensure_taken(stream, it)).transpose()?;
            progress.has_begun |= is_news || completed.is_some();
            if let Some(last) = self.submit_stages(stream, stages, caller, progress)? {
                return Ok(last);
            }
        }
        for rollback in bundle.fulfilled() {
            if !bundle.is_export() {
                self.ensure_not_live(stream, rollback)?;
            }
            let line = Listed::RolledBack(rollback.epoch, rollback.version).line(known.of(rollback.track)?);
            self.merge_file_list([line].into())?;
        }
        match Vec::from_iter(brought)[..] {
            [Some(release)] if !bundle.is_export() && progress.unsynced.is_none() => {
                self.ask(stream, VerifiedRequest::SecondCopy(release))
            }
            _ => Ok(Reply::Done),
        }
    }

    /// Shore takes stages only in their turn, and a rollback that came with them must not wait for that. Returns those that
    /// shore has or would keep, and whether the rest of the part may be news.
    fn take_out_stages(&self, stream: &UnixStream, part: &mut BundlePart) -> Result<(Stages, bool)> {
        if !self.is_shore() || !part.records.iter().any(|it| is_stage(it)) {
            return Ok((Stages::default(), true));
        }
        let mut ledgers = driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::Records)?)?;
        let news = bundle::news(&mut ledgers, part.records.clone());
        let stages = part.records.extract_if(.., |it| is_stage(it));
        let records = stages.filter(|it| ledgers.record(it.id.into()).is_some()).collect();
        let are_news = news.iter().any(|it| is_stage(it));
        Ok((Stages { records, are_news }, !news.iter().all(|it| is_stage(it))))
    }

    /// Returns the reply, if the rest of the bundle cannot follow. It can after a refusal.
    fn submit_stages(
        &self,
        stream: &UnixStream,
        Stages { records, are_news }: Stages,
        caller: Caller,
        progress: &mut Progress,
    ) -> Result<Option<Reply>> {
        if records.is_empty() {
            return Ok(None);
        }
        let request = VerifiedRequest::Submit(BundlePart { records, chunks: Vec::new() }, caller);
        match self.ask_even_in_vain(TrackName::DEFAULT, stream, request)? {
            Reply::Refused(why) => {
                progress.why_no_stages = progress.why_no_stages.take().or(are_news.then_some(why));
                Ok(None)
            }
            reply => {
                progress.has_begun |= are_news;
                Ok(progress.note(reply))
            }
        }
    }

    pub(super) fn merge_file_list(&self, lines: Lines) -> Result<Lines> {
        let path = self.config.data.join(file_list::NAME);
        timed::briefly(move || file_list::merge(&path, lines))
    }

    /// Version 0.2.0 let a later release take a withdrawn number, and an earlier rollback does not forbid that release.
    fn ensure_not_live(
        &self,
        stream: &UnixStream,
        &Rollback { track, version, .. }: &Rollback,
    ) -> Result<()> {
        let ledgers = driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        ensure!(
            ledgers.of(track)?.live_release(version).is_err(),
            "it rolls back a version {version} that was withdrawn, and another release has that number; to stop that one, run \
             `driftnet rollback {version}{}`",
            track.flag()
        );
        Ok(())
    }

    /// Fails unless the ledger now has the release. The node also confirms a part that leaves its delta
    /// unfinished, as the last part does if another command's failure has cleared the first ones away.
    fn ensure_taken(&self, stream: &UnixStream, release: ReleaseId) -> Result<()> {
        ensure!(
            self.has_release(stream, release)?,
            "some of its delta has been cleared away meanwhile; try again"
        );
        Ok(())
    }

    fn has_release(&self, stream: &UnixStream, release: ReleaseId) -> Result<bool> {
        let ledgers = driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        Ok(ledgers.releases().any(|it| it.id() == release))
    }
}

fn is_stage(record: &Record) -> bool {
    matches!(record.content, Content::Stage(_))
}

/// A station drops a declaration that a later one replaces, so it lacks some records that are no news.
fn would_change(known: &Ledgers, record: &Record) -> bool {
    let is_replaced = matches!(&record.content, Content::Declaration(it) if known.trust().has_replaced(it));
    !is_replaced && known.record(record.id.into()).is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_ending_hides_a_part_that_is_not_synced() {
        let endings: [fn() -> Result<Reply>; _] = [
            || Ok(Reply::Done),
            || Ok(Reply::Unfinished("kept".into())),
            || Ok(Reply::Unknown("no answer".into())),
            || Err(anyhow!("cut short")),
        ];
        for ending in endings {
            for (has_begun, why_no_stages) in
                [(true, None), (true, Some("the rule")), (false, Some("the rule"))]
            {
                let mut progress =
                    Progress { has_begun, unsynced: None, why_no_stages: why_no_stages.map(Into::into) };
                assert!(
                    progress
                        .note(Reply::Unsynced("read-only".into()))
                        .or(progress.note(Reply::Done))
                        .is_none()
                );
                let told = match progress.reply(ending()) {
                    Ok(Reply::Unsynced(why) | Reply::Unfinished(why) | Reply::Unknown(why)) => why,
                    other => other.err().map(|it| it.to_string()).unwrap_or_default(),
                };
                assert!(told.contains("read-only"), "{told}");
            }
        }
    }
}
