"""CLIENT-5: a dump restores a view that was created under another sql_mode or default database."""
import os
import subprocess

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario

VIEWS = [
    "USE live", "CREATE VIEW reports.other_database AS SELECT s FROM t", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1",
    "CREATE VIEW reports.shadowed AS WITH t AS (SELECT s FROM t), f (n) AS (SELECT n FROM (SELECT 1) f (n)) SELECT s, f(), (SELECT COUNT(*) FROM t) FROM t", "USE reports",
    "SET sql_mode = 'PIPES_AS_CONCAT'", "CREATE VIEW operators AS SELECT 1||2 * 2, NOT 0||2||(3||4) + 1, -1||2, 1||2, 1||2, 1||2",
    "SET sql_mode = 'ANSI'", """CREATE VIEW ansi AS SELECT "s" AS quoted, s || '!' AS joined FROM t""",
    "SET sql_mode = 'NO_BACKSLASH_ESCAPES'", r"CREATE VIEW backslash AS SELECT 'C:\new' AS path"]
CONTROL_VIEWS = [
    "USE reports", "CREATE VIEW other_database AS SELECT s FROM live.t",
    "CREATE VIEW ansi AS SELECT s AS quoted, CONCAT(s, '!') AS joined FROM t", r"CREATE VIEW backslash AS SELECT 'C:\\new' AS path"]


def scenario() -> None:
    node = Cluster(1).get_leader()

    def run_client(program: str, *arguments: str, stdin: bytes = b"") -> bytes:
        command = [f"{os.environ['MYSQL_PREFIX']}/bin/{program}", "--no-defaults", "-h127.0.0.1", f"-P{node.port}", "-uroot", f"-p{PASSWORD}"]
        return subprocess.run([*command, *arguments], input=stdin, capture_output=True, check=True).stdout

    def read_views() -> dict:
        return {name: node.query(f"SELECT * FROM reports.{name}", cursorclass=pymysql.cursors.DictCursor)
                for name in ("other_database", "ansi", "backslash", *["shadowed", "operators"] * (not IS_CONTROL))}

    for database in "live", "reports":
        node.query(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE t (s VARCHAR(9))", f"INSERT INTO t VALUES ('{database}')")
    node.query(*CONTROL_VIEWS if IS_CONTROL else VIEWS)
    before = read_views()
    dump = run_client("mysqldump", "--set-gtid-purged=OFF", "--single-transaction", "--routines", "--databases", "live", "reports")
    node.query("DROP DATABASE live", "DROP DATABASE reports")
    run_client("mysql", stdin=dump)
    after = read_views()
    expect(after == before, f"before the dump: {before}; after the restore: {after}")


run_scenario(scenario)
