"""A table that a rollback rebuilds on the source must keep its encryption, also under a new name, and its DATA DIRECTORY."""
import signal

from harness import DIRECTORY, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    (volume := DIRECTORY / "volume").mkdir()
    source, cluster = MySQL([f"innodb_directories={volume}"], "MYSQL8028_PREFIX"), Cluster(1)
    source.kill(signal.SIGTERM)
    source.start(f"--plugin-dir={source.prefix}/lib/plugin", "--early-plugin-load=keyring_file.so", f"--keyring-file-data={DIRECTORY}/keyring")
    options = {"t": f"COMMENT 'c' ENCRYPTION = 'Y' DATA DIRECTORY = '{volume}'", "u": "ENCRYPTION = 'Y'", "plain": ""}
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.{name} (id INT PRIMARY KEY, s VARCHAR(5), UNIQUE KEY k ((LOWER(s)))) {text}" for name, text in options.items()))
    source.query("CREATE TRIGGER d.r BEFORE UPDATE ON d.u FOR EACH ROW DO 0")  # The table is then saved as a copy.
    expected = [source.query(f"SHOW CREATE TABLE d.{name}")[0][1].splitlines()[-1] for name in options]
    source.query(*(f"INSERT INTO d.{name} VALUES (0, 'a')" for name in options))
    cluster.follow(source, "--store-unencrypted")
    cluster.run("migrate", "cutover")
    # As in widened_column_overflows_functional_key_on_old_source.py, the source rejects the second row.
    for name in options:
        cluster.nodes[0].query(f"ALTER TABLE d.{name} MODIFY s VARCHAR(50)", f"INSERT INTO d.{name} VALUES (1, 'abcdefg')", f"INSERT INTO d.{name} VALUES (2, 'abcdefh')")
    cluster.nodes[0].query("RENAME TABLE d.u TO d.renamed")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    cluster.run("migrate", "rollback", "--timeout", "60s")
    actual = [source.query(f"SHOW CREATE TABLE d.{name}")[0][1].splitlines()[-1] for name in ("t", "renamed", "plain")]
    expect(actual == expected, f"expected {expected}, actual {actual}")
    saved = source.query("SELECT CREATE_OPTIONS FROM information_schema.TABLES WHERE TABLE_NAME LIKE 'transload_saved_%'")
    expect(sum("ENCRYPTION='Y'" in text for text, in saved) >= 2, f"the saved tables have the options {saved}")


run_scenario(check_scenario)
