//! Who may use the dashboard and the metrics.
//!
//! - Anyone who can reach the port may look. Nothing changes without the token.
//! - The token travels in a header and never in a cookie, so a browser cannot be tricked into sending it.
//! - Another site can neither post here, nor frame the page, nor read it by pointing a name of its own at us.

use std::{fmt, net::IpAddr};

use axum::{
    extract::{Request, State},
    http::{
        HeaderMap, HeaderValue, StatusCode,
        header::{
            AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, HOST, ORIGIN, X_CONTENT_TYPE_OPTIONS,
        },
        uri::Authority,
    },
    middleware::Next,
    response::Response,
};

use crate::identity::random_seed;

const MAY_ORDER: &str = "driftnet-may-order";
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'";

/// A `blake3::Hash`, because those compare in constant time.
#[derive(Clone, Copy, PartialEq)]
pub struct Token(blake3::Hash);

type Refusal = (StatusCode, &'static str);

impl Token {
    pub fn random() -> Self {
        Self(random_seed().into())
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub async fn guard(
    State(token): State<Option<Token>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let may_order = admit(token, request.headers(), !request.method().is_safe())?;
    let mut response = next.run(request).await;
    // The token is new at each start, and a page that is left open must learn that its own no longer works.
    response
        .headers_mut()
        .insert(MAY_ORDER, HeaderValue::from_static(if may_order { "true" } else { "false" }));
    let rules =
        [(CONTENT_SECURITY_POLICY, POLICY), (X_CONTENT_TYPE_OPTIONS, "nosniff"), (CACHE_CONTROL, "no-store")];
    response.headers_mut().extend(rules.map(|(name, value)| (name, HeaderValue::from_static(value))));
    Ok(response)
}

/// Returns whether the request has the token.
fn admit(token: Option<Token>, headers: &HeaderMap, changes: bool) -> Result<bool, Refusal> {
    let header = |name| headers.get(name).map(|value: &HeaderValue| value.to_str().unwrap_or_default());
    let host = header(HOST).unwrap_or_default();
    if !is_beyond_dns(host) {
        return Err((StatusCode::FORBIDDEN, "name the station by its IP address, or as localhost"));
    }
    if header(ORIGIN).is_some_and(|origin| origin.split_once("://").is_none_or(|(_, site)| site != host)) {
        return Err((StatusCode::FORBIDDEN, "another site may not use the dashboard"));
    }
    let shown = header(AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer ")?.parse().ok());
    let has_token = token.is_some() && shown.map(Token) == token;
    if changes && !has_token {
        return Err((StatusCode::UNAUTHORIZED, "open the address that `driftnet dashboard` prints now"));
    }
    Ok(has_token)
}

fn is_beyond_dns(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        authority.host() == "localhost" || authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
