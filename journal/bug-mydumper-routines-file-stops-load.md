# Valid sources and dumps stop a migration

This also covers `large_json_text_stops_load_without_cause`, `long_source_password_is_denied` and `mysql57_databases_that_differ_in_case_block_start`.

**Found by** independent models' tests.

| Symptom | Cause | Fix |
|---|---|---|
| mydumper 1.1's `-schema-routines.sql` stopped the load | It was taken for a data file | Every `-schema-KIND` file of an unknown kind is skipped |
| "The document is empty" for a valid document | MySQL sends empty text if that exceeds `max_allowed_packet` | The error names the column, the size and that variable. The text cannot be fetched without raising it |
| Error 1045 for a password of 20 bytes or more, without TLS | After a switch of the plugin, the client library keeps the nonce's terminator | `nonceSocket` removes it from the request |
| On 5.7, the programs of `Shop` were listed for `shop` | `information_schema` compares the name without regard to case | The name is read back and compared exactly, also for events |

**Cost.** None. **Tests.** The four scripts.
