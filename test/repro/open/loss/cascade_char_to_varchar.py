"""MIG-10, P2: the stream runs cascades as the source did.

Trigger: a foreign key between a CHAR and a VARCHAR column. Control: all columns are VARCHAR.
Expected: the children equal the source's. InnoDB copies and compares the stored, space-padded bytes of a CHAR.
Actual, silently and beyond a successful cutover:
- ON UPDATE CASCADE from CHAR(8) gives the source 'BER     ' and the cluster 'BER'. Before the cutover, the next update of that
  row would block the table until `migrate recopy`, and blame a write with sql_log_bin=0.
- Under the default NO PAD collation, ON DELETE CASCADE from CHAR keeps a child that the source deleted.
- Under that collation, deleting the VARCHAR key 'HAM ' deletes the CHAR children of the other key 'HAM', which the source keeps.
Cause (proven): internal/migration/stream/cascade.go:139. convertValues trims for a CHAR child, and never pads for a CHAR parent.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

CHAR = "VARCHAR(8)" if IS_CONTROL else "CHAR(8)"
PADDED_KEY = "'TXL'" if IS_CONTROL else "'TXL     '"
# The parent's type and keys, the child's type and key, and the change.
CASES = {
    "updated": (CHAR, "('TXL')", "VARCHAR(8)", PADDED_KEY, "UPDATE {} SET code = 'BER'"),
    "kept": (CHAR, "('TXL')", "VARCHAR(8)", PADDED_KEY, "DELETE FROM {}"),
    "lost": ("VARCHAR(8)", "('HAM'), ('HAM '), ('HAM     ')", CHAR, "'HAM'", "DELETE FROM {} WHERE code = 'HAM '"),
}


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d CHARACTER SET utf8mb4")
    for name, (parent_type, parent_keys, child_type, child_key, _) in CASES.items():
        # A PAD SPACE collation needs no padded value in the child.
        options, child_key = ("COLLATE utf8mb4_general_ci", "'TXL'") if name == "updated" else ("", child_key)
        source.query(f"CREATE TABLE {name}_parent (code {parent_type} PRIMARY KEY) {options}",
                     f"CREATE TABLE {name} (id INT PRIMARY KEY, code {child_type}, "
                     f"FOREIGN KEY (code) REFERENCES {name}_parent (code) ON UPDATE CASCADE ON DELETE CASCADE) {options}",
                     f"INSERT INTO {name}_parent VALUES {parent_keys}", f"INSERT INTO {name} VALUES (1, {child_key})", database="d")
    cluster.follow(source)
    source.query(*(case[-1].format(f"d.{name}_parent") for name, case in CASES.items()))
    cluster.run("migrate", "cutover")
    differences = []
    for name in CASES:
        expected, actual = (server.query(f"SELECT code FROM d.{name}") for server in (source, cluster.get_leader()))
        if actual != expected:
            differences.append(f"{name} has {actual} in the cluster and {expected} on the source")
    expect(not differences, "after the cutover, " + "; ".join(differences))


run_scenario(scenario)
