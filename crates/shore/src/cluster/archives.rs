//! Copies the audit log's archived volumes from shore to shore, so that every shore can be replaced in turn.
//!
//! The shared log cannot be relied on for these. It never had the volumes of a shore that once stood alone, and an etcd
//! that has lost its data is refilled only with the entries that are not archived.
//!
//! Each shore regularly tells the others which files it has. A shore that has a further file sends it, and is asked again
//! once that is saved. Nothing is acknowledged, since the next request repeats whatever was lost.

use std::collections::{BTreeMap, VecDeque};

use driftnet_base::Time;
use driftnet_release::BoatId;
use driftnet_store::{Job, VolumeFile};

use super::Cluster;
use crate::{
    backhaul::{ArchiveMessage, PIECE},
    context::Context,
    log::Volumes,
    timers::ARCHIVE_SYNC_INTERVAL,
};

#[derive(Default)]
pub(super) struct ArchiveCopier {
    ask_at: Time,
    /// The shores for which the disk is reading a file, in the order of those jobs.
    readers: VecDeque<BoatId>,
    /// The pieces so far of the file that each shore is sending.
    downloads: BTreeMap<BoatId, Vec<u8>>,
}

impl ArchiveCopier {
    pub fn handle_connected(&mut self, peer: BoatId) {
        self.downloads.remove(&peer);
        self.ask_at = Time::default();
    }
}

impl Cluster {
    /// Has the disk list this shore's files, if a request is due.
    pub fn review_archives(&mut self, cx: &mut Context, volumes: &Volumes) {
        let (now, has_peers) = (cx.now, cx.backhaul.shores().next().is_some());
        if has_peers && now >= self.archives.ask_at && volumes.wants_copies(&cx.log) {
            self.archives.ask_at = now + ARCHIVE_SYNC_INTERVAL;
            cx.out.job(Job::ListVolumes);
        }
    }

    pub fn ask_for_other_volumes(&mut self, cx: &mut Context, volumes: &Volumes, own: Vec<String>) {
        let request = ArchiveMessage::WantOtherThan(own.into_iter().chain(volumes.copied()).collect());
        for shore in Vec::from_iter(cx.backhaul.shores().map(|(id, _)| id)) {
            if !self.archives.downloads.contains_key(&shore) {
                cx.backhaul.send(shore, request.clone());
            }
        }
    }

    pub fn handle_archive_message(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        from: BoatId,
        message: ArchiveMessage,
    ) {
        let copier = &mut self.archives;
        match message {
            ArchiveMessage::WantOtherThan(_) if copier.readers.contains(&from) => {}
            ArchiveMessage::WantOtherThan(names) => {
                copier.readers.push_back(from);
                cx.out.job(Job::ReadVolume(names));
            }
            ArchiveMessage::Piece(bytes) => copier.downloads.entry(from).or_default().extend(bytes),
            ArchiveMessage::End(name) => {
                let text = copier.downloads.remove(&from).unwrap_or_default();
                // A connection that was replaced in the middle of a file has lost some of its pieces.
                if let Some(file) = VolumeFile::checked(name, text.into()) {
                    copier.ask_at = Time::default();
                    volumes.add_copy(file);
                }
            }
        }
    }

    pub fn send_volume(&mut self, cx: &mut Context, file: Option<VolumeFile>) {
        let to = self.archives.readers.pop_front().expect("a shore asked for this job");
        let Some(VolumeFile { name, text, .. }) = file else { return };
        for piece in text.chunks(PIECE) {
            cx.backhaul.send(to, ArchiveMessage::Piece(text.slice_ref(piece)));
        }
        cx.backhaul.send(to, ArchiveMessage::End(name));
    }
}
