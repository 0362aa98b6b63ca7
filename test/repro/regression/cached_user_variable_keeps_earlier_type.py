"""SQL-1: a repeated write reads a user variable in its current type.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

# A case is the sql_mode, the condition, and the two values of @v.
CASES = [("DEFAULT", "id < @v", "1", "2.4"), ("DEFAULT", "id = @v", "9", "2.4"), ("''", "code = @v", "7", "'abc'")]


def scenario() -> None:
    servers, differences = (MySQL(), Cluster(1).nodes[0]), []
    action = "" if IS_CONTROL else "ON DELETE CASCADE"
    for index, (sql_mode, condition, first_value, second_value) in enumerate(CASES):
        delete = f"DELETE FROM c WHERE {condition}"
        expected, actual = (server.query(
            f"CREATE DATABASE d{index}", f"USE d{index}", f"SET sql_mode = {sql_mode}", "CREATE TABLE p (id INT PRIMARY KEY)",
            f"CREATE TABLE c (id INT PRIMARY KEY, p INT, price DECIMAL(9, 2), code VARCHAR(9) CHARSET latin1, FOREIGN KEY (p) REFERENCES p (id) {action})",
            "INSERT INTO c VALUES (1, NULL, 2.2, 'abc'), (2, NULL, 2.7, 'def'), (3, NULL, 5, 'ghi')",
            f"SET @v = {first_value}", delete, delete, f"SET @v = {second_value}", delete, "SELECT id FROM c ORDER BY id") for server in servers)
        if actual != expected:
            differences.append(f"{delete} with @v = {second_value} leaves {actual} instead of {expected}")
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
