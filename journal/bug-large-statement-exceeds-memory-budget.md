# One large statement took several times the memory budget

Found by an independent model's test, as a case of `sessions_exceed_memory_budget.py`: an INSERT of 60 MB took 680 to 960 MiB with `--memory=256MiB`.

**Cause.** The packet, the literal, the row, the log entry and the binlog each hold a copy, and only `max_allowed_packet` bounded the statement.

**Fix.** A packet beyond an eighth of the budget gets error 1153 while it is read. Nodes with 512 MiB or more keep MySQL's default of 64 MiB.
The copies remain, so a statement near that limit can still pass the budget, as docs/operations.md says of rows of many megabytes.

**Test.** `test/repro/regression/large_statement_exceeds_memory_budget.py`. **Cost.** The refusal closes the connection. A literal of that size already got error 3170, but only after the copies.
