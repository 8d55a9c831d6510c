//! The Python and TypeScript packages, each installed into an empty folder and used over TLS against
//! three coordinators. The tenant's programs are in `tests/clients/`.

#[path = "clients/faults.rs"]
mod faults;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use shardproof_circuit::generate::{Generator, Kind};
use shardproof_lab::cluster::{Cluster, ClusterConfig, Role, credentials::CA};
use shardproof_lab::one_machine::OneMachine;
use shardproof_lab::scratch::Scratch;
use shardproof_verifier::format_public;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::timeout;

const BINARY: &str = env!("CARGO_BIN_EXE_shardproof");
const GATES: u64 = 1 << 12;
/// Only there to end a test that would hang.
const FOR_EVER: Duration = Duration::from_secs(300);

struct Tenant {
    cluster: Cluster,
    /// The leader is last, so that a client has to look for it.
    urls: Vec<String>,
    token: String,
    folder: Scratch,
}

impl Tenant {
    async fn start(coordinators: usize) -> Self {
        let folder = Scratch::new();
        let (binary, dir) = (Path::new(BINARY), folder.path());
        let setup = OneMachine::new(binary, dir).setup(GATES).unwrap();
        let mut plan = ClusterConfig::new(binary, dir, setup, vec!["tollgate".into()]);
        plan.coordinators = coordinators;
        plan.coordinator_command.push("--api-tls".into());
        let cluster = Cluster::start(plan).await.unwrap();
        cluster.fleet.add(vec![Role::Worker; 2]).unwrap();
        let (mut urls, leader) = (cluster.urls(), cluster.leader().await.unwrap().api.clone());
        urls.sort_by_key(|url| *url == leader);
        Self { token: cluster.tenant("tollgate").unwrap().token, cluster, urls, folder }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A shell in the tenant's folder, in which `$TOP` is the top of the repository.
    fn shell(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-euc", script]).current_dir(&self.folder).kill_on_drop(true);
        command.env("TOP", concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."));
        command.env("SHARDPROOF_URL", self.urls.join(",")).env("SHARDPROOF_TOKEN", &self.token);
        command.env("SHARDPROOF_CA", self.cluster.credentials.file(CA));
        command
    }

    async fn run(&self, script: &str) -> String {
        let output = timeout(FOR_EVER, self.shell(script).output()).await.unwrap().unwrap();
        let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(output.status.success(), "{script}\n{out}\n{err}");
        out.trim().into()
    }

    /// A way to the leader that breaks each connection once the client has sent so many bytes.
    async fn breaking_link(&self, bytes: u64) -> String {
        let leader = self.cluster.leader().await.unwrap().api.replace("https://", "");
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let pass_on = move |mut client: TcpStream, mut server: TcpStream| async move {
            let ((from_client, mut to_client), (mut from_server, mut to_server)) =
                (client.split(), server.split());
            let mut allowed = from_client.take(bytes);
            tokio::select! {
                _ = copy(&mut allowed, &mut to_server) => drop(to_server.shutdown().await),
                _ = copy(&mut from_server, &mut to_client) => {}
            }
        };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(pass_on(client, TcpStream::connect(&leader).await.unwrap()));
            }
        });
        url
    }

    /// Writes the files that the programs name. Returns the public inputs of witnesses 0 to 2.
    fn write_files(&self) -> Vec<Vec<String>> {
        let generator = Generator::new(Kind::Random, GATES, 1).unwrap();
        generator.write_circuit(self.path("circuit")).unwrap();
        let write = |number| generator.write_witness(number, self.path(&format!("{number}.wtns")));
        let public = (0..3).map(|it| format_public(&write(it).unwrap().public(2).unwrap()));
        let public = public.collect();
        let mut spoiled = fs::read(self.path("0.wtns")).unwrap();
        let swapped = [&spoiled[..12], &spoiled[64..], &spoiled[12..64]].concat();
        fs::write(self.path("swapped.wtns"), swapped).unwrap();
        let half = spoiled.len() / 2;
        fs::write(self.path("short.wtns"), &spoiled[..half]).unwrap();
        spoiled[half..].fill(1);
        fs::write(self.path("spoiled.wtns"), spoiled).unwrap();
        // More than the sockets hold, so a refusal comes while it is being sent.
        fs::File::create(self.path("large")).unwrap().set_len(64 << 20).unwrap();
        public
    }

    async fn prove(&self, program: &str, arguments: &str, public: &[Vec<String>]) {
        self.run(&format!("{program} prove {arguments}")).await;
        let files = "--key verifying.key --proof proof.bin --public public.json";
        self.run(&format!("{BINARY} verify {files}")).await;
        let proved = fs::read(self.path("public.json")).unwrap();
        assert_eq!(serde_json::from_slice::<Vec<Vec<String>>>(&proved).unwrap(), public);
    }
}

