"""With the connection limit that the preflight requires, every long read of the load has a guard session."""
import re

from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

TABLE_COUNT = 4


def scenario() -> None:
    source, cluster = MySQL(["log_output=TABLE"]), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}' WITH MAX_USER_CONNECTIONS 5", "GRANT ALL ON *.* TO mover")
    for index in range(TABLE_COUNT):
        source.query(f"CREATE TABLE d.t{index} (body BLOB)", f"INSERT INTO d.t{index} VALUES (REPEAT('x', 50000))",
                     *[f"INSERT INTO d.t{index} TABLE d.t{index}"] * 9)
    url = source.url.replace("admin", "mover") + "?health-throttle=off"
    report = cluster.run("migrate", "check", "--source", url, check=False)
    required_count = re.search(r"the load needs (\d+)", report.stdout + report.stderr)[1]
    source.query(f"ALTER USER mover WITH MAX_USER_CONNECTIONS {required_count}", "SET GLOBAL general_log = ON")
    cluster.run("migrate", "start", "--source", url)
    wait_until(lambda: cluster.get_status()["migration"]["phase"] == "following", "the end of the load")
    statements = source.query("SET GLOBAL general_log = OFF", "SELECT thread_id, CONVERT(LEFT(argument, 100) USING latin1) FROM mysql.general_log")
    readers = {thread_id for thread_id, text in statements if text.startswith("SELECT t.`body`")}
    guarded = {int(match[1]) for _, text in statements if (match := re.match(r"KILL (\d+) \+", text))}
    expect(readers and readers <= guarded, f"of the readers {readers}, only {guarded} had a guard")


run_scenario(scenario)
