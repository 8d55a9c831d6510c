//! The OpenAPI document is true: every reply in these tests is checked against it, and every
//! operation in it is seen to succeed.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use shardproof_lab::cluster::Role;

use crate::service::{Reply, SMALL, Service, Shape, eventually, names, pack};

pub struct Document(Value);

pub struct Operation<'a> {
    pub method: String,
    pub path: &'a str,
    pub description: &'a Value,
}

impl Operation<'_> {
    pub fn takes(&self, parameter: &str) -> bool {
        let mut all = self.description["parameters"].as_array().into_iter().flatten();
        all.any(|each| each["in"] == "query" && each["name"] == parameter)
    }
}

impl Document {
    pub async fn fetch(url: &str) -> Self {
        let text =
            reqwest::get(format!("{url}/openapi.json")).await.unwrap().bytes().await.unwrap();
        let mut document: Value = serde_json::from_slice(&text).unwrap();
        // A field that the document does not know is a lie too.
        for (name, schema) in document["components"]["schemas"].as_object_mut().unwrap() {
            // A ready Registration is a CircuitInfo with one more field.
            if schema["type"] == "object" && name != "CircuitInfo" {
                schema["additionalProperties"] = false.into();
            }
        }
        Self(document)
    }

    pub fn operations(&self) -> impl Iterator<Item = Operation<'_>> {
        self.0["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
            let methods = methods.as_object().unwrap().iter();
            methods.map(|(method, description)| Operation {
                method: method.to_uppercase(),
                path,
                description,
            })
        })
    }

    /// Returns the operation that the call was, if it was one.
    pub fn check(&self, method: &str, path: &str, reply: &Reply) -> Option<String> {
        let path = path.split('?').next().unwrap();
        let fits = |template: &str| {
            template.split('/').count() == path.split('/').count()
                && template
                    .split('/')
                    .zip(path.split('/'))
                    .all(|(t, p)| t == p || t.starts_with('{'))
        };
        let operation = self.operations().find(|each| each.method == method && fits(each.path))?;
        let response = &operation.description["responses"]
            [if reply.status == 200 { "200" } else { "default" }];
        let media = reply.headers["content-type"].to_str().unwrap().split(';').next().unwrap();
        let mut schema = response["content"][media]["schema"].clone();
        assert!(schema.is_object(), "{method} {path} gave {media}, which is not documented");
        if media == "application/json" {
            schema["components"] = self.0["components"].clone();
            let body = serde_json::from_slice(&reply.body).unwrap();
            let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
            compiler.add_resource("urn:reply", schema).unwrap();
            let schema = compiler.compile("urn:reply", &mut schemas).unwrap();
            schemas
                .validate(&body, schema)
                .unwrap_or_else(|error| panic!("{method} {path}: {error:#}"));
        }
        Some(format!("{method} {}", operation.path))
    }
}

