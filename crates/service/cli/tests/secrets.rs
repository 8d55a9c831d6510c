//! No message repeats a key, a token or a password, whatever the mistake.

use std::fs;
use std::process::{Output, Stdio};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri};
use shardproof_lab::scratch::Scratch;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::time::timeout;

const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const KEY: &str = "7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c7c";
/// Only there to end a test that would hang.
const FOR_EVER: Duration = Duration::from_secs(120);

/// A shell in a folder of its own. `$NODE` is the host of a node that refuses each call, and repeats its path and its headers.
struct Shell {
    folder: Scratch,
    node: String,
}

impl Shell {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = listener.local_addr().unwrap().to_string();
        let refuse = async |uri: Uri, headers: HeaderMap| {
            (StatusCode::UNAUTHORIZED, format!("no such key: {uri} {headers:?}"))
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse)).into_future());
        Self { folder: Scratch::new(), node }
    }

    fn command(&self, script: &str) -> Command {
        let mut shell = Command::new("bash");
        shell.args(["-c", script]).current_dir(&self.folder).kill_on_drop(true);
        shell.env("SP", env!("CARGO_BIN_EXE_shardproof")).env("TOP", TOP).env("KEY", KEY);
        shell.env("NODE", &self.node).env("SHARDPROOF_CONTRACT", format!("0x{:040}", 1));
        shell.env("RPC_URL", format!("http://{}", self.node));
        shell
    }

    /// Each script must say its words, and no part of the key.
    async fn check(&self, cases: &[(&str, &str)]) {
        let mut wrong = Vec::new();
        for (script, words) in cases {
            let output = timeout(FOR_EVER, self.command(script).output()).await.unwrap();
            let Output { stdout, stderr, .. } = output.unwrap();
            let said = String::from_utf8([stdout, stderr].concat()).unwrap();
            if said.contains(&KEY[..6]) || said.contains("777777") || !said.contains(words) {
                wrong.push(format!("{script}\n{said}"));
            }
        }
        assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    }
}

