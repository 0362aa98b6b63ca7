"""After a recovery during a rollback, `migrate rollback` and `abort --discard` refuse, and `migrate promote` keeps every write."""
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["relay_log_recovery=ON"]), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    leader, followers = cluster.get_leader(), cluster.get_followers()
    leader.query("INSERT INTO d.orders VALUES (1)")
    wait_until(lambda: source.query("SELECT * FROM d.orders"), "the reverse stream")
    time.sleep(1)
    reader = source.connect()
    query(reader, "LOCK TABLES d.orders READ")  # Makes the source lag by one transaction.
    ThreadPoolExecutor().submit(query, reader, "DO SLEEP(600)")  # A rollback ends an idle holder.
    leader.query("INSERT INTO d.orders VALUES (2)")
    with subprocess.Popen([TRANSLOAD, "migrate", "rollback", "--cluster", cluster.addresses]) as rollback:
        try:
            wait_until(lambda: cluster.get_status()["migration"]["phase"] == "rolling_back", "rolling_back", 15)
        finally:
            rollback.kill()
    for server in *cluster.nodes, source:
        server.kill()
    source.start()
    if not IS_CONTROL:
        for node in followers:
            shutil.rmtree(node.data_directory)
        subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *leader.command[2:]], check=True, capture_output=True)
    cluster.start()
    time.sleep(2)
    if cluster.run("migrate", "rollback", check=IS_CONTROL).returncode == 0:
        expect(source.query("SELECT COUNT(*), @@super_read_only FROM d.orders") == [(2, 0)], "the rollback succeeded, but the source is fenced or lacks a row")
        return
    expect(cluster.run("migrate", "abort", "--discard", check=False).returncode, "abort --discard dropped the only copy of a row")
    cluster.run("migrate", "promote", "--external-fence")
    expect(len(leader.query("INSERT INTO d.orders VALUES (3)", "TABLE d.orders")) == 3, "the promoted cluster lacks a row")


run_scenario(scenario)
