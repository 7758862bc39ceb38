//! The routes, and the OpenAPI description that is generated from them.
//!
//! A route admits a role, and then only translates. It calls the function that its command calls, and the station checks
//! the caller's role again for each request that this makes.

mod boats;
mod control;
mod dashboard;
mod deliveries;
mod history;
mod orders;
mod status;
mod tokens;
mod transfers;

use axum::{
    Json, Router,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
};
use driftnet_control::api::Problem;
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::site::{Site, Viewer};

const ERRORS: [(u16, &str); 12] = [
    (400, "The path, the query or the body is malformed."),
    (401, "The token is missing, wrong or revoked."),
    (403, "The token's role does not allow this."),
    (404, "There is no such version, track or token."),
    (408, "The body did not arrive in time."),
    (409, "Shore refuses, and nothing has changed."),
    (413, "The body is too large."),
    (429, "The token has too many requests under way."),
    (500, "The request had an effect, and then failed."),
    (503, "Shore is starting, cannot tell whether the token stands, or does not answer."),
    (504, "The outcome is unknown. The audit log shows whether the order took effect."),
    (507, "The order is in force, but shore could not save it."),
];

#[derive(OpenApi)]
#[openapi(
    info(title = "Driftnet", description = "The commands of a Driftnet shore station."),
    components(schemas(Problem)),
    security(("token" = []))
)]
struct Description;

/// The routes for a boat, and for shore's plain port off loopback.
pub fn only_metrics() -> Router<Site> {
    let advice = "only /metrics is served here; shore serves its dashboard on loopback, and over HTTPS on `api.listen`";
    Router::new().route("/metrics", get(dashboard::metrics)).fallback((StatusCode::NOT_FOUND, advice))
}

pub fn all() -> Router<Site> {
    let (api, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(status::status))
        .routes(routes!(status::boats))
        .routes(routes!(status::audit))
        .routes(routes!(status::releases, transfers::publish))
        .routes(routes!(status::rollout, orders::begin))
        .routes(routes!(orders::pause))
        .routes(routes!(orders::resume))
        .routes(routes!(orders::promote))
        .routes(routes!(orders::stage))
        .routes(routes!(orders::roll_back))
        .routes(routes!(orders::retry))
        .routes(routes!(orders::waive))
        .routes(routes!(orders::approve))
        .routes(routes!(orders::two_people))
        .routes(routes!(boats::hold))
        .routes(routes!(boats::ask_for_logs))
        .routes(routes!(boats::log))
        .routes(routes!(history::history))
        .routes(routes!(deliveries::order))
        .routes(routes!(orders::test_notify))
        .routes(routes!(transfers::export))
        .routes(routes!(transfers::records))
        .routes(routes!(transfers::model))
        .routes(routes!(transfers::backup))
        .routes(routes!(tokens::list_tokens, tokens::create_token))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(dashboard::fleet))
        .routes(routes!(dashboard::overview))
        .routes(routes!(dashboard::order))
        .routes(routes!(dashboard::metrics))
        .routes(routes!(control::control))
        .split_for_parts();
    let description = Json(completed(description));
    let api = api.route("/v1/openapi.json", get(|_: Viewer| async { description }));
    dashboard::PAGE.into_iter().fold(api.merge(dashboard::short_paths()), |routes, (path, kind, text)| {
        routes.route(path, get(([(CONTENT_TYPE, kind)], text)))
    })
}

/// Adds what all operations have in common: the token, and the errors.
fn completed(mut description: openapi::OpenApi) -> openapi::OpenApi {
    let components = description.components.get_or_insert_default();
    components.add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    for (status, meaning) in ERRORS {
        let problem = Content::new(Some(Ref::from_schema_name("Problem")));
        let response = ResponseBuilder::new().description(meaning).content("application/json", problem);
        components.responses.insert(status.to_string(), response.into());
    }
    let paths = description.paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.delete]).flatten() {
        let error =
            |(status, _): (u16, _)| (status.to_string(), Ref::from_response_name(status.to_string()).into());
        operation.responses.responses.extend(ERRORS.map(error));
    }
    description
}
