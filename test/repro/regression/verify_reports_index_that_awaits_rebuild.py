"""After an upgrade during a migration, an index that awaits its rebuild must not fail `verify` or hide its table from applications.

Control: no key changes with the upgrade.
"""
import pymysql
from fixtures import open_migration
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def verify_table(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, j JSON, KEY k ((JSON_VALUE(j, '$' RETURNING DECIMAL(6,2)))))",
                 f"INSERT INTO d.t VALUES (1, '{'1.23' if IS_CONTROL else '1.234'}')", "CREATE USER app", "GRANT SELECT ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "verify")


def check_scenario() -> None:
    cluster, _ = open_migration("verified-json-index", "96ea947", verify_table)
    node = cluster.nodes[0]
    result = cluster.run("migrate", "verify", check=False)
    try:
        with pymysql.connect(host="127.0.0.1", port=node.port, user="app") as connection:
            read_result = connection.cursor().execute("SELECT id FROM d.t")
    except pymysql.MySQLError as error:
        read_result = error
    expect(result.returncode == 0 and read_result == 1, f"verify: {result.stdout}; read by app: {read_result}")


run_scenario(check_scenario)
