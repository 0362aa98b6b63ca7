"""A procedure that notes errors in a CONTINUE handler, and rolls back at its end, changes nothing when its INSERT gets error 1114."""
import os
import shutil
import subprocess
import sys

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, cleanup, expect, run_scenario, wait_until

PROCEDURE = """CREATE PROCEDURE d.archive_batch() BEGIN
  DECLARE error_number INT DEFAULT 0;
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION GET DIAGNOSTICS CONDITION 1 error_number = MYSQL_ERRNO;
  START TRANSACTION;
  INSERT INTO archived SELECT id, payload FROM documents JOIN pending USING (id);
  DELETE FROM pending;
  IF error_number THEN ROLLBACK; ELSE COMMIT; END IF;
  SELECT error_number;
END"""
OPTIONAL_COPY = """CREATE PROCEDURE d.try_copy() BEGIN
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
  INSERT INTO archived SELECT * FROM documents;
END"""
# With --mysql the same statements run on MySQL 8.4, where `archived` is in a tablespace that cannot grow.
IS_MYSQL = "--mysql" in sys.argv


def start_node():
    cluster = Cluster(1, flags=["--memory=512MiB"], start=False)
    node = cluster.nodes[0]
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", node.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    return node


def scenario() -> None:
    node = MySQL(["innodb_data_file_path=ibdata1:12M"]) if IS_MYSQL else start_node()
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE documents (id INT AUTO_INCREMENT PRIMARY KEY, payload TEXT)",
               "CREATE TABLE archived (id INT PRIMARY KEY, payload TEXT)" + (" TABLESPACE innodb_system" if IS_MYSQL else ""),
               *["INSERT INTO documents (payload) VALUES " + ",".join(["(REPEAT('x', 30000))"] * 100)] * 10, "CREATE TABLE pending (id INT PRIMARY KEY) SELECT id FROM documents",
               "CREATE TABLE payments (id INT PRIMARY KEY)", PROCEDURE, OPTIONAL_COPY)
    if IS_CONTROL:  # The INSERT fails with error 1062 instead.
        node.query("INSERT INTO d.archived SELECT MAX(id), '' FROM d.documents")
    elif not IS_MYSQL:
        with open(node.data_directory / "other-program.log", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(node.data_directory).free - (60 << 20))
        wait_until(lambda: "a disk is nearly full" in node.log_path.read_text(), "the detection of the full disk")
    failures = []
    try:
        node.query("BEGIN", "INSERT INTO payments VALUES (1)", "CALL try_copy()", "COMMIT", database="d")
        if not node.query("SELECT * FROM d.payments"):
            failures.append("BEGIN, INSERT, CALL and COMMIT all succeeded, but the inserted row is missing")
    except pymysql.MySQLError as error:
        print("the client's transaction:", error)
    try:
        outcome = node.query("CALL archive_batch()", database="d")
    except pymysql.MySQLError as error:
        outcome = error
    pending_count, archived_count = node.query("SELECT (SELECT COUNT(*) FROM d.pending), (SELECT COUNT(*) FROM d.archived WHERE payload <> '')")[0]
    print(f"CALL archive_batch(): {outcome}; {pending_count} pending, {archived_count} archived")
    if pending_count + archived_count != 1000:
        failures.append(f"the procedure ran ROLLBACK, but its DELETE has committed: {pending_count} pending and {archived_count} archived of 1000 rows")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
