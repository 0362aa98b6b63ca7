"""MIG-20: a replica of the source can reconnect after a cutover and a rollback.

Trigger: the cluster has a transaction from before the cutover, which the source must not execute. Control: it has none.
"""

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario():
    source, replica, cluster = MySQL(), MySQL(), Cluster()
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        cluster.nodes[0].query("CREATE USER monitor IDENTIFIED BY 'monitor-password'")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("INSERT INTO shop.orders VALUES (1)")
    cluster.run("migrate", "rollback")
    replica.query("STOP REPLICA", "START REPLICA")
    source.query("INSERT INTO shop.orders VALUES (2)")

    def get_error():
        return replica.query("SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_connection_status")[0][0]

    wait_until(lambda: get_error() or len(replica.query("SELECT id FROM shop.orders")) == 2, "the replica")
    expect(not get_error(), f"the source's replica has stopped: {get_error()}")


run_scenario(scenario)
