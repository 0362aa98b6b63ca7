"""CLIENT-5: mysqldump and a restore of its output give the same database.

Trigger: a view was created under ANSI_QUOTES, PIPES_AS_CONCAT or NO_BACKSLASH_ESCAPES, or from a session whose default database is not
the view's. Control: the same views in the default mode, with a qualified table name.
Expected: as with MySQL, the restored views return the same rows.
Actual: dump and restore succeed, but the views return other rows: a column becomes a string constant, || becomes OR, and a view reads
another database's table. docs/compatibility.md says only that SHOW CREATE VIEW "does not normalize the query".
Cause (proven by reading): internal/sql/ddl/program.go:141 prints the original text of the query. Its meaning depends on the view's
stored sql_mode and default database, which a dump does not have, because MySQL prints a text that needs neither.
"""
import os
import subprocess

from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario

VIEWS = [
    "USE live", "CREATE VIEW reports.other_database AS SELECT s FROM t", "USE reports",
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
        return {name: node.query(f"SELECT * FROM reports.{name}") for name in ("other_database", "ansi", "backslash")}

    for database in "live", "reports":
        node.query(f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE t (s VARCHAR(9))", f"INSERT INTO t VALUES ('{database}')")
    node.query(*CONTROL_VIEWS if IS_CONTROL else VIEWS)
    before = read_views()
    dump = run_client("mysqldump", "--set-gtid-purged=OFF", "--single-transaction", "--databases", "live", "reports")
    node.query("DROP DATABASE live", "DROP DATABASE reports")
    run_client("mysql", stdin=dump)
    after = read_views()
    expect(after == before, f"before the dump: {before}; after the restore: {after}")


run_scenario(scenario)
