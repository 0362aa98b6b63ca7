"""P7, P1, P4, CORE-1: a node with an old disk catches up before it votes or answers.

Trigger: a cluster grows from one node to three with `member add`. Later the first node's machine reboots with a copy of its
data directory from before that growth. No link is cut, and the other two nodes keep running.
Control: the copy is taken after the growth.
Expected: the node refuses or answers with the current rows, and a write that it acknowledges is on all nodes.
Actual: it elects itself in the same term as the real leader, so each ignores the other. It answers linearizable reads with
old rows and acknowledges writes that no other node gets.
Cause (proven): internal/consensus/old_disk.go:44-84 polls only the voters of the configuration on the old disk, so without
another voter the poll succeeds with no answer, and internal/consensus/loop.go:46 campaigns at once. A leader never follows up
on the unknown members that connect to it (peers.go:133, maintenance.go:29).
"""
import shutil
import time

import pymysql

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def scenario() -> None:
    cluster = Cluster(start=False)
    first, second, third = cluster.nodes
    first.command = [argument for argument in first.command if not argument.startswith("--peers=")]
    first.start()
    wait_until(lambda: first.query("SHOW DATABASES"), "the first node")
    first.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")

    def copy_disk() -> None:
        first.pause()
        shutil.copytree(first.data_directory, DIRECTORY / "copy")
        first.resume()

    def count_voters() -> int:
        return sum(member["role"] in ("leader", "follower") for member in cluster.get_status()["nodes"])

    if not IS_CONTROL:
        copy_disk()
    for port in cluster.peer_ports[1:]:
        cluster.run("member", "add", f"127.0.0.1:{port}")
    cluster.start()
    wait_until(lambda: count_voters() == 3, "three voters")
    if IS_CONTROL:
        copy_disk()
    second.query("INSERT INTO d.t VALUES (2)")

    first.kill()
    shutil.rmtree(first.data_directory)
    (DIRECTORY / "copy").rename(first.data_directory)
    shutil.rmtree(WITNESS_DIRECTORY / str(first.port))
    wait_until(lambda: second.query(READ), "a new leader")
    second.query("INSERT INTO d.t VALUES (3)")
    first.start()
    time.sleep(10)

    try:
        rows = first.query(READ)
        first.query("INSERT INTO d.t VALUES (4)")
    except pymysql.MySQLError as error:
        print("refused:", error)
        return
    majority_rows = third.query(READ)
    expect(rows == [(1,), (2,), (3,)] and (4,) in majority_rows,
           f"10 s after its start the old disk answers {rows}, and acknowledges row 4; the majority then has {majority_rows}")


run_scenario(scenario)
