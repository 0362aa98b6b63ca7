# CREATE DATABASE after a dump stopped the load

Found by an independent model's test.

The dump is loaded into the source's current databases, and the stream then repeated their creation. Until the load takes the source's definitions, it now skips database DDL that the cluster refuses.

**Test.** `test/repro/regression/dump_stops_at_later_create_database.py`.
