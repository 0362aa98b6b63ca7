# Syntax that only the cluster accepts stopped the old source

Found by an independent model's test (`view_syntax_stops_reverse_stream.py`).

**Symptom.** So did a named zone without zone tables there.

**Cause.** Nothing asked the source.

**Fix.** The source parses each view and stored program with STATEMENT_DIGEST, which executes nothing. Whether it has zone tables is read when the stream starts.

**Siblings and limits.** A source that does not answer in 3 s refuses nothing. With `information_schema` as the default database, valid triggers failed to parse, so it is `mysql`.

**Test.** `test/repro/regression/view_syntax_stops_reverse_stream.py`.

**Cost.** One connection to the source for each such statement until `finish`.
