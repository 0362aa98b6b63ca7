"""MIG-19, MIG-22: the stream and the lag follow the source's address to a promoted replica, although the demoted server keeps their connections."""
from harness import PASSWORD, Cluster, Link, MySQL, run_scenario, wait_until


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
    replica.query("SET GLOBAL binlog_expire_logs_seconds = 5000", "INSERT INTO d.t VALUES (2)")
    wait_until(lambda: len(cluster.nodes[0].query("SELECT * FROM d.t")) == 2, "the row of the promoted replica")
    wait_until(lambda: cluster.get_status()["migration"].get("stream", {}).get("purge_margin_seconds") == 5000, "the retention of the promoted replica")


run_scenario(scenario)
