"""After a switchover, a restore or a rollback, the same upsert updates another row than on the cluster that created the table.

The binlog has CREATE TABLE without the session's strict mode. LOWER() is nullable only in strict mode, and unique indexes without a nullable
part come first. Each reader of the binlog thus orders the unique indexes differently, and ON DUPLICATE KEY UPDATE takes the first conflict.

STANDBY-2, BACKUP-4, CUT-8. Control: the session that creates the table is not strict either.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = [
    *(["SET sql_mode = ''"] if IS_CONTROL else []),
    "CREATE TABLE d.users (id INT AUTO_INCREMENT PRIMARY KEY, external_id INT, email VARCHAR(50) NOT NULL, login_count INT DEFAULT 0, "
    "UNIQUE (external_id), UNIQUE by_email ((LOWER(email))))",
    "INSERT INTO d.users (id, external_id, email) VALUES (1, 10, 'a@x'), (2, 20, 'b@x')"]


def find_updated_ids(server: Server) -> list[tuple]:
    """Runs an upsert that conflicts with both rows, in a transaction that is rolled back."""
    return server.query("BEGIN", "INSERT INTO d.users (external_id, email) VALUES (10, 'B@x') ON DUPLICATE KEY UPDATE login_count = 1",
                        "SELECT id FROM d.users WHERE login_count = 1")


def check_scenario() -> None:
    source, primary, standby, restored, migrated = MySQL(), Cluster(1), Cluster(1), Cluster(1, start=False), Cluster(1)
    source.query("CREATE DATABASE d", *STATEMENTS)
    expected, results = find_updated_ids(source), {}
    source.query("DROP TABLE d.users")

    node, copy = primary.nodes[0], restored.nodes[0]
    node.query("CREATE DATABASE d")
    primary.run("backup", "--output", str(DIRECTORY / "backup"))
    standby.follow(node)
    node.query(*STATEMENTS)
    results["primary"] = find_updated_ids(node)
    flags = [f"--data-dir={copy.data_directory}", f"--listen={copy.address}"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", DIRECTORY / "backup", "--replay-from", node.url], check=True, capture_output=True)
    copy.command = [TRANSLOAD, "node", *flags]
    restored.start()
    results["restored"] = find_updated_ids(copy)
    standby.run("migrate", "verify")
    standby.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", standby.nodes[0].url)
    results["after switchover"] = find_updated_ids(standby.nodes[0])

    migrated.follow(source)
    migrated.run("migrate", "cutover")
    migrated.nodes[0].query(*STATEMENTS)
    results["after cutover"] = find_updated_ids(migrated.nodes[0])
    migrated.run("migrate", "rollback")
    results["after rollback"] = find_updated_ids(source)
    expect(all(result == expected for result in results.values()), f"MySQL updates the row {expected}; {results}")


run_scenario(check_scenario)
