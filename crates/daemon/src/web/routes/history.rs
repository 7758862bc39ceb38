//! Which model each boat ran when.

use axum::{
    Json,
    extract::Query,
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use driftnet_control::{
    Client,
    history::{History, HistoryArgs, Unanswerable, to_csv},
};
use driftnet_release::TrackName;
use serde::Deserialize;
use utoipa::IntoParams;

use super::orders::{as_bad_request, or_not_found};
use crate::web::site::{HttpError, Lane, MayLook, Status};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// The track that this is about, if not the default one.
    #[param(value_type = Option<String>)]
    track: Option<TrackName>,
    /// Only these boats, by name, with commas between them.
    boats: Option<String>,
    /// One time, such as 2026-03-10T14:05Z or "3h ago".
    at: Option<String>,
    /// The start of a period. If nothing else narrows the question, the default is "7d ago".
    since: Option<String>,
    /// The end of a period.
    until: Option<String>,
    /// Only when the boats ran this version, or may have.
    version: Option<u32>,
    /// Also give the health that they reported. With `csv`, give only that.
    health: Option<bool>,
    /// Answer with CSV.
    csv: Option<bool>,
}

/// Which model each boat ran when. Role: view.
#[utoipa::path(
    get, path = "/v1/history", tag = "boats",
    params(Asked),
    responses((
        status = 200, description = "What `history --json` or `history --csv` prints.",
        content((History = "application/json"), (String = "text/csv"))
    ))
)]
pub async fn history(
    MayLook(mut holder): MayLook,
    Query(asked): Query<Asked>,
) -> Result<Response, HttpError> {
    let Asked { track, boats, at, since, until, version, health, csv } = asked;
    let boats = boats.iter().flat_map(|names| names.split(',')).map(String::from).collect();
    let [at, since, until] = [at, since, until].map(|time| time.map(with_its_plus));
    let health = health == Some(true);
    let question =
        HistoryArgs { boats, at, since, until, version, health }.parse().map_err(as_bad_request)?;
    holder.track = track;
    let answer = move |shore: &Client| {
        let history = or_not_found(shore, None, shore.history(question).map_err(with_status))?;
        Ok(match csv {
            Some(true) => {
                ([(CONTENT_TYPE, "text/csv; charset=utf-8")], to_csv(&history, health)?).into_response()
            }
            _ => Json(history).into_response(),
        })
    };
    holder.ask(Lane::Question, answer).await
}

/// In a URL, the plus of `14:05+01:00` stands for a space unless it is escaped.
fn with_its_plus(time: String) -> String {
    let is_offset =
        |word: &str| word.starts_with(['0', '1']) && word.bytes().all(|it| it.is_ascii_digit() || it == b':');
    match time.rsplit_once(' ') {
        Some((clock, offset)) if clock.contains(':') && is_offset(offset) => format!("{clock}+{offset}"),
        _ => time,
    }
}

fn with_status(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Unanswerable::NoSuchBoat(_)) => Status(StatusCode::NOT_FOUND, error.to_string()).into(),
        Some(_) => Status(StatusCode::BAD_REQUEST, error.to_string()).into(),
        None => error,
    }
}
