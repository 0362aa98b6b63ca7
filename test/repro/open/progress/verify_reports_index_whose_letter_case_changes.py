"""`migrate verify` reports an equal index on a virtual column and a TEXT prefix while writes change only the letter case of its entries (MIG-18).

After an update of another column and such a write, an earlier snapshot of InnoDB reads the new entry.
Control: the writes change the letter.
"""
# Depends on timing.
import concurrent.futures
import itertools
import threading

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

LETTERS = "ba" if IS_CONTROL else "Aa"


def check_scenario() -> None:
    source, cluster, is_stopped = MySQL(), Cluster(1), threading.Event()
    source.query("CREATE DATABASE d", "USE d",
                 "CREATE TABLE t (id INT PRIMARY KEY, amount INT, version INT DEFAULT 0, b TEXT, q VARCHAR(40) AS (CONCAT(LEFT(b, 3), amount / 7)), KEY (q, b(5)))",
                 "INSERT INTO t (id, amount, b) VALUES " + ", ".join(f"({row_id}, {row_id}, 'a')" for row_id in range(4000)))
    cluster.follow(source)

    def write_rows() -> None:
        with source.connect(database="d") as connection:
            for letter, row_id in itertools.cycle(itertools.product(LETTERS, range(50))):
                if is_stopped.is_set():
                    return
                query(connection, f"UPDATE t SET version = version + 1 WHERE id = {row_id}", f"UPDATE t SET b = '{letter}' WHERE id = {row_id}")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_rows)
        try:
            results = [cluster.run("migrate", "verify", check=False) for _ in range(3)]
        finally:
            is_stopped.set()
        writer.result()
    cluster.run("migrate", "verify")
    failures = [result.stdout for result in results if result.returncode]
    expect(not failures, f"{len(failures)} of {len(results)} verifications failed, and the one without writes passed: {failures[:1]}")


run_scenario(check_scenario)
