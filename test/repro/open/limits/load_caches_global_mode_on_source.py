"""K30: MySQL caches a generated column's expression in the sql_mode of the session that opens its table, and the load has the global mode.

The next insert of an application with another mode then stores another value. Any default client has the same effect.
Control: no migration.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

INSERT = "SET sql_mode = ''", "INSERT INTO d.t (input) VALUES ('2020-00-00')"


def check_scenario() -> None:
    source = MySQL(["table_open_cache_instances=1"])
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, input CHAR(10), parsed DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)",
                 "FLUSH LOCAL TABLES", *INSERT, "FLUSH LOCAL TABLES")
    if not IS_CONTROL:
        Cluster(1).follow(source)
    values = source.query(*INSERT, "SELECT parsed FROM d.t ORDER BY id")
    expect(values[0] == values[1], f"the same insert has stored {values[0]} before the migration, and {values[1]} in it")


run_scenario(check_scenario)
