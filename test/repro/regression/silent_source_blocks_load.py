"""MIG-5: `migrate pause` returns although the source has stopped answering during the load, and the load continues afterward."""
import subprocess
import time

from harness import Cluster, MySQL, Violation, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, note TEXT)",
                 "INSERT INTO d.t VALUES " + ",".join(f"({row_id}, REPEAT('x', 500))" for row_id in range(20000)))
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "200KB")
    time.sleep(3)
    source.pause()
    time.sleep(3)
    try:
        cluster.run("migrate", "pause", timeout=60)
    except subprocess.TimeoutExpired as error:
        raise Violation("migrate pause did not return") from error
    source.resume()
    cluster.run("migrate", "throttle", "--max-rate", "0")
    cluster.run("migrate", "resume")
    cluster.run("migrate", "wait")


run_scenario(scenario)
