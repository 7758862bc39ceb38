//! A bundle on its way into the station, a part at a time.

use std::{collections::BTreeSet, os::unix::net::UnixStream};

use anyhow::{Result, ensure};
use driftnet_node::Ledgers;
use driftnet_release::{Content, Record, ReleaseId, Rollback};

use super::{Server, VerifiedRequest};
use crate::{
    BundleReader,
    control::{self, Reply, Request, Unanswered},
    daemon::timers,
};

const NOT_AMENDING: &str =
    "the bundle changes the fleet's keys, boats, tracks or labels; hand it in with `driftnet import`";
const PARTLY_DONE: &str =
    "the records at the start of the file have taken effect, and the rest of it is refused; import it again";

impl Server {
    pub(super) fn submit(&self, stream: &UnixStream, call: &control::Call) -> Result<Reply> {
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
    fn submit_parts(&self, stream: &UnixStream, call: &control::Call, has_begun: &mut bool) -> Result<Reply> {
        let known = control::ledgers_from(self.ask(stream, VerifiedRequest::RootsRecords)?)?;
        let mut bundle = BundleReader::new(stream, Some(known.trust().clone()))?;
        let (mut reply, mut releases) = (Reply::Done, BTreeSet::new());
        let mut brought = BTreeSet::new();
        while let Some(part) = bundle.next_part()? {
            let own = part.records.iter().filter(|it| !it.content.is_roots());
            brought.extend(own.map(|it| it.content.release().map(|it| it.id())));
            let is_records = part.chunks.is_empty();
            // Every bundle begins with the amendments, which are seldom news.
            let mut news = part.records.iter().filter(|it| would_change(&known, it)).peekable();
            let is_news = is_records && news.peek().is_some();
            ensure!(
                matches!(call.request, Request::Amend) || !news.any(|it| it.content.is_roots()),
                NOT_AMENDING
            );
            // The token may be revoked during a long upload.
            let caller = self.access.permit(&call.who, call.request.role())?;
            releases.extend(
                part.records.first().filter(|_| !is_records).and_then(|it| Some(it.content.release()?.id())),
            );
            match self.ask(stream, VerifiedRequest::Submit(part, caller))? {
                unsynced @ Reply::Unsynced(_) => reply = unsynced,
                last @ (Reply::Unknown(_) | Reply::Unfinished(_)) => return Ok(last),
                _ => {}
            }
            *has_begun |= is_news;
        }
        if !bundle.is_export() && !releases.is_empty() {
            self.ensure_taken(stream, &releases)?;
        }
        bundle.fulfilled().iter().try_for_each(|rollback| self.ensure_not_live(stream, rollback))?;
        match (reply, &Vec::from_iter(brought)[..]) {
            (Reply::Done, &[Some(release)]) if !bundle.is_export() => {
                self.ask(stream, VerifiedRequest::SecondCopy(release))
            }
            (reply, _) => Ok(reply),
        }
    }

    /// Version 0.2.0 let a later release take a withdrawn number, and an earlier rollback does not forbid that release.
    fn ensure_not_live(
        &self,
        stream: &UnixStream,
        &Rollback { track, version, .. }: &Rollback,
    ) -> Result<()> {
        let ledgers = control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        ensure!(
            ledgers.of(track)?.live_release(version).is_err(),
            "it rolls back a version {version} that was withdrawn, and another release has that number; to stop that one, run \
             `driftnet rollback {version}{}`",
            track.flag()
        );
        Ok(())
    }

    /// Fails unless the ledger now has each of the `releases`. The node also confirms a part that leaves its delta
    /// unfinished, as the last part does if another command's failure has cleared the first ones away.
    fn ensure_taken(&self, stream: &UnixStream, releases: &BTreeSet<ReleaseId>) -> Result<()> {
        let ledgers = control::ledgers_from(self.ask(stream, VerifiedRequest::Outline)?)?;
        let known = ledgers.releases().map(|release| release.id()).collect();
        ensure!(releases.is_subset(&known), "some of its delta has been cleared away meanwhile; try again");
        Ok(())
    }
}

/// A station drops a declaration that a later one replaces, so it lacks some records that are no news.
fn would_change(known: &Ledgers, record: &Record) -> bool {
    let is_replaced = matches!(&record.content, Content::Declaration(it) if known.trust().has_replaced(it));
    !is_replaced && known.record(record.id.into()).is_none()
}
