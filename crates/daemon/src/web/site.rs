//! What every route of the API is made of: a client of the station in the caller's name, a bounded body, and refusals.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    sync::{Arc, Mutex, Weak},
};

use anyhow::Result;
use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, FromRequestParts, Query, Request},
    http::{StatusCode, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use driftnet_control::{
    Client, Denied, Presence, Silent, Unanswered, Who,
    api::{Access, bodies::BodyWriter},
};
use driftnet_host::Unfinished;
use driftnet_node::{LedgerError, Unconfirmed};
use driftnet_release::TrackName;
use driftnet_shore::{Role, TokenHash};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{runtime::Handle, sync::Semaphore, task, time::timeout};
use utoipa::IntoParams;

use super::{
    activity::{Activity, Purpose},
    guard::Visitor,
    local_user::Ends,
    snapshots::Latest,
    timers,
};
use crate::panics;

/// Room for an order that names each of 10,000 boats.
pub const LARGEST_JSON: usize = 1 << 20;
/// How many requests one caller may have under way in each lane.
const AT_ONCE: usize = 4;
/// Each rollback may wait for a slow signer, so there is room for one on every connection.
const URGENT_AT_ONCE: usize = 64;

#[derive(Clone)]
pub struct Site {
    pub latest: Latest,
    access: Access,
    station: Client,
    lanes: Arc<Mutex<Lanes>>,
}

type Lanes = BTreeMap<(Option<TokenHash>, Lane), Weak<Semaphore>>;

/// Each caller has these lanes to itself, so a rollback waits neither for another caller nor for its own uploads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Urgent,
    /// The questions with which a command begins, a rollback too.
    Prelude,
    Order,
    Question,
    /// The questions that wait for etcd as long as an order would.
    Wait,
    Transfer,
}

impl Site {
    pub fn new(station: Client, latest: Latest, access: Access) -> Self {
        Self { latest, access, station, lanes: Arc::default() }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct OnTrack {
    /// The track that this is about, if not the default one.
    #[param(value_type = Option<String>)]
    pub track: Option<TrackName>,
}

/// Admits whoever may see the dashboard.
pub struct Viewer;

impl FromRequestParts<Site> for Viewer {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &Site) -> Result<Self, HttpError> {
        let Visitor { who, is_plain } = parts.extensions.get().ok_or_else(HttpError::no_token)?;
        let may_look = match (who, parts.extensions.get::<Ends>()) {
            (None, Some(&ends)) if *is_plain => {
                // A stranger's requests must not take the threads that orders need.
                static ONE_AT_A_TIME: Semaphore = Semaphore::const_new(1);
                let turn = ONE_AT_A_TIME.acquire().await?;
                task::spawn_blocking(move || (ends.is_from_the_owner(), turn).0).await?
            }
            _ => who.is_some(),
        };
        may_look.then_some(Self).ok_or_else(HttpError::no_token)
    }
}

/// Admits whoever may read the metrics.
pub struct Scraper;

impl FromRequestParts<Site> for Scraper {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &Site) -> Result<Self, HttpError> {
        let visitor = parts.extensions.get::<Visitor>().filter(|it| it.is_plain || it.who.is_some());
        visitor.map(|_| Self).ok_or_else(HttpError::no_token)
    }
}

/// Someone who has shown a token. The station is asked in their name.
pub struct Holder {
    /// The track that the request names, if it names one.
    pub track: Option<TrackName>,
    who: Who,
    activity: Activity,
    site: Site,
}

/// A route gets a [`Holder`] only by naming the least role that it needs, which is checked before the request is parsed.
macro_rules! holders_by_role {
    ($($name:ident => $role:ident),*) => {$(
        pub struct $name(pub Holder);

        impl FromRequestParts<Site> for $name {
            type Rejection = HttpError;

            async fn from_request_parts(parts: &mut Parts, site: &Site) -> Result<Self, HttpError> {
                Holder::with_role(Role::$role, parts, site).map(Self)
            }
        }
    )*};
}

holders_by_role!(MayView => View, MayPublish => Publish, MayApprove => Approve, MayRelease => Release, MayAdminister => Admin);

/// Admits whoever may see the dashboard, to a route that reads its query itself.
pub struct MayLook(pub Holder);

impl FromRequestParts<Site> for MayLook {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, site: &Site) -> Result<Self, HttpError> {
        Viewer::from_request_parts(parts, site).await?;
        let who = parts.extensions.get::<Visitor>().and_then(|it| it.who.clone());
        Ok(Self(Holder {
            track: None,
            who: who.unwrap_or(Who::Dashboard(String::new())),
            activity: parts.extensions.get().cloned().unwrap_or_default(),
            site: site.clone(),
        }))
    }
}

impl Holder {
    fn with_role(role: Role, parts: &Parts, site: &Site) -> Result<Self, HttpError> {
        let who = parts
            .extensions
            .get::<Visitor>()
            .and_then(|it| it.who.clone())
            .ok_or_else(HttpError::no_token)?;
        site.access.permit(&who, Some(role))?;
        let Query(OnTrack { track }) = Query::try_from_uri(&parts.uri).map_err(HttpError::bad_request)?;
        Ok(Self {
            track,
            who,
            activity: parts.extensions.get().cloned().unwrap_or_default(),
            site: site.clone(),
        })
    }