async fn install_and_use(install: &str, program: &str) {
    let tenant = Tenant::start(3).await;
    tenant.run(install).await;
    let public = tenant.write_files();
    let circuit = tenant.run(&format!("{program} register")).await;

    // No connection carries a whole witness, so the upload ends only if it is resumed.
    let link = tenant.breaking_link(tenant.path("0.wtns").metadata().unwrap().len() * 3 / 4).await;
    let over_the_link = format!("SHARDPROOF_URL={link} {program}");
    tenant.prove(&over_the_link, &format!("{circuit} 0 0.wtns 1.wtns"), &public[..2]).await;

    tenant.run(&format!("{program} mistakes {circuit}")).await;

    // The leader dies under a client that waits for the next proof.
    let mut shell = tenant.shell(&format!("exec {program} follow 2"));
    let mut follower = shell.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut next = async || timeout(FOR_EVER, lines.next_line()).await.unwrap().unwrap();
    assert_eq!(next().await.as_deref(), Some("0"));
    tenant.cluster.leader().await.unwrap().process.kill();
    tenant.prove(program, &format!("{circuit} 2 2.wtns"), &public[2..]).await;
    assert_eq!(next().await.as_deref(), Some("2"));
    assert!(follower.wait().await.unwrap().success());

    let compile = r#"
        here=$PWD && cd "$TOP"
        node_modules/.bin/circom2 tests/circom/unused_inputs.circom --r1cs --wasm -l node_modules -o "$here"
        mkdir "$here/inputs"
        for number in 10 9; do
            echo '{"recipient": '$number'00000000000000000001, "secret": 1, "fee": 2, "nonce": 3}' > "$here/inputs/$number.json"
        done
    "#;
    tenant.run(compile).await;
    let recipients = tenant.run(&format!("{program} inputs")).await;
    assert_eq!(recipients, format!("900000000000000000001 1000000000000000000001 {}", 1u128 << 70));

    tenant.run(&format!("{program} rewind {circuit}")).await;
    tenant.run(&format!("{program} spans {circuit}")).await;
    tenant.run(&format!("{program} delete")).await;
}

#[tokio::test]
async fn the_python_package_installs_and_proves() {
    let install = r#"
        python3 -m venv venv
        venv/bin/pip install --no-index --find-links "$TOP/.tools/clients/wheels" "$TOP/clients/python"
        cp "$TOP/tests/clients/tenant.py" .
        "$TOP/.tools/clients/bin/mypy" --python-executable venv/bin/python --strict tenant.py
        "$TOP/.tools/clients/bin/mypy" --python-executable venv/bin/python --package shardproof
    "#;
    install_and_use(install, "venv/bin/python tenant.py").await;
}

#[tokio::test]
async fn the_typescript_package_installs_and_proves() {
    let install = r#"
        echo {} > package.json
        npm pack "$TOP/clients/typescript"
        npm install --offline --no-audit ./shardproof-*.tgz
        cp "$TOP/tests/clients/tenant.mts" .
        "$TOP/node_modules/.bin/tsc" --strict --module nodenext --target es2022 \
            --typeRoots "$TOP/node_modules/@types" --types node tenant.mts
        "$TOP/tests/clients/projects"
    "#;
    install_and_use(install, "node tenant.mjs").await;
}

#[tokio::test]
async fn the_generated_types_are_those_of_the_service() {
    let script = r#"
        "$TOP/clients/generate" "$SHARDPROOF_URL" .
        without_comments() { sed -E '/^ *"""$/,/^ *"""$/d; /^ *(\/\*|\*|$)/d' "$@"; }
        diff <(without_comments "$TOP"/clients/{python/src/shardproof/types.py,typescript/src/types.ts}) \
            <(without_comments types.py types.ts) ||
            { echo "The API has changed: start 'shardproof up', and run clients/generate on its URL."; exit 1; }
    "#;
    Tenant::start(1).await.run(script).await;
}
