//! What the command line names beats the environment.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shardproof_lab::damage::{Lone, Meddler, Meddling};
use shardproof_lab::scratch::Scratch;
use tokio::process::Command;

async fn complaint(args: &[String], variables: &[(&str, &str)]) -> Option<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shardproof"));
    let output = command.args(args).envs(variables.iter().copied()).output().await.unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_variables_of_aws_change_neither_the_bucket_nor_the_key_that_options_name() {
    let dir = Scratch::new();
    let (etcd, garage) =
        tokio::try_join!(Lone::etcd(dir.path()), Lone::garage(dir.path())).unwrap();
    let (other, is_called) =
        (Meddler::before(&garage.address).await.unwrap(), Arc::new(AtomicBool::new(false)));
    let call = is_called.clone();
    other.meddle(move |_| {
        call.store(true, Relaxed);
        Some(Meddling::Answer(403))
    });
    let config = Lone::config(dir.path(), &etcd.address, &garage.address);
    let mut found = vec!["found".into(), format!("--dir={}", dir.path().display())];
    found.extend(Lone::flags(&config));
    let other_url = format!("http://{}", other.address);
    let variables = [
        ("AWS_ENDPOINT_URL_S3", other_url.as_str()),
        ("AWS_ENDPOINT_URL", &other_url),
        ("AWS_BUCKET", "other"),
        ("AWS_REGION", "other"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_SKIP_SIGNATURE", "true"),
        ("AWS_ACCESS_KEY_ID", "other"),
        ("AWS_SECRET_ACCESS_KEY", "other"),
        // Garage ignores a token, but no request can be made with this one.
        ("AWS_SESSION_TOKEN", "of\nanother key"),
    ];
    assert_eq!(complaint(&found, &variables).await, None);
    assert!(!is_called.load(Relaxed));
    assert!(!config.open().await.unwrap().1.list("").await.unwrap().is_empty());
}

#[tokio::test]
async fn an_option_beats_the_variable_of_one_that_it_excludes() {
    let dir = Scratch::new();
    let missing = dir.path().join("missing").display().to_string();
    let contract = "0x0000000000000000000000000000000000000001";
    let relay = format!(
        "relay --url http://127.0.0.1:1 --token none --rpc-url http://127.0.0.1:1 --rollup {contract}"
    );
    for (line, variable, cause) in [
        (
            format!("{relay} --keystore {missing} --password-file {missing}"),
            ("PRIVATE_KEY", "11"),
            missing.as_str(),
        ),
        (
            format!("{relay} --private-key none"),
            ("SIGNER_URL", "http://127.0.0.1:1"),
            "private key",
        ),
        (
            format!(
                "worker --dir {} --coordinators 127.0.0.1:1 --ca {missing} --ticket {missing}",
                dir.path().display()
            ),
            ("SHARDPROOF_MARKET_URL", "http://127.0.0.1:1"),
            &missing,
        ),
    ] {
        // Each stops at its first bad input, before it dials anything.
        let args = Vec::from_iter(line.split(' ').map(String::from));
        let said = complaint(&args, &[variable]).await.unwrap();
        assert!(said.contains(cause) && !said.contains("Usage"), "{line}: {said}");
    }
}
