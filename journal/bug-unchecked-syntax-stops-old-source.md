# A program that MySQL rejects can stop the old source (open)

Found by an independent model's list of promises.

**Cause.** The cluster has the old source parse each view and stored program, and accepts it unchecked if that server does not answer.

**Why it stays.** A refusal would block such DDL for as long as the old source is down, and skipping the statement there would lose an acknowledged object. No other fix was tried.

**Test.** `test/repro/open/progress/unchecked_syntax_stops_old_source.py`.
