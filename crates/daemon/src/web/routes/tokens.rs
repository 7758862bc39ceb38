//! Making, listing and revoking tokens.

use axum::{Json, extract::Path, http::StatusCode};
use driftnet_control::{
    Client, Refused,
    operations::{
        status::Marked,
        tokens::{self, Created, NewToken, Revoked, Tokens},
    },
};

use crate::web::site::{HttpError, Input, Lane, MayAdminister, Status};

/// The valid tokens. Role: admin.
#[utoipa::path(
    get, path = "/v1/tokens", tag = "tokens",
    responses((status = 200, description = "The tokens, without their secrets.", body = Tokens))
)]
pub async fn list_tokens(MayAdminister(holder): MayAdminister) -> Result<Json<Marked<Tokens>>, HttpError> {
    holder.ask(Lane::Question, tokens::list).await.map(Json)
}

/// Make a token. Role: admin.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "tokens",
    request_body = NewToken,
    responses((status = 201, description = "The token, which is never shown again.", body = Created))
)]
pub async fn create_token(
    MayAdminister(holder): MayAdminister,
    Input(new): Input<NewToken>,
) -> Result<(StatusCode, Json<Created>), HttpError> {
    let create = |shore: &Client| new.create(shore).and_then(|(created, synced)| synced.map(|()| created));
    Ok((StatusCode::CREATED, Json(holder.ask(Lane::Order, create).await?)))
}

/// Revoke a token. Any shore takes this. Role: admin.
#[utoipa::path(
    delete, path = "/v1/tokens/{name}", tag = "tokens",
    params(("name" = String, Path, description = "The token's name.")),
    responses((status = 200, description = "The token is revoked.", body = Revoked))
)]
pub async fn revoke_token(
    MayAdminister(holder): MayAdminister,
    Path(name): Path<String>,
) -> Result<Json<Revoked>, HttpError> {
    // Shore refuses a revocation only if it knows no such token.
    let not_found = |error: anyhow::Error| match error.is::<Refused>() {
        true => Status(StatusCode::NOT_FOUND, error.to_string()).into(),
        false => error,
    };
    holder
        .ask(Lane::Urgent, move |shore: &Client| tokens::revoke(shore, name).map_err(not_found))
        .await
        .map(Json)
}
