"""A cutover with --external-fence waits for a body that outlasts the source's scheduler, or its rows would be only on the source."""
from harness import Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(["event_scheduler=ON"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.invoices (id INT PRIMARY KEY)")
    cluster.follow(source)
    with source.connect() as holder:
        query(holder, "DO GET_LOCK('billing', 0)", "CREATE EVENT d.billing ON SCHEDULE AT NOW() DO BEGIN "
              "INSERT INTO d.invoices VALUES (1); DO GET_LOCK('billing', 600); INSERT INTO d.invoices VALUES (2); END")
        wait_until(lambda: source.query("SELECT * FROM d.invoices"), "the first commit of d.billing")
        source.query("SET GLOBAL event_scheduler = OFF")
        result = cluster.run("migrate", "cutover", "--external-fence", "--timeout", "5s", check=False)
        expect(result.returncode != 0, "the cutover succeeded during the run of d.billing")
    cluster.run("migrate", "cutover", "--external-fence")
    rows = cluster.nodes[0].query("SELECT * FROM d.invoices")
    expect(rows == [(1,), (2,)], f"the cluster has the invoices {rows}, expected 1 and 2")


run_scenario(check_scenario)
