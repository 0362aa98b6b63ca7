"""UPG-1, CUT-8: an unfinished migration of an earlier release continues to its cutover, and can be rolled back.

Trigger: release d233862 (or 95ef8f9) migrates a source that has an event. The node is upgraded before or after the cutover, and
the operator runs `migrate verify`, as the runbook says. Control: the source has no event.
Expected: `cutover` works and brings the event, as CHANGELOG.md says; after a cutover, `rollback` works.
Actual: `verify` reports "EVENT `d`.`e` is missing in the cluster" each time. From then on `cutover` and `rollback` are refused,
with a remedy for tables.
Cause (proven by the control): nothing copies the events after an upgrade, and internal/migration/verify/verify.go:170 excuses a
missing one only if it was named in --exclude, which those releases did not ask for.
"""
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
        cluster.run("migrate", "verify", check=False)
        result = cluster.run("migrate", command, check=False)
        if result.returncode:
            failures.append(f"{command} is refused: {result.stderr.strip()}")
        node.kill()
        source.kill()
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
