# A proxied CALL reported "not executed" after a commit

Found by an independent model's test.

A procedure outlasted the drain and met the fence after its first commit; the retry applied that twice. The proxy now turns the source's read-only error of
CALL and EXECUTE into 1180, even if nothing had committed, which it cannot know. The cluster's side is in [the entry on 1180](bug-call-reports-not-executed-after-commit.md).

**Test.** `test/repro/regression/proxied_call_reports_not_executed_after_commit.py`, which fails on 443ddc7.
