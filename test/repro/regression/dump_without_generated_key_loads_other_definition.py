"""A dump that omits a generated invisible primary key is loaded as exact, so the cluster's table lacks the column and the key.

The documents say that tables "with an invisible column" or "short of columns in the dump" are read from the source. The load judges
that by the dump's own definition, which `mysqldump --skip-generated-invisible-primary-key` writes without `my_row_id`.
`migrate wait` exits with 0, and the cluster serves a table without that column until the comparison blocks it.

MIG-9, MIG-3.
Control: mysqldump without that option.
"""
import subprocess

import pymysql
from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["sql_generate_invisible_primary_key=ON"]), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.visits (page INT)", "INSERT INTO shop.visits VALUES (7), (8)")
    dump_path = DIRECTORY / "shop.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", "--user=admin",
                    f"--password={PASSWORD}", "--default-character-set=utf8mb4", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON",
                    *([] if IS_CONTROL else ["--skip-generated-invisible-primary-key"]), f"--result-file={dump_path}", "--databases", "shop"],
                   check=True, capture_output=True)
    cluster.follow(source, "--dump", str(dump_path), "--exclude", "setting:sql_generate_invisible_primary_key")
    try:
        rows = cluster.nodes[0].query("SELECT my_row_id, page FROM shop.visits ORDER BY page")
    except pymysql.MySQLError as error:
        rows = error
    expect(rows == [(1, 7), (2, 8)], f"migrate wait exited with 0; expected the rows (1, 7) and (2, 8), got {rows!r}")


run_scenario(check_scenario)
