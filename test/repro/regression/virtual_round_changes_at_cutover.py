"""The preflight must refuse exactly those virtual columns of MySQL 5.7 whose ROUND, TRUNCATE or GREATEST has another value on the cluster."""
from harness import Cluster, MySQL, expect, run_scenario

REFUSED = ["DECIMAL(12,6) AS (ROUND(a/b, 6))", "DECIMAL(12,6) AS (TRUNCATE(a/b*100, 6))", "INT AS (GREATEST(a, s))", "VARCHAR(20) AS (ROUND(p, 4))"]
ACCEPTED = ["DECIMAL(12,6) AS (ROUND(a/b, 4))", "DECIMAL(12,6) AS (ROUND(p, 6))", "DECIMAL(12,6) AS (ROUND(CAST(a/b AS DECIMAL(12,6)), 6))",
            "INT AS (GREATEST(a, b))", "INT AS (GREATEST(a, CAST(s AS SIGNED)))", "VARCHAR(20) AS (ROUND(p, 2))", "DOUBLE AS (ROUND(a/7e0, 6))"]


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    columns = {f"{prefix}_{index}": text for prefix, texts in (("refused", REFUSED), ("accepted", ACCEPTED)) for index, text in enumerate(texts)}
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (a INT PRIMARY KEY, b INT, p DECIMAL(6,2), s VARCHAR(9), {', '.join(f'{name} {text}' for name, text in columns.items())})",
                 "INSERT INTO d.t (a, b, p, s) VALUES (5, 7, 1.55, '10'), (1, 30000, 2, '2')")
    result = cluster.run("migrate", "check", "--source", source.url, check=False)
    expected, actual = [name for name in columns if name.startswith("refused")], [name for name in columns if f"d.t.{name}" in result.stdout + result.stderr]
    expect(result.returncode != 0 and actual == expected, f"expected errors for {expected}, actual {actual}")
    source.query("ALTER TABLE d.t " + ", ".join(f"DROP {name}" for name in expected))
    cluster.follow(source)
    expected, actual = (server.query("SELECT * FROM d.t ORDER BY a") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"expected {expected}, actual {actual}")


run_scenario(check_scenario)
