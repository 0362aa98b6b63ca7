"""DDL under session settings that the binlog omits stores other values on MySQL's own replica. The cluster gets the source's, without a command.

The engine from default_storage_engine is the replica's.
"""
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

EXPRESSIONS = {"quotients": "id / 3", "weeks": "EXTRACT(WEEK FROM day)", "ciphers": "HEX(AES_ENCRYPT(id, 'key'))"}
ENGINE_QUERY = "SELECT ENGINE FROM information_schema.TABLES WHERE TABLE_NAME = 'created'"


def check_scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1", "START REPLICA")
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.{table} (PRIMARY KEY (id)) SELECT 1 id, DATE '2021-01-01' day" for table in EXPRESSIONS))
    cluster.follow(source)
    source.query("SET div_precision_increment = 12, default_week_format = 3, block_encryption_mode = 'aes-256-ecb'",
                 *(f"ALTER TABLE d.{table} ADD computed VARCHAR(40) AS ({expression}) STORED" for table, expression in EXPRESSIONS.items()),
                 "SET default_storage_engine = MyISAM", "CREATE TABLE d.created (id INT)")
    wait_until(lambda: replica.query(ENGINE_QUERY) and node.query(ENGINE_QUERY), "the last statement")
    cluster.run("migrate", "wait")
    original, expected, actual = (server.query(ENGINE_QUERY) for server in (source, replica, node))
    expect(original != expected == actual, f"engine: source {original}, replica {expected}, cluster {actual}")
    for table in EXPRESSIONS:
        expected, replicated, actual = (server.query(f"TABLE d.{table}") for server in (source, replica, node))
        expect(replicated != expected == actual, f"{table}: source {expected}, replica {replicated}, cluster {actual}")
    cluster.run("migrate", "cutover")
    for table in EXPRESSIONS:
        expected, actual = source.query(f"TABLE d.{table}"), node.query(f"TABLE d.{table}", user="admin")
        expect(actual == expected, f"{table} after the cutover: expected {expected}, actual {actual}")


run_scenario(check_scenario)
