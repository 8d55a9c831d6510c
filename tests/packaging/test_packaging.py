"""Validates each way of deploying, and then runs its commands here until a batch is proved.

No container runtime, Kubernetes or systemd runs. Each file's commands and variables are taken as they
are, with its folders moved into a temporary one, and its hosts and ports made local.
crates/service/cli/tests/packaging.rs runs this, with `shardproof` on PATH, and free ports in PORT_7400 to PORT_7402.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.request
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import helm_python as helm
import kubernetes_validate
import yaml

ROOT = Path(__file__).parents[2]
DEPLOY, TOOLS = ROOT / "deploy", Path(sys.executable).parent
CHART = DEPLOY / "helm/shardproof"
VALUES = {"image": "shardproof", "configSecret": "config", "setupClaim": "setup"}
STORES = {"etcd": ["http://a:2379", "http://b:2379"], "s3": {"endpoints": ["https://s3"]}}
SETTLEMENT = {
    "spans": {"prod": {"secret": "own", "args": ["--size", "1", "--from", "0"]}},
    "relays": {"prod": {"secret": "own", "args": ["--spans"], "configMap": "verifiers"}},
}


def run(*words, **options):
    done = subprocess.run(words, capture_output=True, text=True, timeout=300, **options)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def token_in(config):
    return re.search(r'tollgate = \["(\w+)', (config / "tenants.toml").read_text())[1]


def render(**values):
    with helm.Chart.load(str(CHART)) as chart:
        files = chart.render(VALUES | values, name="test")
    return [each for text in files.values() for each in yaml.safe_load_all(text) if each]


class Packaging(unittest.TestCase):
    def setUp(self):
        self.dir = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.dir)
        self.ports = {port: os.environ[f"PORT_{port}"] for port in ["7400", "7401", "7402"]}

    def folder(self, name):
        (self.dir / name).mkdir(parents=True, exist_ok=True)
        return self.dir / name

    def start(self, words, variables, mounts, **options):
        """`mounts` has a folder here for each that the command may use."""

        def localize(text):
            text = re.sub(r"/(etc|srv|var/lib)/shardproof[-\w]*", lambda it: str(mounts[it[0]]), text)
            text = re.sub(r"//[^/,]+:(?=740)", "//localhost:", text).replace("0.0.0.0", "127.0.0.1")
            return re.sub(r":(740[012])\b", lambda it: f":{self.ports[it[1]]}", text)

        variables = {name: localize(value) for name, value in variables.items()}
        folder = mounts.get("/var/lib/shardproof", self.dir)
        process = subprocess.Popen(map(localize, words), env=os.environ | variables, cwd=folder, **options)
        self.addCleanup(lambda: (process.kill(), process.wait()))
        return process

    def configure(self):
        for command in [
            "configure --hosts localhost --tenants tollgate --out config",
            "ceremony new --gates 2^8 --out 0",
            "ceremony contribute 0 --name me --out 1",
            "ceremony finish 1 --out config/srs",
        ]:
            run("shardproof", *command.split(), cwd=self.dir)
        return self.dir / "config"

    def found(self, words, variables, mounts):
        """Starts a coordinator, which must refuse its empty stores until the operator founds them."""
        log = self.dir / "coordinator.log"
        with log.open("w") as file:
            coordinator = self.start(words, variables, mounts, stderr=file)
        while "both stores are empty" not in (text := log.read_text()):
            self.assertNotIn("founding deployment", text)
            self.assertIsNone(coordinator.poll(), text)
            time.sleep(0.05)
        for _ in range(2):  # the second changes nothing
            self.assertEqual(self.start(["shardproof", "found"], variables, mounts).wait(), 0)

    def settling(self, config):
        """What a user adds for `span` and `relay`. The node is a mock, which counts its calls and refuses them."""
        self.calls = calls = []

        class Node(BaseHTTPRequestHandler):
            def do_POST(self):
                calls.append(self.path)
                self.send_error(400)

            def log_message(self, *_):
                pass

        node = HTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=node.serve_forever, daemon=True).start()
        self.addCleanup(lambda: (node.shutdown(), node.server_close()))
        chain = {"RPC_URL": f"http://127.0.0.1:{node.server_port}", "PRIVATE_KEY": "7c" * 32, "SHARDPROOF_ROLLUP": f"0x{1:040}"}
        return chain | {"SHARDPROOF_TOKEN": token_in(config)}

    def eventually(self, happened):
        end = time.monotonic() + 120
        while not happened():
            self.assertLess(time.monotonic(), end)
            time.sleep(0.05)

    def relay_has_the_service(self):
        with suppress(OSError):
            try:
                urllib.request.urlopen(f"http://127.0.0.1:{self.ports['7402']}/healthz")
            except urllib.request.HTTPError as answer:
                return "cannot go on" in json.load(answer)["trouble"]

    def prove(self, scheme, config):
        token = token_in(config)
        url, ca = f"{scheme}://localhost:{self.ports['7400']}", config / "ca.pem"
        script = """shardproof generate --kind random --gates 2^8 --seed 1 --batches 1 --out .
            shardproof submit --circuit $(shardproof register --circuit circuit) --batch 0 --witness 0.wtns --wait"""
        variables = {"SHARDPROOF_URL": url, "SHARDPROOF_TOKEN": token, "SHARDPROOF_CA": str(ca)}
        self.assertIn("published", run("sh", "-ec", script, cwd=self.dir, env=os.environ | variables))
        span = "until shardproof proof --spans --batch 0 --wait --proof span.bin; do sleep 0.1; done"
        run("sh", "-c", span, cwd=self.dir, env=os.environ | variables)
        self.eventually(lambda: self.calls and self.relay_has_the_service())

    def test_compose(self):
        parse = [TOOLS / "podman-compose", "--dry-run", "--profile", "settle", "--file", DEPLOY / "compose.yaml", "config"]
        services = yaml.safe_load(run(*parse, env=os.environ | {"GATES": "2^8", "FOUND": "true", "SPAN_OPTIONS": "--size 1 --from 0"}))["services"]
        for name in ["configure", "configure", "coordinator", "worker"]:
            service = services[name]
            volumes = [volume.split(":") for volume in service["volumes"]]
            mounts = {"/var/lib/shardproof": self.folder(name)} | {it[1]: self.folder(it[0]) for it in volumes}
            words = service.get("entrypoint", ["shardproof"]) + service["command"]
            start = self.found if name == "coordinator" else self.start
            process = start(words, service.get("environment", {}), mounts)
            if name == "configure":
                self.assertEqual(process.wait(), 0)
        given = self.settling(self.dir / "secrets/config")
        for service in [services["span"], services["relay"]]:
            variables = {name: given.get(name) if value is None else value for name, value in service["environment"].items()}
            self.start(service["entrypoint"] + service["command"], {name: it for name, it in variables.items() if it}, {})
        self.prove("http", self.dir / "secrets/config")

    def test_systemd(self):
        config = self.configure()
        given = self.settling(config)
        for name in ["coordinator", "worker", "span", "relay"]:
            unit = (DEPLOY / f"systemd/shardproof-{name}.service").read_text()
            unit = dict(re.findall(r"(?m)^(\w+)=(.*)", unit))
            text = (DEPLOY / "systemd" / Path(unit["EnvironmentFile"]).name).read_text()
            variables = dict(re.findall(r"(?m)^(\w+)=(.*)", text.replace("#SHARDPROOF_OPEN", "SHARDPROOF_OPEN")))
            self.assertNotIn("SHARDPROOF_FOUND", variables)
            variables |= {it: given[it] for it in re.findall(r"(?m)^#(\w+)=$", text) if it in given and "OPTIONS" in variables}
            command = unit["ExecStart"].replace("$OPTIONS", variables.get("OPTIONS", "").replace("32", "1 --from 0"))
            mounts = {"/etc/shardproof": config, f"/var/lib/{unit.get('StateDirectory')}": self.folder(name)}
            start = self.found if name == "coordinator" else self.start
            start(shlex.split(command.removeprefix("/usr/local/bin/")), variables, mounts)
            if name == "coordinator":
                self.assertEqual(self.start(["shardproof", "doctor"], variables, mounts).wait(), 0)
        self.prove("https", config)

    def test_systemd_accepts_the_units(self):
        shutil.copy(shutil.which("shardproof"), self.dir)
        for script in ["etcd-member", "garage-node"]:
            shutil.copy(DEPLOY / script, self.dir)
        for unit in DEPLOY.glob("systemd/*.service"):
            (self.dir / unit.name).write_text(unit.read_text().replace("/usr/local/bin", str(self.dir)))
            run("systemd-analyze", "verify", "--recursive-errors=no", self.dir / unit.name)

    def test_helm(self):
        config = self.configure()
        self.assertNotIn("SHARDPROOF_FOUND", str(render(found=True, openAdmission=True)))
        given, made = self.settling(config), render(found=True, openAdmission=True, worker={"replicas": 1}, **SETTLEMENT)
        for each in sorted(made, key=lambda it: it["kind"] != "StatefulSet"):
            for container in each["spec"].get("template", {}).get("spec", {}).get("containers", []):
                folders = {"config": config, "setup": config, "data": self.folder(container["name"])}
                mounts = {it["mountPath"]: folders.get(it["name"]) for it in container["volumeMounts"]}
                variables = {it["name"]: it["value"] for it in container["env"] if "value" in it}
                variables |= given if container.get("envFrom") == [{"secretRef": {"name": "own"}}] else {}
                start = self.found if container["name"] == "coordinator" else self.start
                start(["shardproof", *container["args"]], variables, mounts)
        self.prove("https", config)

    def test_the_chart_passes_on_the_cells_and_their_stores(self):
        (group,) = [it for it in render(market="0x12", cells=3, cellStores="cells.toml") if it["kind"] == "StatefulSet"]
        kubernetes_validate.validate(group, "1.33", strict=True)
        variables = {it["name"]: it.get("value") for it in group["spec"]["template"]["spec"]["containers"][0]["env"]}
        self.assertEqual(variables["SHARDPROOF_CELLS"], "3")
        self.assertEqual(variables["SHARDPROOF_CELL_STORES"], "/etc/shardproof/cells.toml")

    def test_the_charts_workers_follow_the_wanted_cores(self):
        worker = {"maxReplicas": 40, "threads": 4, "metricLabels": {"job": "prover"}}
        made = {it["kind"]: it for it in render(openAdmission=True, worker=worker)}
        workers, scaler = made["Deployment"], made["HorizontalPodAutoscaler"]
        for each in [workers, scaler]:
            kubernetes_validate.validate(each, "1.33", strict=True)
        self.assertNotIn("replicas", workers["spec"], "an upgrade would reset the fleet")
        variables = workers["spec"]["template"]["spec"]["containers"][0]["env"]
        self.assertIn({"name": "SHARDPROOF_THREADS", "value": "4"}, variables)
        self.assertEqual(scaler["spec"]["scaleTargetRef"]["name"], workers["metadata"]["name"])
        self.assertEqual((scaler["spec"]["minReplicas"], scaler["spec"]["maxReplicas"]), (1, 40))
        external = scaler["spec"]["metrics"][0]["external"]
        self.assertEqual(external["metric"]["name"], "shardproof_wanted_cores")
        self.assertEqual(external["target"], {"type": "AverageValue", "averageValue": "4"})
        for bad in [{"threads": 0}, {"replicas": 41}]:
            self.assertRaises(helm.HelmError, render, openAdmission=True, worker=worker | bad)

    def test_kubernetes_accepts_the_chart(self):
        group = STORES | {"coordinator": {"replicas": 3}, "environmentSecret": "keys"}
        for values in [{"market": "0x12"} | SETTLEMENT, group | {"openAdmission": True, "worker": {"replicas": 2}}]:
            for each in render(**values):
                kubernetes_validate.validate(each, "1.33", strict=True)
        for values in [{}, {"openAdmission": True, "coordinator": {"replicas": 3}}, {"market": "0x12", "image": ""}, {"market": "0x12", "relays": {"a": {"args": []}}}]:
            self.assertRaises(helm.HelmError, render, **values)

    def test_the_containerfile_is_well_formed(self):
        run(TOOLS / "hadolint", "--ignore", "DL3006", DEPLOY / "Containerfile")  # it misses the tags in ARG
        rust = re.search(r'rust-version = "(.*)"', (ROOT / "Cargo.toml").read_text())[1]
        self.assertIn(f"rust:{rust}-", (DEPLOY / "Containerfile").read_text())

    def test_prometheus_accepts_the_boards_queries(self):
        panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
        queries = [target["expr"] for panel in panels for target in panel["targets"]]
        rules = [{"record": f"query{number}", "expr": query} for number, query in enumerate(queries)]
        (self.dir / "rules.yml").write_text(yaml.dump({"groups": [{"name": "board", "rules": rules}]}))
        run("promtool", "check", "rules", self.dir / "rules.yml")

    def test_a_release_is_repeatable_and_its_completions_work(self):
        for name in "ab":
            run(ROOT / "scripts/release", self.dir / name, shutil.which("shardproof"))
        self.assertEqual(*[(self.dir / name / "SHA256SUMS").read_text() for name in "ab"])
        run("sh", "-ec", "sha256sum --check SHA256SUMS; tar --strip-components 1 -xf *.tar.gz", cwd=self.dir / "a")
        helm.Chart.load(str(next(self.dir.glob("a/*.tgz")))).close()
        run(ROOT / "tests/packaging/prove-a-batch", self.dir / "a/bin")
        bash = """. ./shardproof; COMP_WORDS=(shardproof restore --fr) COMP_CWORD=2
            _shardproof shardproof --fr restore; echo $COMPREPLY"""
        fish = "source shardproof.fish; complete -C 'shardproof restore --fr'"
        for shell, script in [("bash", bash), ("fish", fish)]:
            self.assertIn("--from", run(shell, "-c", script, cwd=self.dir / "a/completions"))
        run("zsh", "-n", self.dir / "a/completions/_shardproof")


if __name__ == "__main__":
    unittest.main()
