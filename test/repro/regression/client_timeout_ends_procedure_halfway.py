"""A client's read timeout ends its procedure between two autocommit statements. MySQL runs the procedure to its end.

The procedure debits one account, waits for a row lock, and credits another. The client gives up after 1 s and closes its connection.
The cluster keeps the debit and never makes the credit.

SQL-1, SQL-2.
Control: the client waits for the response.
"""
import contextlib
import threading
import time

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

LOCK_SECONDS = 2.5


def run_transfer(server: Server) -> list[int]:
    """Returns the balances after a call whose second UPDATE waits LOCK_SECONDS."""
    blocker = server.connect(database="d")
    query(blocker, "BEGIN", "SELECT * FROM accounts WHERE id = 2 FOR UPDATE")
    release = threading.Timer(LOCK_SECONDS, blocker.commit)
    release.start()
    with contextlib.suppress(pymysql.OperationalError):
        server.query("CALL transfer(10)", database="d", read_timeout=30 if IS_CONTROL else 1)
    release.join()
    time.sleep(1.5)
    with blocker:
        return [balance for balance, in query(blocker, "SELECT balance FROM accounts ORDER BY id")]


def check_scenario() -> None:
    servers = MySQL(), Cluster(1).get_leader()
    for server in servers:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100), (2, 0)",
                     "CREATE PROCEDURE transfer(amount INT) BEGIN UPDATE accounts SET balance = balance - amount WHERE id = 1; "
                     "UPDATE accounts SET balance = balance + amount WHERE id = 2; END")
    expected_balances, actual_balances = map(run_transfer, servers)
    expect(actual_balances == expected_balances, f"MySQL leaves the balances {expected_balances}, and the cluster {actual_balances}")


run_scenario(check_scenario)
