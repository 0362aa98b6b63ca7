"""DDL on the source waits while the load reads a large JSON document in a keyless table whose statistics show over 16 GiB.

Control: the statistics show the table's true size.
Cause: the query that lists the document's types ignores KILL; see journal/bugs-load.md#mysql57-keyless-json-stops-load.
"""
# Depends on timing.
from harness import run_scenario
from regression.large_keyless_json_delays_ddl import scenario

run_scenario(lambda: scenario(page_count=1_100_000))
