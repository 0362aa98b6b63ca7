"""CUT-8, BINLOG-1: a replica of the cluster has its rows, so a rollback returns every acknowledged write.

Trigger: after the cutover, one transaction updates the same row of a table without a primary key twice. Control: two transactions.
Expected: the old source has the last value, as a replica of MySQL does.
Actual: if the updates change a TEXT or JSON value and keep its length, the old source applies only the first one and reports no error.
The rollback exits with 0, and the second update is lost. With --stop (an indexed INT that is decremented twice),
the old source stops with error 1032 and the rollback is refused. So it does for a value that returns to an earlier one,
and with error 1062 for a nullable unique key that is shifted.
Cause (proven by reading): internal/mysql/binlog/encode_transaction.go:80 merges the changes of consecutive statements into one rows event.
For a table without a key, a replica hashes the before images of an event and scans the table once, so it relies on one
statement's rows. MySQL starts a new event for each statement.
"""
import sys

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

if "--stop" in sys.argv:
    COLUMNS, VALUES = "state INT, KEY (state)", ["9", "8", "7"]
else:
    COLUMNS, VALUES = "state TEXT", ["'booked'", "'packed'", "'loaded'"]


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", f"CREATE TABLE d.parcels (parcel INT, {COLUMNS})", f"INSERT INTO d.parcels VALUES (1, {VALUES[0]})")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    updates = [f"UPDATE d.parcels SET state = {value} WHERE parcel = 1" for value in VALUES[1:]]
    expected = cluster.get_leader().query(*updates if IS_CONTROL else ["BEGIN", *updates, "COMMIT"], "SELECT * FROM d.parcels")
    rollback = cluster.run("migrate", "rollback", check=False)
    actual = source.query("SELECT * FROM d.parcels")
    expect(rollback.returncode == 0 and actual == expected,
           f"the cluster had {expected}, and the old source has {actual}; the rollback exited with {rollback.returncode} {rollback.stderr.strip()}")


run_scenario(scenario)
