"""Before and after the rebuild that follows an upgrade, a search agrees with the expression, whichever release wrote the index."""
from fixtures import open_cluster
from harness import Cluster, expect, run_scenario, wait_until

# Release 637b8e9 takes the JSON value false for a true condition.
EXPRESSION = "IF(document->'$.paid', 1, 0)"
INSERT = "INSERT INTO d.t (id, document) VALUES ({}, JSON_OBJECT('paid', FALSE))"
SEARCHES = {name: f"SELECT id, is_paid FROM d.t FORCE INDEX ({name}) WHERE {operand} = 0 ORDER BY id"
            for name, operand in (("by_column", "is_paid"), ("by_expression", EXPRESSION))}


def create_table(cluster: Cluster) -> None:
    rows = cluster.nodes[0].query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, document JSON, is_paid INT AS ({EXPRESSION}), "
                                  f"KEY by_column (is_paid), KEY by_expression (({EXPRESSION})))", INSERT.format(0), "SELECT is_paid FROM d.t")
    expect(rows == [(1,)], "the value does not differ between the releases")


def scenario() -> None:
    cluster = open_cluster("indexed-json-condition", "637b8e9", create_table)
    upgraded = cluster.nodes[0]

    def check_searches(row_count: int) -> None:
        for search in SEARCHES.values():
            rows = upgraded.query(search)
            expect(rows == [(row_id, 0) for row_id in range(row_count)], f"{search} finds {rows} among {row_count} rows")

    for row_id in 1, 2, 3:
        upgraded.query(INSERT.format(row_id))
        check_searches(row_id + 1)
    wait_until(lambda: all(name in str(upgraded.query("EXPLAIN FORMAT=TREE " + search)) for name, search in SEARCHES.items()), "the rebuild")
    check_searches(4)
    cluster.run("member", "check")


run_scenario(scenario)
