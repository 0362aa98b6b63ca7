"""The load keeps a hidden default of MySQL 8. MySQL 5.7 does not expose one, so the cluster gets the table that MySQL restores from a dump.

The script has no control.
"""

from harness import Cluster, MySQL, Server, expect, run_scenario


def list_defaulted_columns(server: Server) -> list[tuple]:
    return server.query("SET sql_mode = ''", "BEGIN", "INSERT d.t (id) VALUES (1)", "SELECT a > 0, b IS NOT NULL, c > 0 FROM d.t")


def check_scenario() -> None:
    for prefix_variable in "MYSQL_PREFIX", "MYSQL57_PREFIX":
        source, cluster = MySQL(["explicit_defaults_for_timestamp=ON"], prefix_variable), Cluster(1)
        source.query("CREATE DATABASE d",
                     "CREATE TABLE d.t (id INT PRIMARY KEY, a TIMESTAMP NOT NULL DEFAULT NOW(), b DATETIME(3) DEFAULT NOW(3), c DATETIME NOT NULL ON UPDATE NOW())",
                     "ALTER TABLE d.t ALTER a DROP DEFAULT, ALTER b DROP DEFAULT")
        expect(list_defaulted_columns(source) == [(1, 1, 0)], f"{prefix_variable}: the source has no hidden defaults")
        if prefix_variable == "MYSQL57_PREFIX":
            columns = source.query("SHOW FULL COLUMNS FROM d.t")
            source.query("DROP TABLE t", source.query("SHOW CREATE TABLE d.t")[0][1], database="d")
            expect(columns == source.query("SHOW FULL COLUMNS FROM d.t"), f"MySQL 5.7 exposes a hidden default in {columns}")
        expected = list_defaulted_columns(source)
        cluster.follow(source)
        source.option_path.write_text(source.option_path.read_text() + "super_read_only=ON\n")
        cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
        actual = list_defaulted_columns(cluster.nodes[0])
        expect(actual == expected, f"{prefix_variable}: expected {expected}, actual {actual}")


run_scenario(check_scenario)
