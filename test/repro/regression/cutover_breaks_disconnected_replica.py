"""MIG-20: a replica that is disconnected during a cutover gets error 1236 afterward.

Trigger: the cluster has over 100 transactions from before the cutover. Control: it has one.
Cause: without a connected replica, markExecuted adds that many to gtid_purged.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop")
    cluster.nodes[0].query(*(f"CREATE USER user{index}" for index in range(1 if IS_CONTROL else 101)))
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1",
                  f"START REPLICA USER = 'admin' PASSWORD = '{PASSWORD}'")
    error_query = "SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status WHERE LAST_ERROR_NUMBER"
    wait_until(lambda: replica.query(error_query) or replica.query("SHOW DATABASES LIKE 'shop'"), "the replica")
    expect(not replica.query(error_query), f"the replica has stopped: {replica.query(error_query)}")


run_scenario(scenario)
