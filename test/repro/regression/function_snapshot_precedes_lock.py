"""A stored function that gets a row lock sees what the earlier holder wrote to other rows."""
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
