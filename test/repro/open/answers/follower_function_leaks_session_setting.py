"""SQL-3: a follower gives the leader's results, and variables act as on one server.

Trigger: through a follower, `SET @r = f()` (also DO and SELECT ... INTO) calls a stored function that saves a session variable,
changes it, writes, and restores it. No fault.
Control: the same statements on the leader.
Expected (MySQL 8.4, the leader): foreign_key_checks is 1 afterward, and a row without a parent gets error 1452.
Actual: foreign_key_checks stays 0 for the rest of the connection, and the row without a parent is committed.
Cause (proven): only sendRows calls checkPlacement (internal/sql/engine/query.go:217), so the function runs on the follower up to its
first write. internal/sql/engine/session_undo.go:15 does not restore system variables, so the repetition on the leader starts from the changed value.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster()
    connection = (cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]).connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE staging (id INT PRIMARY KEY)",
          "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id))",
          """CREATE FUNCTION clear_staging() RETURNS INT MODIFIES SQL DATA BEGIN
               DECLARE previous INT DEFAULT @@foreign_key_checks;
               SET foreign_key_checks = 0;
               DELETE FROM staging;
               SET foreign_key_checks = previous;
               RETURN 1;
             END""")
    setting = query(connection, "SET @result = clear_staging()", "SELECT @@foreign_key_checks")[0][0]
    with contextlib.suppress(pymysql.IntegrityError):
        query(connection, "INSERT INTO child VALUES (1, 999)")
    orphans = query(connection, "SELECT * FROM child")
    expect(setting == 1 and not orphans, f"foreign_key_checks is {setting} after the function restored it; rows without a parent: {orphans}")


run_scenario(scenario)
