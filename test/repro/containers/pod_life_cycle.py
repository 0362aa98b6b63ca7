"""Runs the containers of deploy/kubernetes.yaml in namespaces, through the events that docs/guide/containers.md lists.

Each pod has its own network, process IDs, address and emptyDir volumes, and a read-only root with only the binary.
"""
import os
import shlex
import shutil
import signal
import subprocess
import sys
import urllib.request
from itertools import count
from pathlib import Path

if "HAS_NAMESPACES" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_NAMESPACES": "1"})

import pymysql
import yaml

from harness import DIRECTORY, PASSWORD, TRANSLOAD, cleanup, expect, query, run_scenario, wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
INSTRUCTIONS = dict(line.split(" ", 1) for line in (DEPLOY_DIRECTORY / "Containerfile").read_text().splitlines())
SPECIFICATIONS = {document["kind"]: document["spec"] for document in yaml.safe_load_all((DEPLOY_DIRECTORY / "kubernetes.yaml").read_text())}
HOSTS_PATH = DIRECTORY / "hosts"
host_numbers = count(2)
addresses: dict[str, str] = {}


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Pod:
    def __init__(self, name: str, kind: str) -> None:
        self.name, self.number = name, next(host_numbers)
        self.specification = SPECIFICATIONS[kind]["template"]["spec"]
        self.container, self.address, self.root = self.specification["containers"][0], f"10.99.0.{self.number}", DIRECTORY / f"pod{self.number}"
        addresses[f"{name}.{SPECIFICATIONS['StatefulSet']['serviceName']}"] = self.address
        HOSTS_PATH.write_text("".join(f"{address} {host}\n" for host, address in addresses.items()))
        run_shell(f"""ip netns add pod{self.number}; ip link add veth{self.number} up master bridge0 type veth peer eth0 netns pod{self.number}
            ip netns exec pod{self.number} sh -ec 'ip link set lo up; ip link set eth0 up; ip address add {self.address}/24 dev eth0'""")
        self.start_container()

    def create_volume(self, name: str) -> Path:
        volume = next((volume for volume in self.specification["volumes"] if volume["name"] == name), None)
        path = DIRECTORY / (f"claim-{self.name}" if volume is None else f"volume{self.number}-{name}")
        if not path.exists():
            path.mkdir()
            path.chmod(0o2775)
            if volume is None:
                (path / "lost+found").mkdir(mode=0o700)
            elif secret := volume.get("secret"):
                shutil.copytree(DIRECTORY / secret["secretName"], path, dirs_exist_ok=True)
                run_shell(f"chmod 755 {path}; chmod {secret.get('defaultMode', 0o644):o} {path}/*")
            run_shell(f"chgrp -R {self.specification['securityContext']['fsGroup']} {path}")
        return path

    def start_container(self) -> None:
        binary_path = INSTRUCTIONS["COPY"].split()[1]
        mounts = {mount["mountPath"]: self.create_volume(mount["name"]) for mount in self.container["volumeMounts"]}
        mounts |= {binary_path: Path(TRANSLOAD), "/etc/hosts": HOSTS_PATH}
        commands = [f"mkdir -p {self.root}/etc {self.root}/proc; mount --bind {self.root} {self.root}; mount -t proc proc {self.root}/proc"]
        commands += [f"{'mkdir -p' if source.is_dir() else 'touch'} {self.root}{path}; mount --rbind {source} {self.root}{path}" for path, source in mounts.items()]
        arguments = [argument.replace("$(POD_NAME)", self.name) for argument in self.container["args"]]
        commands += [f"mount -o remount,bind,ro {self.root}", f"exec env -i {shutil.which('chroot')} --userspec={INSTRUCTIONS['USER']} {self.root} {binary_path} {shlex.join(arguments)}"]
        # The memory limit of the manifest is beyond a test's share of the machine.
        commands[-1] += " --memory=1GiB" if arguments[0] == "node" else ""
        with open(DIRECTORY / f"{self.name}.log", "ab") as log:
            self.process = subprocess.Popen(["ip", "netns", "exec", f"pod{self.number}", "unshare", "--pid", "--kill-child", "sh", "-ec", "\n".join(commands)], stdout=log, stderr=log)
        cleanup.callback(self.process.wait)
        cleanup.callback(self.process.kill)

    def stop_container(self, signal_number: int) -> None:
        first_process_id = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text()
        os.kill(int(first_process_id), signal_number)
        self.process.wait(self.specification["terminationGracePeriodSeconds"])

    def delete(self, signal_number: int = signal.SIGTERM) -> None:
        self.stop_container(signal_number)
        run_shell(f"ip link delete veth{self.number}")

    def wait_until_ready(self) -> None:
        probe = self.container["readinessProbe"]["httpGet"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            wait_until(lambda: opener.open(f"http://{self.address}:{probe['port']}{probe['path']}", timeout=2).read(), f"{self.name} to be ready")
        except TimeoutError as error:
            expect(False, f"{error}\n{self.read_log()}")

    def read_log(self) -> str:
        return (DIRECTORY / f"{self.name}.log").read_text()[-4000:]

    def query(self, *statements: str) -> list[tuple]:
        with pymysql.connect(host=self.address, port=4000, user="root", password=PASSWORD, autocommit=True) as connection:
            return query(connection, *statements)


def run_job() -> None:
    job = Pod("transload-init", "Job")
    expect(job.process.wait(120) == 0, job.read_log())


def create_pod(index: int) -> Pod:
    return Pod(f"transload-{index}", "StatefulSet")


def check_scenario() -> None:
    os.umask(0o022)
    run_shell("mount -t tmpfs tmpfs /run; ip link add bridge0 up type bridge; ip address add 10.99.0.1/24 dev bridge0")
    subprocess.run([TRANSLOAD, "certificates", "--output", DIRECTORY / "tls", "*.transload"], check=True, capture_output=True)
    (DIRECTORY / "tls/*.transload").rename(DIRECTORY / "transload-tls")
    (DIRECTORY / "transload-root").mkdir()
    (DIRECTORY / "transload-root/password").write_text(PASSWORD + "\n")
    pods = [create_pod(index) for index in range(SPECIFICATIONS["StatefulSet"]["replicas"])]
    run_job()
    pods[0].wait_until_ready()
    pods[0].query("CREATE DATABASE d", "CREATE TABLE d.events (name VARCHAR(50) PRIMARY KEY)")
    expected_events = []

    def commit_event(name: str, running_pods: list[Pod]) -> None:
        for pod in running_pods:
            pod.wait_until_ready()
        wait_until(lambda: running_pods[0].query(f"INSERT IGNORE INTO d.events VALUES ('{name}')", "SELECT 1"), f"a commit after {name}")
        expected_events.append((name,))
        for pod in running_pods:
            actual_events = wait_until(lambda: pod.query("SELECT name FROM d.events"), f"a read on {pod.name}")
            expect(sorted(actual_events) == sorted(expected_events), f"{pod.name} has {actual_events}, expected {expected_events}")

    run_job()
    commit_event("repeated job", pods)
    for index in reversed(range(len(pods))):
        pods[index].delete()
        pods[index] = create_pod(index)
        commit_event(f"update of pod {index}", pods)

    pods[0].delete(signal.SIGKILL)
    pods[1].stop_container(signal.SIGKILL)
    pods[1].start_container()
    commit_event("crash beside a dead pod", pods[1:])
    pods[2].delete()
    pods[2] = create_pod(2)
    commit_event("new pod beside a dead pod", pods[1:])

    shutil.rmtree(DIRECTORY / "claim-transload-0")
    pods[0] = create_pod(0)
    commit_event("lost volume", pods)
    for pod in pods:
        pod.delete(signal.SIGKILL)
    commit_event("loss of all pods", [create_pod(index) for index in range(len(pods))])


run_scenario(check_scenario)
