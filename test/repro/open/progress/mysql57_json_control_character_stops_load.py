"""MIG-3, MIG-24: JSON documents of MySQL 5.7 arrive exactly; the only listed limit is 4,096 values.

Trigger: a document has a string with U+001F, the unit separator. A binary value over 57 bytes has the same effect. Control: U+001E.
Expected: the load ends.
Actual: the migration stops with "Invalid JSON text", and names neither the row nor a remedy.
Cause (a lead): MySQL 5.7.20 prints that character, and the line breaks of base64, unescaped, and
binaryjson.VisitOutput in internal/migration/scan/json.go:58 rejects them.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.scans (id INT PRIMARY KEY, barcode JSON)",
                 f"INSERT INTO d.scans VALUES (1, JSON_ARRAY(CHAR(65, {30 if IS_CONTROL else 31}, 66 USING utf8mb4)))")
    cluster.run("migrate", "start", "--source", source.url)
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])
    cluster.run("migrate", "verify")


run_scenario(scenario)
