"""P7: a copy of a directory from just after `recover` does not elect itself.
"""
import shutil
import subprocess
import time

import pymysql

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

READ = "SELECT id FROM d.t ORDER BY id"


def scenario() -> None:
    cluster = Cluster(with_links=True)
    first, second, third = cluster.nodes
    first.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)", READ)
    for node in cluster.nodes:
        node.kill()
    for node in second, third:
        shutil.rmtree(node.data_directory)
    subprocess.run([cluster.binary, "recover", "--accept-data-loss", *first.command[2:]], check=True, capture_output=True)
    if not IS_CONTROL:
        shutil.copytree(first.data_directory, DIRECTORY / "copy")
    cluster.start()
    wait_until(lambda: sum(member["role"] in ("leader", "follower") for member in cluster.get_status()["nodes"]) == 3, "three voters")
    second.query("INSERT INTO d.t VALUES (2)")

    first.kill()
    if not IS_CONTROL:
        shutil.rmtree(first.data_directory)
        (DIRECTORY / "copy").rename(first.data_directory)
    shutil.rmtree(WITNESS_DIRECTORY / str(first.port))
    wait_until(lambda: second.query(READ), "a new leader")
    second.query("INSERT INTO d.t VALUES (3)")
    cluster.isolate(first)
    first.start()
    time.sleep(8)
    try:
        rows = first.query(READ)
        first.query("INSERT INTO d.t VALUES (4)")
    except pymysql.MySQLError as error:
        print("refused:", error)
        return
    cluster.heal()
    time.sleep(10)
    majority_rows = wait_until(lambda: second.query(READ), "a read")
    expect(rows == [(1,), (2,), (3,)] and (4,) in majority_rows,
           f"the old disk answers {rows} and acknowledges row 4; 10 s after the partition, the majority has {majority_rows}")


run_scenario(scenario)
