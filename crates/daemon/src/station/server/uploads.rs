//! A bundle on its way into the station, a part at a time.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    os::unix::net::UnixStream,
    time::Instant,
};

use anyhow::{Result, ensure};
use driftnet_control::{
    Reply, Request, Unanswered,
    bundle::{self, BundleReader},
};
use driftnet_host::{
    file_list::{self, Lines},
    timed,
};
use driftnet_node::{BundlePart, Ledgers};
use driftnet_release::{Content, Record, ReleaseId, Rollback};
use driftnet_shore::Listed;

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

impl Server {
    pub(super) fn submit(&self, stream: &UnixStream, call: &driftnet_control::Call) -> Result<Reply> {
        stream.set_read_timeout(Some(timers::TRANSFER_TIMEOUT))?;
        let mut has_begun = false;
        match self.submit_parts(stream, call, &mut has_begun) {
            Err(error) if has_begun && !error.is::<Unanswered>() => {
                Ok(Reply::Unfinished(format!("{PARTLY_DONE}: {error:#}")))
            }
            reply => reply,
        }
    }

    /// Each part of the bundle has taken effect before the next is read.
    fn submit_parts(
        &self,
        stream: &UnixStream,
        call: &driftnet_control::Call,
        has_begun: &mut bool,
    ) -> Result<Reply> {
        let known = driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::RootsRecords)?)?;
        let mut bundle = BundleReader::new(
            Upload { server: self, stream, told_at: Instant::now() },
            Some(known.trust().clone()),
        )?;
        let mut reply = Reply::Done;
        let (mut brought, mut last_asked) = (BTreeSet::new(), None);
        let mut refusal = None;
        while let Some(mut part) = bundle.next_part()? {
            let mut has_news = true;
            if let Some(why) = self.access.why_no_stages(&call.who).filter(|_| has_stages(&part)) {
                let mut ledgers =
                    driftnet_control::ledgers_from(self.ask(stream, VerifiedRequest::Records)?)?;
                let news = bundle::news(&mut ledgers, part.records.clone());
                refusal = refusal.or(news.iter().any(|it| is_stage(it)).then_some(why));
                has_news = !news.iter().all(|it| is_stage(it));
                part.records.retain(|it| !is_stage(it));
                if part.records.is_empty() {
                    continue;
                }
            }
            let own = part.records.iter().filter(|it| !it.content.is_roots());
            brought.extend(own.map(|it| it.content.release().map(|it| it.id())));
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
            match self.ask(stream, VerifiedRequest::Submit(part, caller))? {
                unsynced @ Reply::Unsynced(_) => reply = unsynced,
                last @ (Reply::Unknown(_) | Reply::Unfinished(_)) => return Ok(last),
                _ => {}
            }
            let completed = release.filter(|_| !is_records && bundle.is_between_deltas());
            completed.filter(|_| !bundle.is_export()).map(|it| self.ensure_taken(stream, it)).transpose()?;
            *has_begun |= is_news || completed.is_some();
        }
        for rollback in bundle.fulfilled() {
            if !bundle.is_export() {
                self.ensure_not_live(stream, rollback)?;
            }
            let line = Listed::RolledBack(rollback.epoch, rollback.version).line(known.of(rollback.track)?);
            self.merge_file_list([line].into())?;
        }
        if let Some(why) = refusal {
            ensure!(*has_begun, "its stages are refused, since {why}");
            return Ok(Reply::Unfinished(format!(
                "its stages are refused, since {why}. All else in it has taken effect, and so has any rollback"
            )));
        }
        match (reply, &Vec::from_iter(brought)[..]) {
            (Reply::Done, &[Some(release)]) if !bundle.is_export() => {
                self.ask(stream, VerifiedRequest::SecondCopy(release))
            }
            (reply, _) => Ok(reply),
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

fn has_stages(part: &BundlePart) -> bool {
    part.records.iter().any(|it| is_stage(it))
}

/// A station drops a declaration that a later one replaces, so it lacks some records that are no news.
fn would_change(known: &Ledgers, record: &Record) -> bool {
    let is_replaced = matches!(&record.content, Content::Declaration(it) if known.trust().has_replaced(it));
    !is_replaced && known.record(record.id.into()).is_none()
}
