"""After a power loss of the old source with 60 small MyISAM tables, the leader must refill each, so that a rollback succeeds without a resend.

The power loss is a kill, after which the unsynced MyISAM files get their earlier contents. Control: 3 tables.
"""
import re
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node, names = cluster.nodes[0], [f"d.m{index}" for index in range(3 if IS_CONTROL else 60)]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query(*[text for name in names for text in (f"CREATE TABLE {name} (id INT PRIMARY KEY) ENGINE = MyISAM", f"INSERT INTO {name} VALUES (1)")])
    wait_until(lambda: all(source.query(f"SELECT id FROM {name}") for name in names[::-1]), "the reverse stream")
    synced_files = {path: path.read_bytes() for path in (source.data_directory / "d").glob("*.MY?")}
    node.query(*[f"INSERT INTO {name} VALUES (2)" for name in names])
    wait_until(lambda: all(len(source.query(f"SELECT id FROM {name}")) == 2 for name in names), "the reverse stream")
    time.sleep(1.5)
    source.kill()
    for path, contents in synced_files.items():
        path.write_bytes(contents)
    source.start()
    time.sleep(3)
    result = cluster.run("migrate", "rollback", "--timeout", "90s", check=False)
    print(*[line[:400] for line in node.log_path.read_text().splitlines() if "not refilled" in line], sep="\n")
    listed_names = set(re.findall(r"transload_saved_\d+", cluster.run("migrate", "status", "--json").stdout))
    existing_names = {name for name, in source.query("SHOW TABLES FROM mysql LIKE 'transload_saved_%'")}
    print(f"{len(listed_names)} listed saved tables, of which {len(listed_names - existing_names)} do not exist")
    expect(result.returncode == 0, f"the rollback has failed: {result.stderr[:700]}")
    expect(all(len(source.query(f"SELECT id FROM {name}")) == 2 for name in names), "the source lacks a row")


run_scenario(check_scenario)
