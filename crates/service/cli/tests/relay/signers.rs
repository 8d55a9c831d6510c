//! A keystore, and a remote signer.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, in_repository, said};

const ENCRYPT: &str = r#"
const { Wallet, encryptKeystoreJsonSync } = require("ethers");
console.log(encryptKeystoreJsonSync(new Wallet(process.argv[1]), "two words ", { scrypt: { N: 64 } }));
"#;

#[tokio::test]
async fn a_keystore_opens_with_the_first_line_of_its_password_file() {
    let rig = Rig::start().await;
    let (keystore, password) = (rig.path("keystore.json"), rig.path("password"));
    let flags = format!("--keystore {} --password-file {}", keystore.display(), password.display());
    let mut node = Command::new("node");
    let written = node.args(["-e", ENCRYPT, &rig.anvil.key(2)]).current_dir(in_repository("."));
    let of_ethers = String::from_utf8(written.output().unwrap().stdout).unwrap();
    fs::write(&keystore, of_ethers.replace("Crypto", "crypto")).unwrap();
    for (batch, ending) in [(0, "\r\n"), (1, "")] {
        fs::write(&password, format!("two words {ending}")).unwrap();
        rig.submit(batch, &[batch]).await;
        rig.run(0, &format!("{flags} --until {}", batch + 1)).await;
    }
    assert_eq!(rig.anvil.sent(2).await, 2);

    fs::write(&password, "two words").unwrap();
    assert!(rig.run(2, &flags).await.contains("the password is wrong"));
    fs::write(&keystore, of_ethers).unwrap();
    assert!(rig.run(2, &flags).await.contains("rename the `Crypto`"));
    fs::write(&keystore, rig.anvil.key(2)).unwrap();
    let said = rig.run(2, &flags).await;
    assert!(said.contains("cannot open the keystore") && !said.contains(&rig.anvil.key(2)[2..]));
}

/// anvil signs for its own accounts.
pub async fn remote_signer(rig: &Rig, url: &str) -> String {
    let accounts = rig.anvil.call("eth_accounts", json!([])).await;
    format!("--signer-url {url} --account {}", accounts[2].as_str().unwrap())
}

#[tokio::test]
async fn a_remote_signer_may_answer_in_either_form() {
    let rig = Rig::start().await;
    let wrap = |_: &Value, result: &mut Value| *result = json!({ "raw": result, "tx": {} });
    for (batch, url) in (0..).zip([rig.anvil.url.clone(), rig.anvil.meddled(|_| (), wrap).await]) {
        rig.submit(batch, &[batch]).await;
        rig.run(0, &format!("{} --until {}", remote_signer(&rig, &url).await, batch + 1)).await;
    }
    assert_eq!(rig.anvil.sent(2).await, 2);
}

#[tokio::test]
async fn one_that_is_away_or_signs_something_else_is_named_and_nothing_is_sent() {
    let rig = Rig::start().await;
    rig.submit(0, &[0]).await;
    let overpay =
        |request: &mut Value| request["params"][0]["maxFeePerGas"] = "0xffffffffff".into();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let hangs_up = format!("http://{}/secret", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    for (name, url, why) in [
        ("overpaid", rig.anvil.meddled(overpay, |_, _| ()).await, "signed another transaction"),
        ("away", hangs_up, "the signer does not sign"),
    ] {
        let relay = rig.relay(name, 2, &remote_signer(&rig, &url).await);
        eventually("it says why", async || said(&relay).contains(why)).await;
        assert!(relay.is_running() && !said(&relay).contains("secret"), "{}", said(&relay));
    }
    assert_eq!(rig.anvil.sent(2).await, 0);
}
