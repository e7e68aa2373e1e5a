"""Follows docs/kubernetes.md as far as that can be done without nodes. ".ci/run kubernetes" runs this, as root.

A real API server validates the manifests. Each container then runs as a plain process, with the manifest's arguments, variables,
user, files and probes, in a read-only root and a network namespace of its own. Nothing here tests scheduling or real volumes.
"""

import base64
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import yaml

HERE = Path(__file__).resolve().parent
Manifest = dict[str, Any]


def run(*command: object, **options: Any) -> str:
    return str(subprocess.run([str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True, **options).stdout)


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: {what}")
        time.sleep(0.3)
    print(f"ok: {what}", flush=True)


def validate(work: Path, manifests: Path) -> list[Manifest]:
    """Applies the manifests to an API server, and returns the objects as that server has completed them."""
    (work / "tokens").write_text("secret,admin,admin,system:masters\n")
    key = manifests / "certs/read"  # any pair will do
    with (work / "api.log").open("w") as log:
        servers = [subprocess.Popen(command.split(), stdout=log, stderr=log, cwd=work) for command in (
            "etcd --unsafe-no-fsync",
            f"kube-apiserver --etcd-servers=http://127.0.0.1:2379 --advertise-address=10.0.0.1 --cert-dir=. --token-auth-file=tokens "
            f"--service-account-issuer=test --service-account-key-file={key}.crt --service-account-signing-key-file={key}.key "
            "--service-cluster-ip-range=10.1.0.0/24")]
    kubectl = "kubectl --server=https://127.0.0.1:6443 --insecure-skip-tls-verify --token=secret --cache-dir=cache".split()

    def is_ready() -> bool:
        if any(server.poll() is not None for server in servers):
            sys.exit((work / "api.log").read_text())
        return subprocess.run([*kubectl, "get", "--raw=/readyz"], capture_output=True, cwd=work).returncode == 0

    until("the API server runs", is_ready)
    applied = run(*kubectl, "apply", "-k", manifests, "--validate=strict", "--warnings-as-errors", "-o", "yaml", cwd=work)
    for server in servers:
        server.kill()
    print("ok: the API server accepts the manifests")
    return list(yaml.safe_load(applied)["items"])


class Pod:
    """One pod of a StatefulSet. Each of its volumes is a file system of its own."""

    def __init__(self, work: Path, objects: list[Manifest], owner: Manifest, index: int, number: int) -> None:
        self.name = f"{owner['metadata']['name']}-{index}"
        self.host = f"{self.name}.{owner['spec']['serviceName']}.{owner['metadata']['namespace']}.svc"
        self.address = f"10.0.0.{10 + number}"
        self.root = work / self.name
        self.spec = owner["spec"]["template"]["spec"]
        [self.container] = self.spec["containers"]
        fields = {"metadata.name": self.name, "metadata.labels['apps.kubernetes.io/pod-index']": str(index)}
        [image_env] = re.findall(r"^ENV (.*)", (HERE.parent / "Dockerfile").read_text(), re.MULTILINE)
        self.env = dict(pair.split("=") for pair in image_env.split())
        for variable in self.container.get("env", []):
            self.env[variable["name"]] = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
        self._make_root(work, objects)
        run("ip", "netns", "add", self.name)
        run("ip", "link", "add", self.name, "up", "master", "pods", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        run("ip", "-n", self.name, "-batch", "-", input=f"address add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")

    def _make_root(self, work: Path, objects: list[Manifest]) -> None:
        volumes = {volume["name"]: volume for volume in self.spec["volumes"]}
        mounts: list[tuple[Path, list[object]]] = [(self.root / "proc", ["-t", "proc", "proc"])]
        for mount in self.container["volumeMounts"]:
            source = work / "volumes" / self.name / mount["name"]
            source.mkdir(parents=True)
            run("mount", "-t", "tmpfs", "-o", "mode=755", "volume", source)
            project(volumes.get(mount["name"], {}), objects, source)
            run("chgrp", "-R", self.spec["securityContext"]["fsGroup"], source)
            source.chmod(0o2775)
            part = mount.get("subPath") or re.sub(r"\$\((\w+)\)", lambda name: self.env[name[1]], mount.get("subPathExpr", ""))
            mounts.append((self.root / mount["mountPath"][1:], ["--bind", "-o", "ro" if mount.get("readOnly") else "rw", source / part]))
        mounts += [(self.root / "ledgerlog", ["--bind", work / "ledgerlog"]), (self.root / "etc/hosts", ["--bind", work / "hosts"])]
        for target, how in mounts:  # the root belongs to another user than the process, and so is read-only
            target.parent.mkdir(parents=True, exist_ok=True)
            target.touch() if isinstance(how[-1], Path) and how[-1].is_file() else target.mkdir()
            run("mount", *how, target)

    def command(self, *args: str) -> list[str]:
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        variables = [f"{name}={value}" for name, value in self.env.items()]
        chroot = [str(shutil.which("chroot")), f"--userspec={user}", str(self.root)]
        return ["nsenter", f"--net=/run/netns/{self.name}", "env", "-i", *variables, *chroot, "/ledgerlog", *args]

    def start(self) -> None:
        with self.root.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(self.command(*self.container["args"]), stdout=log, stderr=log)

    def stop(self) -> None:
        self.process.terminate()
        if self.process.wait(self.spec["terminationGracePeriodSeconds"]) != 0:
            sys.exit(f"FAILED: {self.name} exited with {self.process.returncode}")

    def passes(self, probe: str) -> bool:
        """Asks as the kubelet does: without a certificate, and without checking the server's."""
        if self.process.poll() is not None:
            sys.exit(f"FAILED: {self.name} has exited:\n{self.root.with_suffix('.log').read_text()}")
        if probe not in self.container:
            return True
        get = self.container[probe]["httpGet"]
        [port] = [port["containerPort"] for port in self.container["ports"] if port["name"] == get["port"]]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))
        try:
            with opener.open(f"{get['scheme'].lower()}://{self.address}:{port}{get['path']}", timeout=self.container[probe]["timeoutSeconds"]):
                return True
        except OSError:
            return False


