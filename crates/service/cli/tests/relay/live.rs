//! A live rollup's life, on etcd and Garage, in the second of two cells. Each event waits for the one before.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};
use shardproof_lab::cluster::{Role, credentials::RECEIPT_KEY};
use shardproof_lab::operator::check_evidence;
use shardproof_lab::process::{Launch, Process};
use shardproof_local::stores::Stores;
use shardproof_protocol::Identity;
use shardproof_system::KeyFile;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, eventually, in_repository, said};

const FIRST: u64 = 1_204_331;
/// Where each cell's receipts begin.
const ALL: &str = "0,0";
/// The credits that a market pays.
const EARNED: [&str; 4] = ["used", "used_hedge", "spare", "redone"];

/// A shell in the rig's folder, with the tenant's token.
fn shell(rig: &Rig, script: &str) -> Command {
    let (mut shell, service) = (Command::new("bash"), rig.cluster.tenant("tollgate").unwrap());
    shell.args(["-euc", script]).current_dir(rig.path("")).kill_on_drop(true);
    shell.env("SP", env!("CARGO_BIN_EXE_shardproof")).env("TOP", in_repository(""));
    shell.env("SHARDPROOF_URL", service.urls.join(",")).env("SHARDPROOF_TOKEN", service.token);
    shell.env("OPERATOR", rig.cluster.credentials.operator(&[]).unwrap().token);
    shell
}

