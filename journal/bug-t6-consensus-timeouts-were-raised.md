# Two consensus tests got longer election timeouts

Found by an independent model's review of 0733275, which raised them from 100 ms to 1 s in `TestFileCorruptedBeforeApplyIsDownloadedAgain` and `TestOnlyAnEqualDerivedFileReplacesADownload`.

That change hid a weakness of the system: a paused node held its peers to be unreachable. It is [fixed and tested](bug-t2-tests-fail-on-a-busy-host.md). Both tests keep 1 s. They assert file contents and whether a download happened, and no duration. An election would void their setup, so 100 ms would add only false failures.

**Open.** Under the race detector, with 32 clusters at once on a host at four times its capacity, the package reported no data race, but 17 cases ran into timeouts. That run was not repeated with less parallelism. CI does not use the race detector.