#[tokio::test]
async fn every_operation_succeeds_as_documented() {
    let service = Service::start(Shape { workers: 0, ..SMALL }).await;
    let (circuit, liar) =
        (service.circuit, Role::Rogue(vec!["--behaviour".into(), "lie:open".into()]));
    let file = std::fs::read(service.folder.path("circuit")).unwrap();
    assert_eq!(service.call("alice", "POST /v1/circuits", file).await.ok()["state"], "ready");

    let whole = format!("PUT /v1/batches/0/witness?circuit={circuit}&deadline_s=600");
    service.call("alice", &whole, service.witness_bytes(0)).await.ok();
    assert_eq!(
        service.call("alice", "POST /v1/batches/0/cancel", "").await.ok()["state"],
        "failed"
    );
    service.call("alice", "POST /v1/batches/0/retry", "").await.ok();
    service.cluster.fleet.add(vec![liar]).unwrap();
    let convicted = async || service.get("market", "/v1/verdicts").await.ok() != json!([]);
    eventually("a verdict", convicted).await;
    service.cluster.fleet.add(vec![Role::Worker]).unwrap();

    let upload = service.open(1, 1).await;
    service.get("alice", &upload).await.ok();
    service
        .call("alice", &format!("PUT {upload}/witness?offset=0"), service.witness_bytes(1))
        .await
        .ok();
    service.call("alice", "POST /v1/batches/2/skip", "").await.ok();
    let (upload, slices) = (service.open(3, 3).await, service.slices(&service.witness(3)).await);
    assert_eq!(service.get("alice", &format!("{upload}/turn?held=true")).await.ok()["held"], false);
    // So the slice of the pack that the tenant names below is durable.
    for part in [&slices[..1], &slices[1..]] {
        assert_eq!(service.put_slices(&upload, part).await.ok(), names(part));
    }
    for step in ["grants", "stored"] {
        service.call("alice", &format!("POST {upload}/{step}"), pack(&slices[..1]).0).await.ok();
    }
    service.submit_slices(&upload, 3, &slices).await.ok();
    service.proved(3, 3).await;

    let circuit = format!("/v1/circuits/{circuit}");
    for path in ["/v1/circuits", &circuit, &format!("{circuit}/verifying-key"), "/v1/proofs?from=0"]
    {
        service.get("alice", path).await.ok();
    }
    service.get("alice", "/v1/key-making").await.ok();
    service.get("alice", "/v1/seen").await.ok();
    for part in ["sources/0", "best-chunk-size"] {
        service.get("alice", &format!("{circuit}/{part}")).await.ok();
    }
    for path in ["", "/0", "/0/proof", "/0/timeline", "/0/seen"] {
        service.get("alice", &format!("/v1/batches{path}")).await.ok();
    }
    for path in ["/healthz", "/readyz", "/v1/cells", "/v1/workers", "/v1/tenants", "/v1/overview"] {
        service.get("operator", path).await.ok();
    }
    let revocation = json!({ "worker": format!("0x{:040}", 0), "expires": 1 }).to_string();
    assert_eq!(service.call("alice", "POST /v1/revocations", &*revocation).await.status, 403);
    service.call("operator", "PUT /v1/cells", r#"{"count": 1}"#).await.ok();
    service.call("market", "POST /v1/revocations", revocation).await.ok();
    service.get("market", "/v1/capacity").await.ok();
    let drain = json!({ "workers": [format!("0x{:040}", 0)], "seconds": 1 }).to_string();
    service.call("market", "POST /v1/drains", drain).await.ok();
    check_feeds(&service).await;
    service.get("operator", "/v1/usage?from=2020-02-29").await.ok();
    assert_eq!(service.get("alice", "/v1/usage.csv").await.text().lines().count(), 2);

    let sum = service.register_sum("alice").await;
    for part in ["calculator", "calculator/wasm"] {
        service.get("alice", &format!("/v1/circuits/{sum}/{part}")).await.ok();
    }
    service.call("alice", &format!("PUT /v1/batches/4/inputs?circuit={sum}"), "{}").await.ok();
    let stated = r#"{"public": ["0"], "inputs": [{}]}"#;
    service
        .call("alice", &format!("PUT /v1/batches/4/stated-inputs?circuit={sum}"), stated)
        .await
        .ok();
    service.call("alice", &format!("DELETE /v1/circuits/{sum}"), "").await.ok();
    service.get("alice", "/v1/uploads").await.ok();
    service.call("alice", &format!("DELETE {upload}"), "").await.ok();

    service.call("alice", "PUT /v1/spans", r#"{"mode": "both", "from": 0}"#).await.ok();
    service.call("alice", "PUT /v1/spans/0", r#"{"first": 0, "last": 0}"#).await.ok();
    service.get("alice", "/v1/spans").await.ok();

    service.call("bob", "POST /v1/start", r#"{"batch": 7, "after": 0}"#).await.ok();
    service.call("alice", "POST /v1/rewind", r#"{"batch": 0, "after": 0}"#).await.ok();
    for path in ["/v1/generation", "/v1/generations", "/v1/batches/0/proof?generation=0"] {
        service.get("alice", path).await.ok();
    }

    service.call("bob", "POST /v1/delete", r#"{"before": 7}"#).await.ok();
    service.get("bob", "/v1/deleted").await.ok();
    service.edit_tokens(|tokens| drop(tokens.tenants.remove("bob"))).await;
    service.call("operator", "DELETE /v1/tenant?tenant=bob", "").await.ok();

    let mut exercised = service.exercised.lock().unwrap().clone();
    // It never ends, so `jobs` reads it by itself.
    exercised.insert("GET /v1/events".into());
    let documented =
        service.document.operations().map(|each| format!("{} {}", each.method, each.path));
    assert_eq!(exercised, documented.collect::<BTreeSet<_>>());
}

/// Four runs have ended, and one worker was convicted in a job of Alice's.
async fn check_feeds(service: &Service) {
    let market = service.impatient("market");
    eventually("four receipts", async || market.receipts(0).await.unwrap().len() == 4).await;
    let receipts = market.receipts(0).await.unwrap();
    assert!(
        receipts
            .iter()
            .zip(0..)
            .all(|(entry, number)| entry.number == number && entry.receipt.verify())
    );
    assert_eq!(service.get("market", "/v1/receipts?from=2").await.ok(), json!(receipts[2..]));
    let workers = receipts.iter().flat_map(|entry| &entry.receipt.receipt.workers);
    let csv = service.get("market", "/v1/receipts.csv").await.text();
    assert_eq!(csv.lines().count(), 1 + workers.map(|worker| worker.lines.len()).sum::<usize>());

    let verdicts = market.verdicts(0).await.unwrap();
    let [verdict] = &verdicts[..] else { panic!("{verdicts:?}") };
    assert_eq!(market.verdicts(1).await.unwrap(), []);
    let csv = service.get("market", "/v1/verdicts.csv").await.text();
    let cells: Vec<Vec<_>> = csv.lines().map(|line| line.split(',').collect()).collect();
    for (column, cell) in cells[0].iter().zip(&cells[1]) {
        assert_eq!(json!(verdict)[column].to_string().trim_matches('"'), *cell);
    }

    let evidence = format!("/v1/evidence/{}", verdict.evidence);
    assert_eq!(service.alice.verdicts(0).await.unwrap(), verdicts);
    assert_eq!(
        service.get("alice", &evidence).await.body,
        market.evidence(verdict.evidence).await.unwrap()
    );
    assert_eq!(service.get("bob", "/v1/verdicts").await.ok(), json!([]));
    assert_eq!(service.get("bob", "/v1/verdicts.csv").await.text().lines().count(), 1);
    assert_eq!(service.get("bob", &evidence).await.refusal(), "404 not_found");

    let at = format!("--url {} --token {}", service.cluster.urls()[0], service.token("market"));
    service.folder.run(0, &format!("evidence fetch {} --out bundle {at}", verdict.evidence));
    assert_eq!(service.folder.run(0, "evidence verify bundle")["worker"], json!(verdict.worker));
}
