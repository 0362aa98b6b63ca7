"""SQL-1 (rare): an ALTER that drops and adds a foreign key of one name and moves the table to another database gets 1826; MySQL 8.4 accepts it.

Cause: buildForeignKeys (sql/ddl/foreign_key.go) compares with the old table's names, but MySQL
checks the names in the target database. --control gives the new key another name.
"""
from harness import IS_CONTROL, Cluster, MySQL, Violation, pymysql, run_scenario


def check_alter() -> None:
    statements = ["CREATE DATABASE d", "CREATE DATABASE e", "CREATE TABLE d.parent (id INT PRIMARY KEY)",
                  "CREATE TABLE d.child (id INT PRIMARY KEY, CONSTRAINT fk FOREIGN KEY (id) REFERENCES d.parent (id))",
                  f"ALTER TABLE d.child DROP FOREIGN KEY fk, ADD CONSTRAINT {'fk2' if IS_CONTROL else 'fk'} FOREIGN KEY (id) REFERENCES d.parent (id), RENAME TO e.child"]
    MySQL().query(*statements)
    node = Cluster(1).nodes[0]
    try:
        node.query(*statements)
    except pymysql.MySQLError as error:
        raise Violation(f"the statement is refused: {error}") from error


run_scenario(check_alter)
