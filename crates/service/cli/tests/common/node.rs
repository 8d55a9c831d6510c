//! A proxy that imitates a hosted node.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::{Json, Router, http::StatusCode};
use serde_json::Value;
use tokio::net::TcpListener;

/// Its URL. `admits` may change each request, or have it refused as one too many.
pub async fn hosted(node: &str, admits: impl FnMut(&mut Value) -> bool + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, node) = (format!("http://{}", listener.local_addr().unwrap()), node.to_owned());
    let (admits, http) = (Arc::new(Mutex::new(admits)), reqwest::Client::new());
    let answer = move |Json(mut request): Json<Value>| async move {
        if !admits.lock().unwrap()(&mut request) {
            return Err(StatusCode::TOO_MANY_REQUESTS);
        }
        let passed = async { http.post(node).json(&request).send().await?.json::<Value>().await };
        passed.await.map(Json).or(Err(StatusCode::BAD_GATEWAY))
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    url
}

/// Admits so many calls in each second.
pub fn limit(calls: u32) -> impl FnMut(&mut Value) -> bool {
    let (start, mut used) = (Instant::now(), (0, 0));
    move |_| {
        let second = start.elapsed().as_secs();
        used = (second, if used.0 == second { used.1 + 1 } else { 1 });
        used.1 <= calls
    }
}
