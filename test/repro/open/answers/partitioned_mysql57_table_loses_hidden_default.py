"""K42: A partitioned table of MySQL 5.7 loses the hidden default of a DATETIME, or of a column with ON UPDATE. Only an insert into the table itself shows it.

MIG-3 and MIG-24. Control: the defaults are not dropped.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def check_current_times(server: Server) -> list[tuple]:
    return server.query("SET sql_mode = ''", "BEGIN", "INSERT INTO d.t (id) VALUES (1)", "SELECT a > '2000-01-01', b > '2000-01-01' FROM d.t")


def check_scenario() -> None:
    source, cluster = MySQL(["explicit_defaults_for_timestamp=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, a TIMESTAMP NOT NULL DEFAULT NOW() ON UPDATE NOW(), b DATETIME DEFAULT NOW()) "
                 "PARTITION BY HASH (id) PARTITIONS 2")
    if not IS_CONTROL:
        source.query("ALTER TABLE d.t ALTER a DROP DEFAULT, ALTER b DROP DEFAULT")
    expected = check_current_times(source)
    source.option_path.write_text(source.option_path.read_text() + "super_read_only=ON\n")
    for arguments in ("start", "--source", source.url), ("wait",), ("cutover", "--source-restarts-read-only", "--no-reverse-stream"):
        if cluster.run("migrate", *arguments, check=IS_CONTROL).returncode:
            return
    try:
        actual = check_current_times(cluster.nodes[0])
    except pymysql.MySQLError as error:
        if error.args[0] == 1235:
            return
        raise
    expect(actual == expected, f"whether a and b have the current time: expected {expected}, actual {actual}")


run_scenario(check_scenario)
