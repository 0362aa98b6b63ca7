"""K8: An account without REPLICATION_SLAVE_ADMIN must store a fence in the source's data too, and an aborted cutover must remove it.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the account has that privilege.
"""
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, expect, query, run_scenario, wait_until


def check_aborted_cutover(source: MySQL, cluster: Cluster) -> None:
    """The fence waits for the prepared XA transaction until the timeout. That transaction also holds a metadata lock on d.locked.

    A reader and a backup begin once d.t has its triggers, and must not keep the abort from dropping them.
    """
    holder, reader, backup = source.connect(), source.connect(), source.connect()
    query(holder, "XA START 'x'", "INSERT INTO d.locked VALUES (1)", "XA END 'x'", "XA PREPARE 'x'")
    with ThreadPoolExecutor() as executor:
        cutover = executor.submit(cluster.run, "migrate", "cutover", "--no-reverse-stream", "--timeout", "4s", check=False)
        wait_until(lambda: cutover.done() or len(source.query("SHOW TRIGGERS FROM d")) == 3, "the triggers of d.t")
        for connection, statements in (reader, ["BEGIN", "SELECT * FROM d.t"]), (backup, ["LOCK INSTANCE FOR BACKUP"]):
            with contextlib.suppress(pymysql.OperationalError):  # The abort may already kill the session.
                query(connection, *statements)
        expect(cutover.result().returncode, "the cutover passed a prepared XA transaction")
    reader.close()
    backup.close()
    source.query("XA COMMIT 'x'")
    remains = source.query("SELECT (SELECT COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'd'), @@log_bin_trust_function_creators, @@read_only")
    expect(remains == [(0, 0, 0)], f"after the abort, the trigger count, log_bin_trust_function_creators and read_only are {remains}")
    source.query("INSERT INTO d.t VALUES (1)")


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.locked LIKE d.t", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, XA_RECOVER_ADMIN, "
                 f"SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN, SYSTEM_USER{', REPLICATION_SLAVE_ADMIN' if IS_CONTROL else ''} ON *.* TO mover")
    source.url = source.url.replace("admin:", "mover:")
    cluster.follow(source)
    check_aborted_cutover(source, cluster)
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    settings = source.query("SELECT @@log_bin_trust_function_creators, @@super_read_only")
    expect(settings == [(0, 1)], f"after the cutover, log_bin_trust_function_creators and super_read_only are {settings}")
    expect(cluster.nodes[0].query("SHOW TRIGGERS FROM d") == [], "the cluster has copied the fence triggers")
    cluster.nodes[0].kill()
    source.kill()
    source.start("--persisted-globals-load=OFF")
    for table in "t", "locked":
        try:
            source.query(f"INSERT INTO d.{table} VALUES (2)")
        except pymysql.MySQLError:
            continue
        raise Violation(f"the old source accepts writes to d.{table} after the cutover")


run_scenario(check_scenario)
