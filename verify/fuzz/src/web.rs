//! One connection to the dashboard, from the first byte of HTTP. The word `TOKEN` stands for the true one.

use std::sync::LazyLock;

use axum::Router;
use driftnet::{Access, Session, Snapshots};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tokio::runtime::{Builder, Runtime};

use crate::reply::{CONFIG, answer_with, shore_status};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static SITE: LazyLock<(Router, String)> = LazyLock::new(|| {
    let (mut snapshots, token) = (Snapshots::new(&CONFIG), Session::random());
    answer_with(shore_status());
    snapshots.refresh();
    // Until shore has read its tokens, every order waits for them.
    let access = Access::default();
    access.update(&Default::default(), true, None, Vec::new());
    (snapshots.plain_routes(Some(token), &access), token.to_string())
});

pub fn run(input: &[u8]) {
    let (routes, token) = &*SITE;
    let request = match input.windows(5).position(|word| word == b"TOKEN") {
        Some(at) => [&input[..at], token.as_bytes(), &input[at + 5..]].concat(),
        None => input.to_vec(),
    };
    let wire = TokioIo::new(tokio::io::join(&request[..], tokio::io::sink()));
    let service = TowerToHyperService::new(routes.clone());
    let _ = RUNTIME.block_on(http1::Builder::new().half_close(true).serve_connection(wire, service));
}

pub fn seeds() -> Vec<Vec<u8>> {
    let host = "HTTP/1.1\r\nHost: 127.0.0.1:7474\r\nOrigin: http://127.0.0.1:7474\r\n";
    let post = |path: &str, order: String| {
        let headers = "Authorization: Bearer TOKEN\r\nContent-Type: application/json\r\nContent-Length:";
        format!("POST /v1/{path} {host}{headers} {}\r\n\r\n{order}", order.len())
    };
    let orders = crate::control::orders().map(|order| post("order", serde_json::to_string(&order).unwrap()));
    let pages = ["/", "/v1/fleet", "/v1/overview", "/v1/history?boats=1&since=3h%20ago&version=2", "/metrics", "/main.js"].map(|path| format!("GET {path} {host}Authorization: Bearer TOKEN\r\n\r\n"));
    let others = [
        ("releases/2/rollout", r#"{"stages":[3,"25%"],"soak":"5m","metric":["latency:lower:20"]}"#),
        ("releases/2/stage?track=sonar", r#"{"percent":3,"only":["gpu"]}"#),
        ("tokens", r#"{"name":"ci","role":"view"}"#),
        ("releases/2/approve", r#"{"digest":"00ff","plan":{"stages":[3,25,100]}}"#),
        ("releases/2/waive", r#"{"boats":["1"]}"#),
        ("deliveries", r#"{"order":"cap","percent":30,"length":"1h"}"#),
        ("two-people", r#"{"required":true}"#),
        ("control", ""),
    ];
    let others = others.map(|(path, body)| post(path, body.into()));
    pages.into_iter().chain(orders).chain(others).map(String::into_bytes).collect()
}
