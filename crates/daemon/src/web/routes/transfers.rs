//! Bundles and models, which stream through shore and are never held in its memory whole.

use std::io::{self, Cursor, Read};

use axum::{
    body::Body,
    extract::Path,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use driftnet_control::{
    Request,
    api::bodies::BodyReader,
    bundle::{SHORT_BUNDLE, has_a_delta},
    operations::export::ExportContents,
};
use driftnet_release::{Release, Version};
use tokio::{runtime::Handle, task};

use super::orders::OfVersion;
use crate::web::{
    site::{Holder, HttpError, Lane, MayAdminister, MayPublish, MayView, OnTrack},
    timers,
};

/// More than an export of a dozen deltas of the largest model.
const LARGEST_UPLOAD: u64 = 64 << 30;

pub fn upload(body: Body) -> impl Read {
    BodyReader::new(Handle::current(), body, timers::STALL_TIMEOUT).take(LARGEST_UPLOAD)
}

/// Chooses a bundle's lane by its start, and returns the whole bundle again. A few records and no delta may be a
/// rollback or a rotation, which must not wait behind the caller's transfers.
pub async fn sort(bundle: impl Read + Send + 'static) -> Result<(Lane, impl Read + Send), HttpError> {
    let look = move || {
        let mut start = Recorded { input: bundle, copy: Vec::new() };
        let lane = match has_a_delta(start.by_ref().take(SHORT_BUNDLE)) {
            Ok(false) => Lane::Urgent,
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::TimedOut) => {
                return Err(error.into());
            }
            // The station says what is wrong with a damaged one.
            Ok(true) | Err(_) => Lane::Transfer,
        };
        Ok((lane, Cursor::new(start.copy).chain(start.input)))
    };
    task::spawn_blocking(look).await?
}

/// Keeps a copy of all that is read.
struct Recorded<R> {
    input: R,
    copy: Vec<u8>,
}

impl<R: Read> Read for Recorded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer).inspect(|&len| self.copy.extend(&buffer[..len]))
    }
}

/// Hand shore a signed bundle, as `publish --out` writes it. This is safe to repeat. Role: publish.
#[utoipa::path(
    post, path = "/v1/releases", tag = "releases",
    request_body(content_type = "application/octet-stream"),
    responses((status = 204, description = "Shore has saved the bundle, and is passing it on."))
)]
pub async fn publish(MayPublish(holder): MayPublish, body: Body) -> Result<StatusCode, HttpError> {
    let (lane, bundle) = sort(upload(body)).await?;
    holder.ask(lane, |shore| shore.submit(bundle)).await.map(|()| StatusCode::NO_CONTENT)
}

/// A version's model, for `publish --base-model`. Role: publish.
#[utoipa::path(
    get, path = "/v1/releases/{version}/model", tag = "releases",
    params(OfVersion, OnTrack),
    responses((status = 200, description = "The model's files.", content_type = "application/x-tar"))
)]
pub async fn model(MayPublish(holder): MayPublish, Path(of): Path<OfVersion>) -> impl IntoResponse {
    let archive = holder.stream(Lane::Transfer, move |shore, out| {
        shore.download(Request::Model(shore.outline()?.live_release(Version(of.version))?.id()), out)
    });
    archive.await.map(|body| ([(CONTENT_TYPE, "application/x-tar")], body))
}

/// A backup of shore, without its keys. Role: admin.
#[utoipa::path(
    get, path = "/v1/backup", tag = "shore",
    responses((status = 200, description = "The backup's files.", content_type = "application/x-tar"))
)]
pub async fn backup(MayAdminister(holder): MayAdminister) -> impl IntoResponse {
    let archive = holder.stream(Lane::Transfer, |shore, out| shore.download(Request::Backup, out));
    archive.await.map(|body| ([(CONTENT_TYPE, "application/x-tar")], body))
}

/// Every record and the recent deltas, as `driftnet export` writes them. Role: publish.
#[utoipa::path(
    get, path = "/v1/export", tag = "releases",
    params(OnTrack),
    responses((status = 200, description = "The bundle.", content_type = "application/octet-stream"))
)]
pub async fn export(MayPublish(holder): MayPublish) -> impl IntoResponse {
    let track = holder.track;
    bundle(&holder, move |release| track.is_none_or(|track| track == release.track())).await
}

/// Every record, as `driftnet export --records-only` writes them. Role: view.
#[utoipa::path(
    get, path = "/v1/records", tag = "releases",
    responses((status = 200, description = "The bundle.", content_type = "application/octet-stream"))
)]
pub async fn records(MayView(holder): MayView) -> impl IntoResponse {
    bundle(&holder, |_| false).await
}

async fn bundle(
    holder: &Holder,
    wants_delta: impl Fn(&Release) -> bool + Send + 'static,
) -> Result<Response, HttpError> {
    let body = holder.stream(Lane::Transfer, |shore, out| {
        ExportContents::choose(shore, wants_delta)?.if_current()?.write(shore, out)
    });
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body.await?).into_response())
}