    /// Runs `work` on a thread that may block, once the lane has room.
    pub async fn ask<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce(&Client) -> Result<T> + Send + 'static,
    ) -> Result<T, HttpError> {
        let caller = Presence::default();
        Ok(self.begin(lane, &caller, work).await?.await??)
    }

    /// Like [`ask`](Self::ask), for work that writes the response's body. An error after the first write breaks the body off.
    pub async fn stream(
        &self,
        lane: Lane,
        work: impl FnOnce(&Client, &mut dyn Write) -> Result<()> + Send + 'static,
    ) -> Result<Body, HttpError> {
        let (mut writer, body) = BodyWriter::new(Handle::current(), timers::STALL_TIMEOUT);
        let write = move |station: &Client| {
            work(station, &mut writer).inspect_err(|_| writer.fail(io::ErrorKind::UnexpectedEof.into()))
        };
        let caller = Presence::default();
        let (writing, mut frames) = (self.begin(lane, &caller, write).await?, body.into_data_stream());
        match frames.next().await {
            Some(Ok(first)) => Ok(Body::from_stream(stream::iter([Ok(first)]).chain(frames))),
            _ => Ok(writing.await?.map(|()| Body::empty())?),
        }
    }

    /// The server drops a request's future, and so `caller`, if its connection ends. Shore must know that of a rollback.
    async fn begin<T: Send + 'static>(
        &self,
        lane: Lane,
        caller: &Presence,
        work: impl FnOnce(&Client) -> Result<T> + Send + 'static,
    ) -> Result<task::JoinHandle<Result<T>>, HttpError> {
        self.activity.note(if lane == Lane::Question { Purpose::Poll } else { Purpose::Other });
        let busy = |_| {
            HttpError::new(
                StatusCode::TOO_MANY_REQUESTS,
                "this token has too many requests under way; try again",
            )
        };
        let turn = self.lane(lane).acquire_owned();
        let turn = match lane {
            Lane::Urgent | Lane::Prelude => turn.await?,
            _ => timeout(timers::QUEUE_TIMEOUT, turn).await.map_err(busy)??,
        };
        let station =
            self.site.station.on_behalf_of(self.who.clone()).on_track(self.track.unwrap_or_default());
        let station = if lane == Lane::Urgent { station.while_present(caller) } else { station };
        Ok(task::spawn_blocking(move || {
            let _turn = turn;
            panics::contain(|| work(&station))?
        }))
    }

    fn lane(&self, lane: Lane) -> Arc<Semaphore> {
        let key = (if let Who::Token(hash) = &self.who { Some(hash.clone()) } else { None }, lane);
        let mut lanes = self.site.lanes.lock().expect("a panic ends the daemon");
        lanes.retain(|_, turns| turns.strong_count() > 0);
        let room = if lane == Lane::Urgent { URGENT_AT_ONCE } else { AT_ONCE };
        let turns = lanes.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(room).into());
        lanes.insert(key, Arc::downgrade(&turns));
        turns
    }
}

/// A body in JSON, whatever its `Content-Type`, since `curl -d` sets another. An empty body stands for `{}`.
pub struct Input<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Site> for Input<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, site: &Site) -> Result<Self, HttpError> {
        if request.body().size_hint().lower() > LARGEST_JSON as u64 {
            let why = format!("the body is larger than {LARGEST_JSON} bytes");
            return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, why));
        }
        let json = timeout(timers::JSON_BODY_TIMEOUT, Bytes::from_request(request, site))
            .await
            .map_err(|_| HttpError::too_slow())?;
        let json = json.map_err(|error| HttpError::new(error.status(), error))?;
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&json);
        let parsed = serde_json::from_slice(if json.is_empty() { b"{}" } else { json });
        parsed.map(Self).map_err(|error| HttpError::bad_request(format!("cannot use the JSON body: {error}")))
    }
}

/// An error with its HTTP status.
#[derive(Debug)]
pub struct HttpError(Status);

/// Lets work that returns [`anyhow::Error`] choose its status.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct Status(pub StatusCode, pub String);

impl HttpError {
    pub fn new(status: StatusCode, why: impl ToString) -> Self {
        Self(Status(status, why.to_string()))
    }

    pub fn bad_request(why: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, why)
    }

    pub fn too_slow() -> Self {
        Self::new(StatusCode::REQUEST_TIMEOUT, "the body did not arrive in time")
    }

    fn no_token() -> Self {
        let why = "this needs the header `Authorization: Bearer TOKEN`; `driftnet token create` at shore makes a token";
        Self::new(StatusCode::UNAUTHORIZED, why)
    }
}

/// As the command line's exit codes do, the status tells a refusal from an order that is, or may be, in force.
impl<E: Into<anyhow::Error>> From<E> for HttpError {
    fn from(error: E) -> Self {
        let error = error.into();
        let status = match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref()) {
            (Some(Status(status, _)), ..) => *status,
            (_, Some(Denied::UnknownToken), _) => StatusCode::UNAUTHORIZED,
            (_, Some(Denied::NotReady), _) => StatusCode::SERVICE_UNAVAILABLE,
            (_, Some(Denied::Forbidden(_)), _) => StatusCode::FORBIDDEN,
            (.., Some(LedgerError::Unknown(_) | LedgerError::NoSuchTrack { .. })) => StatusCode::NOT_FOUND,
            _ if error.is::<Unfinished>() => StatusCode::INTERNAL_SERVER_ERROR,
            _ if error.is::<Unconfirmed>() => StatusCode::INSUFFICIENT_STORAGE,
            _ if error.is::<Unanswered>() => StatusCode::GATEWAY_TIMEOUT,
            _ if error.is::<Silent>() => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::CONFLICT,
        };
        Self::new(status, format!("{error:#}"))
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(Status(status, why)) = self;
        (status, why).into_response()
    }
}
