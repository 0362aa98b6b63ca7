"""A rollback changes the session variables that a proxied connection inherited from the global values at its login.

SET GLOBAL raises group_concat_max_len after the cutover, and a connection logs in afterward. After the rollback both sides
have the new global value, but that connection has the old one: GROUP_CONCAT is truncated, and AES_DECRYPT returns NULL for its own rows.

PROXY-2: session variables move. PROXY-1.
An explicit SET SESSION does not help if it assigns the value that the connection already has.
Control: no SET GLOBAL, so that SET SESSION changes the values.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

SETTINGS = ("group_concat_max_len = 100000", "block_encryption_mode = 'aes-256-ecb'")
READ_STATEMENT = ("SELECT @@session.group_concat_max_len, @@session.block_encryption_mode, LENGTH(GROUP_CONCAT(note)), "
                  "CAST(MAX(AES_DECRYPT(secret, 'key')) AS CHAR) FROM d.t")


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, note TEXT, secret VARBINARY(64))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "cutover")
    node = cluster.get_leader()
    if not IS_CONTROL:
        node.query(*(f"SET GLOBAL {setting}" for setting in SETTINGS))
    connection = node.connect(user="app")
    query(connection, *(f"SET SESSION {setting}" for setting in SETTINGS))
    query(connection, "INSERT INTO d.t VALUES (1, REPEAT('a', 900), AES_ENCRYPT('card', 'key')), (2, REPEAT('b', 900), NULL)")
    expected_rows = query(connection, READ_STATEMENT)
    cluster.run("migrate", "rollback")
    actual_rows = query(connection, READ_STATEMENT)
    print("a new direct connection to the source reads", source.query(READ_STATEMENT))
    expect(actual_rows == expected_rows, f"the proxied connection read {expected_rows} before the rollback, and {actual_rows} after it")


run_scenario(check_scenario)
