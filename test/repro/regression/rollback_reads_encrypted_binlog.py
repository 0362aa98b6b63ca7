"""CUT-8: the check of the old source's binlog (K15) passes an encrypted one, whose file sizes exceed its offsets, without a comparison.

Control: the binlog is not encrypted.
"""
import os

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source = MySQL([f"plugin_dir={os.environ['MYSQL8028_PREFIX']}/lib/plugin", "early_plugin_load=keyring_file.so",
                    f"loose_keyring_file_data={DIRECTORY}/keyring/keys"], "MYSQL8028_PREFIX")
    cluster = Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query(f"SET GLOBAL binlog_encryption = {'OFF' if IS_CONTROL else 'ON'}")
    for _ in range(2):
        source.query("FLUSH LOCAL BINARY LOGS")
        node.query(*["INSERT INTO d.t VALUES ()"] * 10)
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)
    expect("could not be checked" not in node.log_path.read_text(), "the leader could not read the source's binlog")
    expect(source.query("TABLE d.t") == node.query("TABLE d.t"), "the rows differ")


run_scenario(check_scenario)
