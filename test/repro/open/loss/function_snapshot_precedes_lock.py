"""TXN-3, TXN-1: whoever gets a lock sees what its earlier holders wrote to any row.

Trigger: `SELECT withdraw(100)` calls a stored function that locks a row FOR UPDATE and then reads a balance from another table,
while an earlier caller still holds that row. No fault; default settings.
Control: the second call starts after the first has committed, so it does not wait.
Expected (and MySQL 8.4): the snapshot starts at the first plain read, after the lock; the second call returns 0; the balance is 0.
Actual: the second call waits for the lock but reads the old balance; both withdrawals commit; the balance is -100.
The same early snapshot makes `BEGIN; SELECT any_function(); SELECT ... FOR UPDATE; SELECT ...` stale.
Cause (proven): internal/sql/engine/query.go:40 derives needsLocks from the outer statement's text alone, so
internal/sql/engine/transaction.go:123 takes the snapshot merely to look up the function, before the function takes its lock.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

SCHEMA = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE accounts (id INT PRIMARY KEY)", "INSERT INTO accounts VALUES (1)",
    "CREATE TABLE ledger (id INT AUTO_INCREMENT PRIMARY KEY, amount INT)", "INSERT INTO ledger (amount) VALUES (100)",
    """CREATE FUNCTION withdraw(requested INT) RETURNS INT MODIFIES SQL DATA BEGIN
         DECLARE locked_id, balance INT;
         SELECT id INTO locked_id FROM accounts WHERE id = 1 FOR UPDATE;
         SELECT SUM(amount) INTO balance FROM ledger;
         IF balance < requested THEN RETURN 0; END IF;
         INSERT INTO ledger (amount) VALUES (-requested);
         RETURN 1;
       END"""]


def get_final_balance(server: Server) -> int:
    server.query(*SCHEMA)
    first = server.connect(database="d")
    query(first, "BEGIN", "SELECT withdraw(100)")
    if IS_CONTROL:
        query(first, "COMMIT")
    with ThreadPoolExecutor() as pool:
        second = pool.submit(server.query, "SELECT d.withdraw(100)")
        time.sleep(2)
        query(first, "COMMIT")
        second.result()
    return int(server.query("SELECT SUM(amount) FROM d.ledger")[0][0])


def scenario() -> None:
    assert get_final_balance(MySQL(["log_bin_trust_function_creators=ON"])) == 0
    balance = get_final_balance(Cluster().get_leader())
    expect(balance == 0, f"both withdrawals passed the check under the row lock: the balance is {balance}, and 0 in MySQL")


run_scenario(scenario)
