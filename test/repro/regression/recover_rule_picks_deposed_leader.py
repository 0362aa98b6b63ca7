"""The survivor whose last entry has the highest term and index holds the acknowledged writes."""
import contextlib
import json
import shutil
import subprocess
import threading
import time
import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, query, run_scenario, wait_until


def read_last_entry(node) -> tuple[int, int]:
    result = subprocess.run([TRANSLOAD, "status", "--json", "--cluster", node.address], capture_output=True, text=True)
    status = json.loads(result.stdout)
    return status["reporter"]["last_log_term"], status["reporter"]["last_log_index"]


def insert_row(connection, row_id: int) -> None:
    with contextlib.suppress(pymysql.MySQLError):
        query(connection, f"INSERT INTO d.t VALUES ({row_id})")


def scenario() -> None:
    cluster = Cluster(node_count=5, with_links=True)
    old_leader, others = cluster.get_leader(), cluster.get_followers()
    old_leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    connections = [old_leader.connect() for _ in range(0 if IS_CONTROL else 40)]
    cluster.isolate(old_leader)
    for row_id, connection in enumerate(connections, 100):
        threading.Thread(target=insert_row, args=(connection, row_id), daemon=True).start()
        time.sleep(0.01)
    time.sleep(3)
    wait_until(lambda: others[0].query("REPLACE INTO d.t VALUES (1)", "SELECT 1"), "a write on the majority")
    assert others[0].query("SELECT id FROM d.t") == [(1,)]
    for node in others[1:]:
        node.kill()
    time.sleep(2)
    indexes = {node: read_last_entry(node) for node in (others[0], old_leader)}
    chosen = max(indexes, key=indexes.get)
    for node in cluster.nodes:
        node.kill()
        if node is not chosen:
            shutil.rmtree(node.data_directory)
    cluster.heal()
    subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *chosen.command[2:]], check=True, capture_output=True)
    cluster.start()
    rows = chosen.query("SELECT id FROM d.t")
    expect((1,) in rows, f"the current survivor had term and index {indexes[others[0]]} and the deposed leader {indexes[old_leader]}; "
                         f"the acknowledged row is lost, and {len(rows)} unacknowledged rows exist")


run_scenario(scenario)
