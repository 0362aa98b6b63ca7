"""A wiped node that is cut off from its peers does not join another cluster that has added its address."""
import shutil
import subprocess
import sys
import time

import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"
SCHEMA = "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)"


def scenario() -> None:
    cluster, other = Cluster(with_links=True), Cluster(1, start=False)
    first, _, wiped = cluster.nodes
    first.query(*SCHEMA)
    if "--member-add" in sys.argv:
        other.start()
        other.nodes[0].query(*SCHEMA)
        if not IS_CONTROL:
            other.run("member", "add", f"127.0.0.1:{cluster.peer_ports[2]}")
    else:
        cluster.run("backup", "--output", str(DIRECTORY / "backup"))
        restored = other.nodes[0]
        if not IS_CONTROL:
            peers = ",".join(f"127.0.0.1:{port}" for port in other.peer_ports + cluster.peer_ports)
            restored.command = [f"--peers={peers}" if flag.startswith("--peers=") else flag for flag in restored.command]
        subprocess.run([cluster.binary, "restore", "--input", str(DIRECTORY / "backup"), *restored.command[2:]], check=True)
        other.start()
    time.sleep(5)
    first.query("INSERT INTO d.t VALUES (2)")
    print("running before the wipe:", [node.is_running() for node in cluster.nodes])

    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    cluster.isolate(wiped)
    wiped.start()
    time.sleep(10)
    cluster.heal()
    rows = wait_until(lambda: wiped.query(READ), "the wiped node")
    wait_until(lambda: wiped.query("REPLACE INTO d.t VALUES (3)", READ), "a write")
    time.sleep(10)
    try:
        majority_rows = first.query(READ)
    except pymysql.MySQLError as error:
        majority_rows = error
        print(first.log_path.read_text().splitlines()[-1])
    expect(rows == [(1,), (2,)] and majority_rows == [(1,), (2,), (3,)],
           f"the wiped node answers {rows} and acknowledges row 3; the majority answers {majority_rows}; running: {[node.is_running() for node in cluster.nodes]}")


run_scenario(scenario)