def project(volume: Manifest, objects: list[Manifest], into: Path) -> None:
    """Writes the files of a ConfigMap or a Secret."""
    source = volume.get("configMap") or volume.get("secret")
    if source:
        [data] = [each["data"] for each in objects if each["metadata"]["name"] == source.get("name", source.get("secretName"))]
        for item in source.get("items") or [{"key": key, "path": key} for key in data]:
            file, text = into / item["path"], data[item["key"]]
            file.parent.mkdir(exist_ok=True)
            file.write_bytes(base64.b64decode(text) if "secret" in volume else text.encode())
            file.chmod(source["defaultMode"])


def operate(pods: dict[str, Pod], work: Path) -> None:
    def ledgerlog(*args: str) -> str:
        return run(*pods["operator-0"].command(*args))

    def all_pass(probe: str) -> bool:
        return all(pod.passes(probe) for pod in pods.values())

    for pod in pods.values():
        pod.start()
    until("every pod is alive", lambda: all_pass("startupProbe") and all_pass("livenessProbe"))
    until("no replica is ready before init", lambda: not pods["replica-0"].passes("readinessProbe"))
    ledgerlog("init", "--new-ledger", "payments", "--timeout", "5m")
    for i in range(3):
        ledgerlog("fronts", "allow", f"front-{i}", "--writers", "*")
    until("every pod is ready", lambda: all_pass("readinessProbe"))
    until("every disk is vouched", lambda: len(re.findall(r"\bvouched", ledgerlog("status"))) == 5)
    ledgerlog("account", "open", "bank", "--currency", "EUR", "--overdraft", "unlimited")
    ledgerlog("account", "open", "alice", "--currency", "EUR")
    ledgerlog("transfer", "bank", "alice", "25")

    for name in ["replica-4", "replica-3", "replica-2", "replica-1", "replica-0", "front-0"]:
        pods[name].stop()
        if name == "replica-2":
            shutil.rmtree(work / "volumes" / name / "data/replica")
        pods[name].start()
        until(f"{name} is ready after a restart", lambda: pods[name].passes("readinessProbe"))
    until("a front has the payment", lambda: "alice: 25 EUR" in ledgerlog("balance", "alice", "--address", pods["front-0"].host + ":7400"))


def check(work: Path) -> None:
    manifests = Path(shutil.copytree(HERE, work / "manifests"))
    run(work / "ledgerlog", "certs", cwd=manifests)
    Path("/run/netns").mkdir(exist_ok=True)
    run("mount", "-t", "tmpfs", "names", "/run/netns")
    run("ip", "-batch", "-", input="link set lo up\nlink add pods up type bridge\naddress add 10.0.0.1/24 dev pods\n")
    objects = validate(work, manifests)
    (work / "hosts").touch()
    members = [(each, index) for each in objects if each["kind"] == "StatefulSet" for index in range(each["spec"]["replicas"])]
    pods = [Pod(work, objects, owner, index, number) for number, (owner, index) in enumerate(members)]
    (work / "hosts").write_text("".join(f"{pod.address} {pod.host}\n" for pod in pods))
    operate({pod.name: pod for pod in pods}, work)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        check(Path(sys.argv[1]))
    else:
        with tempfile.TemporaryDirectory() as directory:
            run("go", "build", "-o", directory, "./cmd/ledgerlog", cwd=HERE.parent.parent, env=os.environ | {"CGO_ENABLED": "0"})
            # In these namespaces no address meets another program's, and every process and mount ends with the check.
            isolated = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", sys.executable, __file__, directory]
            sys.exit(subprocess.run(isolated).returncode)
