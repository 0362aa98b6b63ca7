"""An encrypted table is refused without --store-unencrypted, in any spelling, and also if the source creates it during the migration."""
import os
import secrets

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source = MySQL([f"plugin_dir={os.environ['MYSQL57_PREFIX']}/lib/plugin", "early_plugin_load=keyring_file.so",
                    f"loose_keyring_file_data={DIRECTORY}/keyring/keys"], "MYSQL57_PREFIX")
    cluster, violations = Cluster(1), []

    def reports_encryption(*arguments: str) -> bool:
        result = cluster.run("migrate", *arguments, check=False)
        is_reported = "encrypted" in (result.stdout + result.stderr).lower()
        assert is_reported or result.returncode == 0, result.stdout + result.stderr
        return is_reported

    source.query("CREATE DATABASE d", f"CREATE TABLE d.early (id INT PRIMARY KEY) ENCRYPTION='{'Y' if IS_CONTROL else 'y'}'")
    if not reports_encryption("check", "--source", source.url):
        violations.append("the preflight passes a table with ENCRYPTION='y'")
    source.query("DROP TABLE d.early")
    if not IS_CONTROL:
        cluster.follow(source)
        secret = secrets.token_hex(16)
        source.query("CREATE TABLE d.cards (id INT PRIMARY KEY, number TEXT) ENCRYPTION='Y'", f"INSERT INTO d.cards VALUES (1, '{secret}')")
        commands = ["wait"], ["verify"], ["status"], ["cutover", "--source-restarts-read-only", "--no-reverse-stream"]
        with source.option_path.open("a") as options:
            options.write("super_read_only=ON\n")
        if not any(reports_encryption(*command) for command in commands):
            names = [path.name for path in cluster.nodes[0].data_directory.rglob("*") if path.is_file() and secret.encode() in path.read_bytes()]
            violations.append(f"a streamed encrypted table passes the cutover, and its value is plain text in {names}")
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
