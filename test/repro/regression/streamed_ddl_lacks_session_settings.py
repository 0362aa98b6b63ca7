"""DDL under session settings that the binlog omits has the same result on the cluster as on MySQL's own replica.

Unlike that replica, the cluster then finds the differing values without a command, and rejects reads until a recopy.
"""
import pymysql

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
    for statement in ENGINE_QUERY, *(f"TABLE d.{table}" for table in EXPRESSIONS):
        original, expected, actual = (server.query(statement) for server in (source, replica, node))
        expect(original != expected == actual, f"{statement}: source {original}, replica {expected}, cluster {actual}")

    def is_rejected(table: str) -> bool:
        try:
            node.query(f"TABLE d.{table}", user="admin")
        except pymysql.MySQLError as error:
            return error.args[0] == 1290
        return False

    wait_until(lambda: all(map(is_rejected, EXPRESSIONS)), "error 1290 for each differing table")
    expect(cluster.run("migrate", "cutover", check=False).returncode == 1, "the cutover has succeeded with differing tables")
    cluster.run("migrate", "recopy", "--tables", ",".join(f"d.{table}" for table in EXPRESSIONS))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    for table in EXPRESSIONS:
        expected, actual = source.query(f"TABLE d.{table}"), node.query(f"TABLE d.{table}", user="admin")
        expect(actual == expected, f"{table} after the recopy: expected {expected}, actual {actual}")


run_scenario(check_scenario)
