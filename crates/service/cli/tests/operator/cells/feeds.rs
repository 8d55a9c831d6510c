//! Feeds, pay and counts.

use std::fs::{self, File};
use std::process::Command;

use serde_json::{Value, json};
use shardproof_lab::cluster::{Role, credentials::RECEIPT_KEY};
use shardproof_lab::operator::check_evidence;
use shardproof_protocol::api::{Credit, ErrorCode};
use shardproof_protocol::{Id, Identity, JobName, Note, Payslip, Says, SignedNote};
use shardproof_system::KeyFile;

use super::{Service, TENANTS, places};
use crate::metrics::{promtool, sample};
use crate::rig::{get, in_repository, until};

/// What a script prints, in which `$TOP` is the top of the repository.
fn shell(service: &Service, script: &str) -> String {
    let mut command = Command::new("bash");
    command.args(["-euc", script]).current_dir(service.folder.path(""));
    command.env("TOP", in_repository("")).env("PROGRAM", env!("CARGO_BIN_EXE_shardproof"));
    command
        .env("SHARDPROOF_URL", &service.cluster.urls()[0])
        .env("SHARDPROOF_TOKEN", service.token());
    let output = command.env("SHARDPROOF_CACHE", "cache").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_market_that_reads_as_documented_pays_for_every_cell_though_one_is_added() {
    let mut service = Service::start(1, 3).await;
    service.prove(0).await;
    service.save("1.json", &service.call(0, "receipts"));
    service.operator.add_cells(3).await.unwrap();
    service.add_tenant().await;
    service.add_tenant().await;
    for feed in ["receipts", "receipts?from=1", "receipts.csv", "verdicts", "verdicts.csv"] {
        let (status, refusal) = service.get(&format!("/v1/{feed}")).await;
        assert!(status == 400 && refusal.contains("3 cells"), "{feed}: {status} {refusal}");
    }
    assert_eq!(service.operator.receipts(1).await.unwrap_err().code(), Some(ErrorCode::BadRequest));
    service.call(2, "receipts --from 1");
    service.call(2, "receipts --cell 3");

    for cell in [1, 1, 0] {
        service.prove(cell).await;
    }
    let second = service.call(0, "receipts --resume 1.json");
    assert_eq!(places(&second), [(0, 1), (1, 0), (1, 1)].into());
    service.save("2.json", &second);
    for cell in [2, 1] {
        service.prove(cell).await;
    }
    let third = service.call(0, "receipts --resume 1.json 2.json");
    assert_eq!(places(&third), [(1, 2), (2, 0)].into());
    assert_eq!(third, service.call(0, "receipts --from 2,2,0"));
    service.save("3.json", &third);

    let all = service.operator.receipts(0).await.unwrap();
    let receipts = all.iter().map(|it| &it.receipt.receipt);
    let owed = receipts.flat_map(|it| {
        it.workers.iter().flat_map(|own| &own.lines).map(|line| it.cost(line.barrier))
    });
    let paid =
        ["1.json --from 0", "2.json --paid 1.json", "3.json --paid 1.json 2.json"].map(|files| {
            let due = service.check(0, &format!("tally {files}"));
            let workers = due["proved_cost"].as_object().unwrap().values();
            workers
                .flat_map(|it| it.as_object().unwrap().values())
                .filter_map(Value::as_u64)
                .sum::<u64>()
        });
    assert_eq!((all.len(), paid.iter().sum::<u64>()), (6, owed.sum()));
    let gap = service.check(1, "tally 3.json --paid 1.json");
    assert_eq!((&gap["cell"], &gap["receipt"]), (&json!(1), &json!(2)));

    let table = shell(&service, r#""$PROGRAM" receipts --csv"#);
    let mut cells = Vec::from_iter(table.lines().filter_map(|row| row.rsplit(',').next()));
    cells.dedup();
    assert_eq!(cells, ["cell", "0", "1", "2"]);

    // Each client reads all, and resumes after cell 0's receipts and the first of cell 1.
    assert_eq!(service.operator.receipts_after(&all[..3]).await.unwrap(), all[3..]);
    let python = r#"PYTHONPATH="$TOP/clients/python/src" python3 -B -c '
import json, shardproof
client = shardproof.Client()
feed = list(client.receipts())
print(json.dumps([feed, list(client.receipts(feed[:3])), list(client.verdicts())]))'"#;
    let typescript = r#"
        "$TOP/node_modules/.bin/tsc" --project "$TOP/clients/typescript" --outDir client
        echo '{"type": "module"}' > client/package.json
        node --input-type module -e '
            const client = new (await import("./client/index.js")).Client();
            const list = async (entries) => { const all = []; for await (const it of entries) all.push(it); return all; };
            const feed = await list(client.receipts());
            console.log(JSON.stringify([feed, await list(client.receipts(feed.slice(0, 3))), await list(client.verdicts())]));'"#;
    for script in [python, typescript] {
        let read: Value = serde_json::from_str(&shell(&service, script)).unwrap();
        assert_eq!(read, json!([all, all[3..], []]));
    }

    // A payslip's number shows a lost run only if another run has that number in the same cell.
    let key = Identity::load(service.cluster.credentials.file(RECEIPT_KEY)).unwrap();
    for (cell, status) in [(1, 0), (2, 1)] {
        let lines = vec![(0, 0, Credit::Used)];
        let says = Says::Payslip(Payslip { cell, receipt: 1, proved: true, costs: vec![5], lines });
        let job = JobName { tenant: TENANTS[cell as usize].into(), batch: 9, run: Id([9; 16]) };
        let note = Note { worker: key.address(), job, says, terms: None };
        service.save("claim.json", &json!([SignedNote::sign(&key, note)]));
        service.check(status, "claim claim.json --receipts 1.json 2.json 3.json");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_verdict_its_evidence_and_the_counts_are_found_in_any_cell() {
    let service = Service::start(3, 0).await;
    let (operator, fleet) = (&service.operator, &service.cluster.fleet);
    fleet.add(vec![Role::Rogue(["--behaviour", "garbage"].map(String::from).into())]).unwrap();
    let convict = async {
        until("a verdict", async || operator.verdicts(0).await.unwrap().len() == 1).await;
        fleet.add(vec![Role::Worker]).unwrap();
    };
    tokio::join!(service.prove(2), convict);
    service.prove(0).await;

    let verdicts = operator.verdicts(0).await.unwrap();
    assert_eq!((verdicts[0].cell, json!(verdicts)), (2, service.call(0, "verdicts --from 0")));
    assert_eq!(operator.verdicts_after(&verdicts).await.unwrap(), []);
    check_evidence(operator, &verdicts[0]).await.unwrap();
    assert_eq!(service.get(&format!("/v1/evidence/{}", "0".repeat(64))).await.0, 404);
    for (tenant, expected) in [("east", json!(verdicts)), ("north", json!([]))] {
        let token = service.cluster.tenant(tenant).unwrap().token;
        let (_, own) = get(&service.cluster.coordinators[0], "/v1/verdicts", &token).await;
        assert_eq!(serde_json::from_str::<Value>(&own).unwrap(), expected);
    }
    let foreign = service.tenants[0].client.evidence(verdicts[0].evidence).await;
    assert_eq!(foreign.unwrap_err().code(), Some(ErrorCode::NotFound));

    let (all, first) =
        (operator.overview().await.unwrap(), operator.in_cell(0).overview().await.unwrap());
    assert_eq!([all.proofs, all.verdicts, first.proofs, first.verdicts], [2, 1, 1, 0]);
    let (_, page) = service.get("/metrics").await;
    fs::write(service.folder.path("metrics"), &page).unwrap();
    promtool("check metrics", File::open(service.folder.path("metrics")).unwrap());
    let of_cells =
        |name| [0, 1, 2].map(|cell| sample(&page, &format!("{name}{{cell=\"{cell}\"}}")));
    assert_eq!(
        ["leader", "proofs_total", "verdicts_total"].map(of_cells),
        [[1., 1., 1.], [1., 0., 1.], [0., 0., 1.]]
    );

    let address = service.cluster.dashboard().unwrap();
    shell(&service, &format!(r#"node "$TOP/tests/dashboard/cells.mjs" '{address}'"#));
    service.folder.run(0, "evidence verify cell-2-verdict-0.evidence");

    let coordinator = &service.cluster.coordinators[0];
    coordinator.process.kill();
    fs::remove_dir_all(coordinator.disk.join("cells/1")).unwrap();
    coordinator.process.restart().unwrap();
    shell(&service, &format!(r#"node "$TOP/tests/dashboard/cells.mjs" '{address}' 1"#));
}
