"""A failed RENAME under LOCK TABLES keeps no lock on its target, and a child that a cascade locks implicitly can be renamed.

--control runs the same statements on MySQL.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def get_error_number(connection, *statements):
    try:
        query(connection, *statements)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def scenario():
    server = MySQL() if IS_CONTROL else Cluster(1).nodes[0]
    server.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE other (id INT PRIMARY KEY)",
                 "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)")
    holder, writer = server.connect(database="shop"), server.connect(database="shop")
    assert get_error_number(holder, "LOCK TABLES parent WRITE", "RENAME TABLE parent TO other") == 1050
    insert_error = get_error_number(writer, "SET lock_wait_timeout = 1", "INSERT INTO other VALUES (1)")
    rename_error = get_error_number(holder, "RENAME TABLE child TO renamed_child")
    expect(not insert_error and not rename_error, f"the insert into the unlocked table got {insert_error}, and the rename of the child {rename_error}")


run_scenario(scenario)
