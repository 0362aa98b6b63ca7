"""UPG-2: a cascade fills the cells of virtual columns while a member runs d233862, which reads them."""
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
