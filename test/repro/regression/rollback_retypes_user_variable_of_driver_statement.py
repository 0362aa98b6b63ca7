"""After a rollback, a statement that a driver prepared through the proxy must read its user variables in the same types.

Control: no rollback.
"""
import struct

from pymysql.constants import COMMAND

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.results (id INT AUTO_INCREMENT PRIMARY KEY, amount DECIMAL(10, 2), is_less BOOL)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "cutover")
    with cluster.nodes[0].connect(user="app", database="d") as connection:
        query(connection, "SET @amount = 9.99, @low = 9, @high = 10")
        connection._execute_command(COMMAND.COM_STMT_PREPARE, "INSERT INTO results (amount, is_less) VALUES (@amount, @low < @high)")
        statement_id = struct.unpack_from("<I", connection._read_packet().get_all_data(), 1)[0]
        query(connection, "SET @amount = 20")
        if not IS_CONTROL:
            cluster.run("migrate", "rollback")
        for amount in ("21", "19.49"):
            query(connection, f"SET @amount = {amount}")
            connection._execute_command(COMMAND.COM_STMT_EXECUTE, struct.pack("<IBI", statement_id, 0, 1))
            connection._read_ok_packet()
        expected, actual = [("21.00", 1), ("19.49", 1)], query(connection, "SELECT CONCAT(amount), is_less FROM results ORDER BY id")
        expect(actual == expected, f"amount and 9 < 10: expected {expected}, actual {actual}")


run_scenario(check_scenario)
