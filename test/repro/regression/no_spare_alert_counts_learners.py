"""TransloadNoSpareNode fires while one of three members is a learner."""
import math
import re
import shutil
import time
import urllib.request
from pathlib import Path

from harness import IS_CONTROL, Cluster, allocate_port, expect, run_scenario



def read_alert_expression() -> str:
    return re.search(r"TransloadNoSpareNode\s+expr: (.*)", (Path(__file__).resolve().parents[3] / "deploy/alerts.yml").read_text())[1]


def scenario() -> None:
    cluster = Cluster(flags=["--log-retention=1MiB", "--snapshot-rate=10KiB", "--memory=512MiB"], start=False)
    http_ports = {node: allocate_port() for node in cluster.nodes}
    for node, port in http_ports.items():
        node.command.append(f"--http-listen=127.0.0.1:{port}")
    cluster.start()
    leader, (wiped, _) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, content BLOB)", *[
        "INSERT INTO d.t (content) WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 1000) SELECT RANDOM_BYTES(1000) FROM r"] * 130)
    time.sleep(5)
    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    if not IS_CONTROL:
        wiped.start()
    time.sleep(5)
    roles = [node["role"] for node in cluster.get_status()["nodes"]]
    text = urllib.request.urlopen(f"http://127.0.0.1:{http_ports[cluster.get_leader()]}/metrics").read().decode()
    metrics = {name: float(value) for name, value in re.findall(r"^(transload_\w+) (\S+)$", text, re.MULTILINE)}
    # This rule is also a valid Python expression.
    is_firing = eval(read_alert_expression(), {"floor": math.floor}, metrics)
    expect(is_firing or roles.count("follower") == 2, f"the alert does not fire with the roles {roles}")


run_scenario(scenario)
