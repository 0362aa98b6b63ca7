"""UPG-2, P4: during and after a node-by-node upgrade, every node gives correct rows.

Trigger: a new leader executes ON UPDATE CASCADE into a table with a VIRTUAL column, while a member runs d233862. That member
then leads, and an index is added to the column. Control: the old member leads during the cascade too.
Expected: doubled = 20 on every node.
Actual: the old member returns 2. The index makes that permanent: after the upgrade, all nodes return 2.
Cause (proven by the control): ListCascadeDependents (internal/catalog/virtual.go:82) omits unstored virtual columns, although
internal/store/commit/entry_format.go:46 assumes that client statements still fill their cells.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(binary=os.environ["TRANSLOAD_D233862"])
    new, old = cluster.nodes[:2]
    new.query("CREATE DATABASE d", "USE d", "CREATE TABLE parents (id INT PRIMARY KEY)",
              "CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, doubled INT AS (parent_id * 2), "
              "FOREIGN KEY (parent_id) REFERENCES parents (id) ON UPDATE CASCADE)",
              "INSERT INTO parents VALUES (1)", "INSERT INTO children (id, parent_id) VALUES (1, 1)")

    def upgrade(node: Server) -> None:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        cluster.start()

    upgrade(new)
    cluster.run("member", "transfer-leader", (old if IS_CONTROL else new).address)
    new.query("UPDATE d.parents SET id = 10")
    statement = "SELECT parent_id, doubled FROM d.children"
    during = old.query(statement)
    cluster.run("member", "transfer-leader", old.address)
    old.query("ALTER TABLE d.children ADD KEY (doubled)")
    for node in cluster.nodes[1:]:
        upgrade(node)
    after = new.query(statement)
    expect(during == after == [(10, 20)], f"the old member returned {during}, and the upgraded cluster returns {after}")


run_scenario(scenario)
