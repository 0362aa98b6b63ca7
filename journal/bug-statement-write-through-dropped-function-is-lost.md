# Writes in statement format reached tables that the stream did not know of

Scripts: `statement_write_through_dropped_function_is_lost`, `statement_write_through_hidden_view_is_lost`, `mysql57_statement_write_to_dotted_name_is_lost` and `function_in_procedure_condition_stops_stream`.

- **Found by** an independent model's tests.
- **Symptom.** One written table was neither copied again nor compared, and the cutover succeeded. In the last script, the stream stopped for good.
- **Cause.** The stream trusted the event's list of accessed databases, which has only those of base tables. It read `JOIN .t` as a table of the database `JOIN`. It took `SELECT f()` outside a transaction for DDL.
- **Fix.** Any name in an unmigrated database has the accessed databases compared. If it is a view or function whose text is not known, all their tables are copied again. A keyword before a dot is also read as no qualifier. The `SELECT` is a statement write; MySQL logs it before its transaction commits, so each cutover compares its tables under the fence.
- **Rejected.** A comparison after every statement write would put a scan of the whole database into the freeze of any source with one such session.
- **Siblings.** A dropped view, a function whose text `information_schema` shows without escapes, and a commit after the recopy.
- **Tests.** The scripts, and `TestEarlyLoggedFunctionCallIsComparedInTheFreeze`.
- **Limit.** A commit after the recopy has no event, so the old rows are served until the cutover refuses them.
