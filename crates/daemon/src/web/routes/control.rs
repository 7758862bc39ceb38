//! The route behind `--shore`. It carries the control socket's own messages, so every command works through it.

use std::io::Read;

use axum::body::Body;
use driftnet_control::{Call, Denied, Reply, Request, wire};
use driftnet_shore::Patience;
use tokio::task;

use super::transfers::{sort, upload};
use crate::{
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
    let read_call = move || wire::receive_at_shore(&mut input, LARGEST_JSON as u32).map(|call| (call, input));
    // The token says who is calling, whatever the call claims.
    let (Call { track, request, patience, who: _ }, input) =
        task::spawn_blocking(|| panics::contain(read_call))
            .await??
            .map_err(|error| HttpError::bad_request(format!("{error:#}")))?;
    let (lane, mut input): (_, Box<dyn Read + Send>) = match request {
        Request::Submit | Request::Amend => sort(input).await.map(|(lane, it)| (lane, Box::new(it) as _))?,
        _ => (lane(&request, patience), Box::new(input)),
    };
    let relay = holder.stream(lane, move |station, out| {
        let reply = wire::in_pieces(out, |download| {
            station.on_track(track).with_patience(patience).relay(request, &mut input, download)
        })?;
        match reply {
            Reply::Denied(Denied::NotReady) => Err(Denied::NotReady.into()),
            reply => Ok(wire::send(out, &reply)?),
        }
    });
    relay.await
}

fn lane(request: &Request, patience: Patience) -> Lane {
    match request {
        Request::About | Request::Outline => Lane::Prelude,
        Request::Status => match patience {
            Patience::None => Lane::Prelude,
            Patience::Brief => Lane::Question,
            Patience::Full => Lane::Wait,
        },
        Request::Order(order) => super::orders::lane(order),
        Request::Delta(_) | Request::Model(_) | Request::Backup => Lane::Transfer,
        _ => Lane::Question,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_question_of_a_rollback_shares_a_lane_with_one_that_waits_for_etcd() {
        let waiting = [Patience::Brief, Patience::Full].map(|patience| lane(&Request::Status, patience));
        for request in [Request::About, Request::Outline, Request::Status] {
            assert!(!waiting.contains(&lane(&request, Patience::None)));
        }
    }
}
