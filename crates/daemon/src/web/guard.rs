//! Finds out who is asking. The station itself then decides what their role allows.
//!
//! - A stranger gets only the dashboard's empty page, and over plain HTTP the metrics. On loopback, root and the station's own
//!   user may look at the dashboard with no token.
//! - A token travels in a header and never in a cookie, so a browser cannot be tricked into sending it.
//! - Another site can neither post here, nor frame the page, nor read it by pointing a name of its own at loopback.

use std::{fmt, net::IpAddr};

use axum::{
    Json, body,
    extract::{Request, State},
    http::{
        HeaderMap, HeaderValue, StatusCode,
        header::{
            AUTHORIZATION, AsHeaderName, CACHE_CONTROL, CONTENT_LENGTH, CONTENT_SECURITY_POLICY,
            CONTENT_TYPE, HOST, ORIGIN, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
        },
        uri::Authority,
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use driftnet_control::{
    Denied, Who,
    api::{Access, Problem, TokenSecret},
};
use driftnet_host::random_seed;
use driftnet_shore::Role;

use super::{connections::ShownToken, site::HttpError};
use crate::panics;

/// Tells the page whether to offer orders.
const MAY_ORDER: &str = "driftnet-may-order";
const OPERATOR: &str = "driftnet-operator";
const POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The secret in the address that `driftnet dashboard` prints. It is new at each start, and works only on loopback.
/// A `blake3::Hash` compares in constant time.
#[derive(Clone, Copy, PartialEq)]
pub struct Session(blake3::Hash);

#[derive(Clone, Copy)]
pub enum Door {
    Plain(Option<Session>),
    Https,
}

/// What the guard has found out, as an extension of the request.
#[derive(Clone)]
pub struct Visitor {
    pub who: Option<Who>,
    pub is_plain: bool,
}

impl Session {
    pub fn random() -> Self {
        Self(random_seed().into())
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub async fn guard(State((door, access)): State<(Door, Access)>, request: Request, next: Next) -> Response {
    let mut response = errors_as_json(admit(door, &access, request, next).await.into_response()).await;
    let challenge = (response.status() == StatusCode::UNAUTHORIZED).then_some((WWW_AUTHENTICATE, "Bearer"));
    let rules =
        [(CONTENT_SECURITY_POLICY, POLICY), (X_CONTENT_TYPE_OPTIONS, "nosniff"), (CACHE_CONTROL, "no-store")];
    for (name, value) in rules.into_iter().chain(challenge) {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

async fn admit(door: Door, access: &Access, mut request: Request, next: Next) -> Result<Response, HttpError> {
    check_site(door, request.headers())?;
    let who = identify(door, access, request.headers()).await?;
    if let (Some(Who::Token(hash)), Some(ShownToken(shown))) = (&who, request.extensions().get()) {
        shown.get_or_init(|| hash.clone());
    }
    let may_order = who.as_ref().is_some_and(|who| access.permit(who, Some(Role::Approve)).is_ok());
    request.extensions_mut().insert(Visitor { is_plain: matches!(door, Door::Plain(_)), who });
    Ok(([(MAY_ORDER, may_order.to_string())], panics::contain_future(next.run(request)).await?)
        .into_response())
}

fn check_site(door: Door, headers: &HeaderMap) -> Result<(), HttpError> {
    let host = header(headers, HOST).unwrap_or_default();
    if matches!(door, Door::Plain(_)) && !is_beyond_dns(host) {
        return Err(HttpError::new(
            StatusCode::FORBIDDEN,
            "name the station by its IP address, or as localhost",
        ));
    }
    if header(headers, ORIGIN)
        .is_some_and(|origin| origin.split_once("://").is_none_or(|(_, site)| site != host))
    {
        return Err(HttpError::new(StatusCode::FORBIDDEN, "another site may not use the dashboard"));
    }
    Ok(())
}

/// Returns `None` if the request has no token, and an error if it has a wrong one.
async fn identify(door: Door, access: &Access, headers: &HeaderMap) -> Result<Option<Who>, HttpError> {
    let credentials = header(headers, AUTHORIZATION).and_then(|value| value.split_once(' '));
    let Some((_, shown)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
        return Ok(None);
    };
    match door {
        Door::Plain(None) => Ok(None),
        Door::Plain(session) if shown.parse().ok().map(Session) == session => {
            let name = headers.get(OPERATOR).map(|name| String::from_utf8_lossy(name.as_bytes()));
            Ok(Some(Who::Dashboard(name.unwrap_or_default().into())))
        }
        _ => {
            let hash = shown.parse::<TokenSecret>().map_err(|_| Denied::UnknownToken)?.hash();
            // The page asks again every second, and must say meanwhile why it shows nothing.
            if header(headers, "prefer") != Some("wait=0") {
                access.wait_until_ready().await;
            }
            access.token(&hash)?;
            Ok(Some(Who::Token(hash)))
        }
    }
}

/// Wraps the text of every error in a [`Problem`], including the errors that the router writes itself.
async fn errors_as_json(response: Response) -> Response {
    if response.status().is_success() {
        return response;
    }
    let (mut head, text) = response.into_parts();
    let text = body::to_bytes(text, usize::MAX).await.unwrap_or_default();
    let error = match String::from_utf8_lossy(&text) {
        text if text.is_empty() => format!("{}; /v1/openapi.json describes the API", head.status),
        text => text.into(),
    };
    head.headers.remove(CONTENT_TYPE);
    head.headers.remove(CONTENT_LENGTH);
    (head, Json(Problem { error })).into_response()
}

fn header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_beyond_dns(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        authority.host() == "localhost" || authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
