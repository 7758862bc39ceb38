//! The route behind `--shore`. It carries the control socket's own messages, so every command works through it.

use axum::body::Body;
use tokio::task;

use super::transfers::upload;
use crate::{
    control::{Call, Request, wire},
    panics,
    web::site::{HttpError, LARGEST_JSON, Lane, MayView},
};

/// The requests of `driftnet --shore`, in its own binary form. Other programs should use the other routes.
#[utoipa::path(
    post, path = "/v1/control", tag = "internal",
    request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The station's replies.", content_type = "application/octet-stream"))
)]
pub async fn control(MayView(holder): MayView, body: Body) -> Result<Body, HttpError> {
    let mut input = upload(body);
    let read_call = move || wire::receive(&mut input, LARGEST_JSON as u32).map(|call| (call, input));
    // The token says who is calling, whatever the call claims.
    let (Call { track, request, patience, who: _ }, mut input) =
        task::spawn_blocking(|| panics::contain(read_call))
            .await??
            .map_err(|error| HttpError::bad_request(format!("{error:#}")))?;
    let relay = holder.stream(lane(&request), move |station, out| {
        let reply = wire::in_pieces(out, |download| {
            station.on_track(track).with_patience(patience).relay(request, &mut input, download)
        })?;
        Ok(wire::send(out, &reply)?)
    });
    relay.await
}

fn lane(request: &Request) -> Lane {
    match request {
        Request::About | Request::Outline => Lane::Prelude,
        Request::Order(order) => super::orders::lane(order),
        Request::Submit | Request::Amend | Request::Delta(_) | Request::Model(_) | Request::Backup => {
            Lane::Transfer
        }
        _ => Lane::Question,
    }
}
