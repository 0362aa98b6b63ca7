"""A standby applies a transaction on a MEMORY and an InnoDB table at once, although the primary logs it under two GTIDs.

The last transaction is too large for one part of the binlog reader. Control: both tables are in InnoDB.
"""
import threading

from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until

SMALL_TRANSACTION_COUNT, SIDE_LENGTH = 200, 200
COUNT_QUERY = "SELECT (SELECT COUNT(*) FROM d.sessions), (SELECT COUNT(*) FROM d.orders)"


def check_scenario() -> None:
    primary, standby = Cluster(1), Cluster(1)
    primary.nodes[0].query(
        "CREATE DATABASE d", f"CREATE TABLE d.sessions (id INT PRIMARY KEY) ENGINE={'InnoDB' if IS_CONTROL else 'MEMORY'}",
        "CREATE TABLE d.orders (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE d.numbers (n INT PRIMARY KEY)",
        "INSERT INTO d.numbers VALUES " + ",".join(f"({n})" for n in range(SIDE_LENGTH)))
    standby.follow(primary.nodes[0])
    final_count, observed_counts = SMALL_TRANSACTION_COUNT + SIDE_LENGTH * SIDE_LENGTH, set()

    def record_counts() -> None:
        with standby.nodes[0].connect() as connection:
            while (final_count, final_count) not in observed_counts:
                observed_counts.add(query(connection, COUNT_QUERY)[0])

    threading.Thread(target=record_counts, daemon=True).start()
    with primary.nodes[0].connect() as connection:
        for row_id in range(-SMALL_TRANSACTION_COUNT, 0):
            query(connection, "BEGIN", f"INSERT INTO d.sessions VALUES ({row_id})", f"INSERT INTO d.orders VALUES ({row_id}, '')", "COMMIT")
        query(connection, "BEGIN", f"INSERT INTO d.sessions SELECT a.n * {SIDE_LENGTH} + b.n FROM d.numbers a, d.numbers b",
              "INSERT INTO d.orders SELECT id, REPEAT('x', 1000) FROM d.sessions WHERE id >= 0", "COMMIT")
    wait_until(lambda: (final_count, final_count) in observed_counts, "all rows on the standby")
    partial_counts = sorted(counts for counts in observed_counts if counts[0] != counts[1])
    expect(not partial_counts, f"the standby served these row counts of the two tables: {partial_counts[:5]}")
    standby.run("migrate", "pause")
    standby.run("migrate", "resume")
    standby.run("migrate", "wait")
    standby.run("migrate", "verify")


run_scenario(check_scenario)
