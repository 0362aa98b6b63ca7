"""MIG-10, P2: the stream runs cascades as the source did.

Trigger: ON UPDATE CASCADE on a foreign key of two columns, of which the update changes one. In the other, the child's value
equals the parent's under the collation, but has another case ('DE' and 'de'). Control: both have the same case.
Expected: InnoDB writes only the columns that changed in the parent, so the child keeps 'DE'.
Actual: the cluster stores 'de'. Nothing reports it and the cutover succeeds. A later update of the row would block the table.
Cause (proven): internal/migration/stream/cascade.go:158. updateChild assigns every column of the foreign key.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d CHARACTER SET utf8mb4", "USE d",
                 "CREATE TABLE depots (country VARCHAR(2), number INT, PRIMARY KEY (country, number))",
                 "CREATE TABLE parcels (id INT PRIMARY KEY, country VARCHAR(2), depot INT, "
                 "FOREIGN KEY (country, depot) REFERENCES depots (country, number) ON UPDATE CASCADE)",
                 "INSERT INTO depots VALUES ('de', 1)", f"INSERT INTO parcels VALUES (1, '{'de' if IS_CONTROL else 'DE'}', 1)")
    cluster.follow(source)
    source.query("UPDATE d.depots SET number = 2")
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT * FROM d.parcels") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has {actual} and the source {expected}")


run_scenario(scenario)