async fn finish(shell: &mut Command) -> String {
    let output = timeout(PATIENCE, shell.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn json_of(rig: &Rig, script: &str) -> Value {
    serde_json::from_str(&finish(&mut shell(rig, script)).await).unwrap()
}

/// `tests/clients/ledger/sequencer.mts`.
struct Sequencer(Child, Lines<BufReader<ChildStdout>>);

impl Sequencer {
    async fn start(rig: &Rig) -> Self {
        // Packing builds in place, so it takes a copy.
        let install = r#"
            export PATH=$TOP/node_modules/.bin:$PATH
            cp "$TOP"/tests/clients/ledger/* . && cp -r "$TOP/clients/typescript" package
            for name in first second; do circom2 $name.circom --r1cs --wasm -o .; done
            mkdir node_modules && cp -r "$TOP"/node_modules/{@types,undici-types} node_modules
            echo {} > package.json && npm pack ./package && rm -r node_modules
            npm install --offline --no-audit ./shardproof-*.tgz
            tsc --strict --module nodenext --target es2022 --typeRoots "$TOP/node_modules/@types" --types node sequencer.mts
        "#;
        finish(&mut shell(rig, install)).await;
        let mut program = shell(rig, "exec node sequencer.mjs");
        let mut child = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    /// Returns its root after that step.
    async fn does(&mut self, step: &str) -> String {
        self.0.stdin.as_mut().unwrap().write_all(format!("{step}\n").as_bytes()).await.unwrap();
        let answer = timeout(PATIENCE, self.1.next_line()).await;
        answer.ok().and_then(|it| it.ok()?).unwrap_or_else(|| panic!("it could not {step}"))
    }
}

/// Waits until the contract has so many spans, which must end at these roots.
async fn settled(rig: &Rig, roots: &[String]) {
    rig.anvil.await_batches(roots.len()).await;
    assert_eq!(rig.anvil.accepted().await, Vec::from_iter((FIRST..).zip(roots.iter().cloned())));
}

async fn says(relay: &Process, words: &str) {
    eventually(words, async || said(relay).contains(words)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_moves_in_is_reorganized_upgraded_and_restored_and_settles_its_own_root() {
    let mut rig = Rig::start_in_the_second_cell().await;
    let mut sequencer = Sequencer::start(&rig).await;
    let write_verifier = "$SP contract --key verifying.key --out Verifier.sol";
    sequencer.does("register first").await;
    sequencer.does("start").await;
    finish(&mut shell(&rig, write_verifier)).await;
    fs::write(rig.path("public.json"), r#"["1"]"#).unwrap();
    rig.first_batch = FIRST;
    rig.deploy_files().await;
    let (rig, operator) = (&rig, rig.cluster.operator().unwrap().in_cell(1));
    let (anvil, fleet) = (&rig.anvil, &rig.cluster.fleet);
    let relay = rig.relay("relay", 1, "--spans --confirmations 1");

    // The liar is the only worker until it is named.
    fleet.add(vec![Role::Rogue(vec!["--behaviour=garbage".into()])]).unwrap();
    sequencer.does("make").await;
    let is_named = async || operator.verdicts(0).await.is_ok_and(|all| !all.is_empty());
    eventually("the liar is named", is_named).await;
    fleet.add(vec![Role::Worker; 2]).unwrap();
    let (liar, honest) = (fleet.workers()[0].address, &fleet.workers()[1..]);
    let mut roots = vec![sequencer.does("span 0").await];
    settled(rig, &roots).await;

    // The chain drops span 1. Its second post waits, and its relay is dead, when the sequencer rewinds.
    let before = anvil.call("evm_snapshot", json!([])).await;
    sequencer.does("make").await;
    sequencer.does("span 1").await;
    says(&relay, "span 1 accepted").await;
    anvil.call("evm_setAutomine", json!([false])).await;
    anvil.call("evm_revert", json!([before])).await;
    anvil.mine(2).await;
    anvil.await_waiting(1).await;
    relay.kill();
    sequencer.does(&format!("rewind {}", FIRST + 3)).await;
    relay.restart().unwrap();
    says(&relay, "replaces it").await;
    anvil.mine(1).await;
    anvil.call("evm_setAutomine", json!([true])).await;
    settled(rig, &roots).await;

    // The leader dies while it holds the three batches that replace those.
    pay_up_to(rig, 1, ALL).await;
    honest.iter().for_each(|worker| worker.process.freeze());
    sequencer.does("make").await;
    let leader = &rig.cluster.leader_of(1).await.unwrap().process;
    leader.kill();
    honest.iter().for_each(|worker| worker.process.thaw());
    roots.push(sequencer.does("span 1").await);
    settled(rig, &roots).await;
    leader.restart().unwrap();

    // The circuit changes before the contract has heard of it.
    sequencer.does("register second").await;
    sequencer.does("make").await;
    roots.push(sequencer.does("span 2").await);
    says(&relay, &format!("for the contract's {}", FIRST + 2)).await;
    finish(&mut shell(rig, write_verifier)).await;
    rig.change_circuit(FIRST + 2);
    settled(rig, &roots).await;

    // Old data goes. After the backup a span settles, and the market pays for all so far.
    sequencer.does(&format!("delete {}", FIRST + 6)).await;
    let stores = rig.cluster.stores.as_ref().unwrap();
    let backup = "$SP backup --dir coordinator-0 --out backup";
    finish(shell(rig, backup).envs(stores.environment())).await;
    sequencer.does("make").await;
    roots.push(sequencer.does("span 3").await);
    settled(rig, &roots).await;
    pay_up_to(rig, 3, ALL).await;
    fs::rename(rig.path("new.json"), rig.path("paid.json")).unwrap();

    // Both stores are lost.
    rig.cluster.coordinators.iter().for_each(|it| it.process.kill());
    stores.etcd.iter().chain(&stores.garage).for_each(|member| member.kill());
    let empty = Stores::start(&rig.path("new-stores")).await.unwrap();
    let restore = "$SP restore --dir coordinator-0 --replace --accept-loss --from backup";
    finish(shell(rig, restore).envs(empty.environment())).await;
    for coordinator in &rig.cluster.coordinators {
        let variables = empty.environment().into_iter();
        let moved =
            |launch| variables.fold(launch, |it: Launch, (name, value)| it.env(name, value));
        coordinator.process.restart_once_with(moved).unwrap();
    }
    sequencer.does(&format!("resend {}", FIRST + 9)).await;
    sequencer.does("span 3").await;
    sequencer.does("make").await;
    roots.push(sequencer.does("span 4").await);
    settled(rig, &roots).await;

    // A new relay finds its place with no option, though the first spans are gone.
    relay.kill();
    sequencer.does("make").await;
    roots.push(sequencer.does("span 5").await);
    rig.run(0, &format!("--spans --until {}", FIRST + 6)).await;
    settled(rig, &roots).await;
    assert_eq!(anvil.sent(1).await, 7, "six spans, and the transaction that did nothing");

    for verdict in operator.verdicts(0).await.unwrap() {
        assert_eq!(verdict.worker, liar);
        check_evidence(&operator, &verdict).await.unwrap();
    }
    let fork = json_of(rig, "! $SP receipts --token $OPERATOR --json --resume paid.json").await;
    pay_up_to(rig, 5, fork["forked_at"].as_str().unwrap()).await;
}

/// Waits until the market owes each worker just what that worker's own payslips say. The market has
/// any `paid.json`, and reads the receipts `from` these numbers on. Those two must cover `span` and
/// all before it, even what is deleted.
async fn pay_up_to(rig: &Rig, span: u64, from: &str) {
    let signer = Identity::load(rig.cluster.credentials.file(RECEIPT_KEY)).unwrap().address();
    let script = format!(
        "set -f; $SP receipts --token $OPERATOR --json --from {from} > new.json
        tally() {{ $SP tally --json --signer {signer} $@; }}
        if [ -e paid.json ]; then
            echo [$(cat paid.json), $(cat new.json), $(tally paid.json), $(tally new.json --paid paid.json)]
        else
            echo [[], $(cat new.json), {{}}, $(tally new.json)]
        fi"
    );
    let wanted = BTreeSet::from_iter((0..=span).chain(FIRST..FIRST + 3 * (span + 1)));
    let agree = async || {
        let books = json_of(rig, &script).await;
        let (feeds, tallies) = books.as_array().unwrap().split_at(2);
        let receipts = feeds.iter().flat_map(|it| it.as_array().unwrap());
        let numbers = receipts.filter_map(|it| it["receipt"]["receipt"]["batch"].as_u64());
        let mut agree = BTreeSet::from_iter(numbers) == wanted;
        for (number, worker) in rig.cluster.fleet.workers().iter().enumerate() {
            let sums = tallies.iter().flat_map(|it| [&it["proved_cost"], &it["unproved_cost"]]);
            let costs = sums.map(|sum| &sum[worker.address.to_string()]);
            let costs = costs.flat_map(|it| EARNED.map(|credit| it[credit].as_u64().unwrap_or(0)));
            let pay: u64 = costs.sum();
            if number == 0 {
                assert_eq!(pay, 0, "the liar");
                continue;
            }
            // It fails if a payslip lacks work that the service had accepted.
            let own = json_of(rig, &format!("$SP earnings --json --dir workers/{number}")).await;
            agree &= own["earned"] == pay && pay <= own["computed_cost"].as_u64().unwrap();
        }
        agree
    };
    eventually("each worker is paid once for its work", agree).await;
}
