"""OPS-8: TransloadNoSpareNode fires when "one more failure loses the quorum".

Trigger: one of three nodes has lost its disk, and is a learner while it receives a snapshot, which takes hours at 1.5 TB.
Control: that node stays down.
Expected: the alert's expression is true, since two voters are left.
Actual: it is false.
Cause (proven): internal/node/monitor/metrics.go:18-27 counts learners in both metrics of the rule (deploy/alerts.yml:16).
"""
import math
import re
import shutil
import time
import urllib.request
from pathlib import Path

from harness import IS_CONTROL, Cluster, allocate_port, expect, run_scenario


SHIPPED_EXPRESSION = "transload_members_reachable <= floor(transload_members / 2) + 1 and transload_is_leader == 1 and transload_members > 1"


def read_alert_expression() -> str:
    path = Path("deploy/alerts.yml")
    return re.search(r"TransloadNoSpareNode\s+expr: (.*)", path.read_text())[1] if path.exists() else SHIPPED_EXPRESSION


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