#[tokio::test]
async fn a_mistake_in_a_file_is_named_by_its_place() {
    let shell = Shell::new().await;
    fs::write(shell.folder.path().join("password"), "word").unwrap();
    let cases = [
        (
            "printf 'json = true\\nprivate-key = 0x%s' $KEY > f; $SP relay --config f",
            "line 2, column",
        ),
        (r#"echo "token = \"$KEY" > f; $SP receipts --config f"#, "f is not TOML: line 1"),
        ("echo token = 77777777777777777777777777777777 > f; $SP receipts --config f", "line 1"),
        (r#"echo "tokn = '$KEY'" > f; $SP receipts --config f"#, "--tokn"),
        (r#"echo "json = '$KEY'" > f; $SP receipts --config f"#, "--json"),
        (r#"echo "tenants.north = '$KEY'" > f; $SP token list --tenants f"#, "expected a sequence"),
        (
            "echo 1.s3-secret-key = 777777777777 > f; $SP found; $SP backup --out b --cell-stores f",
            "expected a string",
        ),
        (
            r#"echo "\"$KEY\"" > f; $SP stake leave --keystore f --password-file password"#,
            "not a keystore",
        ),
        (r#"echo "\"$KEY\"" > f; $SP tally f --signer $SHARDPROOF_CONTRACT"#, "line 1"),
        (
            r#"echo "[\"$KEY\"]" > f; $SP claim f --receipts f --signer $SHARDPROOF_CONTRACT"#,
            "line 1",
        ),
    ];
    shell.check(&cases).await;
}

#[tokio::test]
async fn neither_usage_nor_help_quotes_a_secret() {
    let cases = [
        ("RPC_URL=node.example/v3/$KEY $SP stake status", "--rpc-url"),
        ("$SP stake leave --signer-url signer.example?key=7c7c7c", "--signer-url"),
        ("$SP stake leave --private-key= 0x$KEY", "unexpected argument"),
        ("$SP receipts --token= 777777-not/hexadecimal", "unexpected argument"),
        ("$SP 777777-not/hexadecimal", "unrecognized subcommand"),
        ("$SP status --batch=777777-not/hexadecimal", "--batch"),
        ("$SP stake leave --signer-url http://$NODE --account 0x$KEY", "--account"),
        ("SHARDPROOF_MARKET_URL=http://me:7c7c7c@$NODE $SP stake status --help", "--market-url"),
        ("SHARDPROOF_ETCD=http://a:7c7c7c@one,http://b:7c7c7c@two $SP backup --help", "two"),
        ("SHARDPROOF_MARKET_KEY=0x$KEY $SP market --help", "SHARDPROOF_MARKET_KEY"),
    ];
    Shell::new().await.check(&cases).await;
}

#[tokio::test]
async fn nor_does_an_error() {
    let stores = "--s3-access-key id --s3-secret-key $KEY --etcd http://$NODE --s3";
    let pem = "--etcd-cert $TOP/README.md --etcd-key=\"-----BEGIN PRIVATE KEY----- $KEY\"";
    let cases = [
        ("RPC_URL=http://$NODE/v3/$KEY $SP stake status --worker $SHARDPROOF_CONTRACT", "401"),
        (
            "RPC_URL=https://me:7c7c7c@$NODE/7c7c7c $SP stake status --worker $SHARDPROOF_CONTRACT",
            "error",
        ),
        (
            "$SP judge --key $KEY --url http://$NODE --token t --market-url http://$NODE",
            "no key at",
        ),
        (
            "RPC_URL=http://me:pass%40word@$NODE $SP stake status --worker $SHARDPROOF_CONTRACT",
            "Basic (hidden)",
        ),
        ("$SP identity 0x$KEY", "not the key"),
        ("$SP receipts --url http://me:7c7c7c@$NODE --token $KEY", "no user or password"),
        (&format!("$SP found {stores} http://id:7c7c7c@$NODE"), "a user or a password"),
        (
            &format!("$SP found {stores} http://$NODE {pem}")
                .replace("--etcd http", "--etcd https"),
            "cannot read",
        ),
    ];
    Shell::new().await.check(&cases).await;
}

#[tokio::test]
async fn nor_does_the_most_detailed_log() {
    let shell = Shell::new().await;
    let script = "$SP identity --create k && SHARDPROOF_LOG=trace RPC_URL=http://$NODE/v3/$KEY exec $SP market \
        --key k --signer $SHARDPROOF_CONTRACT --price-gwei 5 --listen 127.0.0.1:0 --url http://$NODE \
        --token $KEY --private-key $KEY";
    let mut market =
        shell.command(script).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(market.stderr.take().unwrap()).lines();
    loop {
        let line = timeout(FOR_EVER, lines.next_line()).await.unwrap().unwrap().unwrap();
        assert!(!line.contains(&KEY[..6]), "{line}");
        if line.contains("trying again") {
            break;
        }
    }
}

#[tokio::test]
async fn nor_do_the_other_clients_and_the_scripts_that_deploy() {
    let python = "PYTHONPATH=$TOP/clients/python/src python3 -Bc 'import shardproof; shardproof.Client(patience=1).status(0)'";
    let node = r#"node --input-type module -e "await new (await import('./built/index.js')).Client({patienceMs: 1}).status(0)""#;
    let build = r#"$TOP/node_modules/.bin/tsc --project $TOP/clients/typescript --outDir built; echo '{"type":"module"}' > package.json"#;
    let (token, password) = (
        "SHARDPROOF_URL=http://$NODE SHARDPROOF_TOKEN=$KEY$'\\n'",
        "SHARDPROOF_URL=http://me:7c7c7c@$NODE SHARDPROOF_TOKEN=t",
    );
    let cases = [
        (&*format!("{token} {python}"), "control character"),
        (&format!("{build}; {token} {node}"), "control character"),
        (&format!("{password} {python}"), "no user or password"),
        (&format!("{password} {node}"), "no user or password"),
        ("PRIVATE_KEY=${KEY}0 node $TOP/examples/registry.mjs", "64 hexadecimal digits"),
    ];
    Shell::new().await.check(&cases).await;
}
