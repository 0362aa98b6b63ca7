"""An application with ALL ON *.* has SYSTEM_USER, which the migration's account needs in order to interrupt its row lock waits.

Without that privilege, `migrate check` and the cutover name it, and the cutover stalls the source's writes only once.
With the runbook's grants, the cutover succeeds.

OPS-10, MIG-1.
Control: the account has the runbook's grants from the start.
"""
import re
import threading
from pathlib import Path

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario, wait_until

RUNBOOK_PATH = Path(__file__).parents[3] / "docs/guide/runbook.md"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    runbook_grant = re.search(r"GRANT [^;]+ TO migrator", RUNBOOK_PATH.read_text())[0]
    source.query(f"CREATE USER migrator IDENTIFIED BY '{PASSWORD}'", runbook_grant,
                 "CREATE DATABASE shop", "CREATE TABLE shop.stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO shop.stock VALUES (1, 0)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO app")
    url = source.url.replace("admin", "migrator")
    if not IS_CONTROL:
        source.query("REVOKE SYSTEM_USER ON *.* FROM migrator")
    findings = cluster.run("migrate", "check", "--source", url).stdout
    expect(("GRANT SYSTEM_USER" in findings) != IS_CONTROL, f"the preflight printed {findings!r}")
    cluster.run("migrate", "start", "--source", url)
    cluster.run("migrate", "wait")
    holder = source.connect(user="app")
    query(holder, "BEGIN", "UPDATE shop.stock SET quantity = 1")

    def wait_for_row_lock() -> None:
        try:
            source.query("SET innodb_lock_wait_timeout = 600", "UPDATE shop.stock SET quantity = 2", user="app", read_timeout=600)
        except pymysql.MySQLError as error:
            print("The waiting write got", error)

    threading.Thread(target=wait_for_row_lock, daemon=True).start()
    wait_until(lambda: source.query("TABLE performance_schema.data_lock_waits"), "the row lock wait")
    if not IS_CONTROL:
        result = cluster.run("migrate", "cutover", check=False)
        expect(result.returncode != 0 and "SYSTEM_USER" in result.stderr, f"the cutover printed {result.stdout + result.stderr!r}")
        # The server's count of error 1205 would include each GET_LOCK that has returned 0.
        try_count = source.query("SELECT SUM(SUM_ERRORS) FROM performance_schema.events_statements_summary_by_digest WHERE DIGEST_TEXT LIKE 'SET %read_only%'")[0][0]
        expect(try_count == 1, f"the fence has stalled the writes {try_count} times")
        source.query(runbook_grant)
    result = cluster.run("migrate", "cutover", check=False)
    expect(result.returncode == 0, f"the cutover with the runbook's grants failed: {result.stderr}")


run_scenario(check_scenario)
