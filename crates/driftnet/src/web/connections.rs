//! Anyone may connect, and each connection takes a descriptor that a revert may need. So there are only so many.
//! A new one closes the oldest, so that holding them all does not shut the operator out either.

use std::{collections::VecDeque, time::Duration};

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tokio::{net::TcpListener, task::JoinHandle, time};

/// A browser opens six. A daemon usually has 1,024 descriptors.
const MOST: usize = 64;
/// For a request's head, and so about what a connection can take of memory.
const BUFFER_SIZE: usize = 32 << 10;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub async fn serve(listener: TcpListener, routes: Router) {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            time::sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        open.retain(|connection| !connection.is_finished());
        if open.len() == MOST
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
            // Only now is its descriptor closed.
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(routes.clone());
        let connection =
            http1::Builder::new().max_buf_size(BUFFER_SIZE).serve_connection(TokioIo::new(stream), service);
        open.push_back(tokio::spawn(connection));
    }
}
