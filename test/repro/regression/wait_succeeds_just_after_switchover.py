"""MIG-19: `migrate wait` returns only when the cluster has the source's rows.

Trigger: a switchover moves the source's address, and the demoted server keeps its connections.
"""
from harness import PASSWORD, Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    primary, replica, cluster = MySQL(), MySQL(), Cluster(1)
    primary.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    wait_until(lambda: replica.query("SELECT * FROM d.t"), "the replica")
    link = Link(primary.port)
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}")
    cluster.run("migrate", "wait")
    primary.query("INSERT INTO d.t VALUES (3)", "DELETE FROM d.t WHERE id = 3")
    cluster.run("migrate", "wait")
    replica.query(f"DO WAIT_FOR_EXECUTED_GTID_SET('{primary.query('SELECT @@gtid_executed')[0][0]}')")
    primary.query("SET GLOBAL super_read_only = ON")
    replica.query("STOP REPLICA", "RESET REPLICA ALL")
    link.target_port = replica.port
    replica.query("INSERT INTO d.t VALUES (2)")
    cluster.run("migrate", "wait")
    expect(len(cluster.nodes[0].query("SELECT * FROM d.t")) == 2, "`migrate wait` succeeded without the row of the promoted replica")


run_scenario(scenario)
