//! What a call does not take is refused, and changes nothing.

use serde_json::json;
use shardproof_protocol::api::ErrorCode;

use crate::service::{SMALL, Service, Shape, code, names};

#[tokio::test]
async fn a_skip_that_names_another_tenant_skips_nothing() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for (query, body) in [("?tenant=bob", ""), ("", r#"{"tenant":"bob"}"#), ("", "tenant=bob")] {
        let reply = service.call("alice", &format!("POST /v1/batches/7/skip{query}"), body).await;
        assert_eq!(reply.refusal(), "400 bad_request");
    }
    assert_eq!(code(service.alice.status(7).await), ErrorCode::NotFound);
    let twice = service.get("alice", "/v1/batches?tenant=bob&tenant=bob").await;
    assert_eq!(twice.refusal(), "400 bad_request");
    for nothing in ["", "null", "{}\n"] {
        service.call("alice", "POST /v1/batches/7/skip", nothing).await.ok();
    }
}

#[tokio::test]
async fn no_operation_takes_a_parameter_or_a_body_that_it_does_not_document() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    for operation in service.document.operations() {
        let request = format!("{} {}", operation.method, operation.path.replace(['{', '}'], ""));
        let names = ["tenant", "from", "wait_ms", "waitms"].into_iter();
        for name in names.filter(|name| !operation.takes(name)) {
            let reply = service.call("alice", &format!("{request}?{name}=1"), "").await;
            assert_eq!(reply.refusal(), "400 bad_request");
            assert!(reply.text().contains("takes no parameter"), "{request}: {}", reply.text());
        }
        if operation.description["requestBody"].is_null() {
            let reply = service.call("alice", &request, r#"{"batch":1}"#).await;
            assert!(reply.text().contains("takes no body"), "{request}: {}", reply.text());
        }
    }
}

#[tokio::test]
async fn an_unknown_field_is_refused_at_any_depth() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (upload, slices) = (service.open(0, 0).await, service.slices(&service.witness(0)).await);
    service.put_slices(&upload, &slices).await.ok();
    let mut names = names(&slices);
    names[1]["tenant"] = json!("bob");
    let flaw = json!({ "unsatisfied": { "gate": 1, "tenant": "bob" } });
    let bad = json!({ "bad": { "digest": service.circuit, "flaw": flaw } });
    let submission = |witness| json!({ "public": service.public(0), "witness": witness });
    for (call, body) in [
        ("submit", submission(json!({ "slices": names }))),
        ("submit", submission(bad)),
        ("grants", json!({ "digest": service.circuit, "slices": names })),
    ] {
        let reply = service.call("alice", &format!("POST {upload}/{call}"), body.to_string()).await;
        assert_eq!(reply.refusal(), "400 bad_request");
        assert!(reply.text().contains("tenant"), "{}", reply.text());
    }
    assert_eq!(code(service.alice.status(0).await), ErrorCode::NotFound);
}
