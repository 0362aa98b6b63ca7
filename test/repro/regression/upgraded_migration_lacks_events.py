"""A migration that release d233862 started, without the source's events, passes `verify`, and can cut over and roll back."""
import os
import signal
import time

from harness import IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    failures = []
    for command in "cutover", "rollback":
        source, cluster = MySQL(), Cluster(1, binary=os.environ["TRANSLOAD_D233862"])
        source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
        if not IS_CONTROL:
            source.query("CREATE EVENT d.e ON SCHEDULE EVERY 1 DAY DO DELETE FROM d.t")
        cluster.follow(source)
        if command == "rollback":
            cluster.run("migrate", "cutover")
        node = cluster.nodes[0]
        node.kill(signal.SIGTERM)
        node.command[0] = cluster.binary = TRANSLOAD
        cluster.start()
        time.sleep(3)
        cluster.run("migrate", "verify")
        result = cluster.run("migrate", command, check=False)
        if result.returncode:
            failures.append(f"{command} is refused: {result.stderr.strip()}")
        node.kill()
        source.kill()
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
