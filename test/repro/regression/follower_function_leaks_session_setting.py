"""A stored function that changes and restores a session variable leaves it unchanged on a follower."""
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
