# OUT values went to clients that did not ask for them

Found by an independent model's test.

A prepared `CALL` always sent their result set, which broke PHP's connection. It now requires `CLIENT_PS_MULTI_RESULTS`, as MySQL does. The leader encodes a
forwarded result with the client's capabilities, so followers agree. The sibling was [`CLIENT_IGNORE_SPACE`](bug-proxy-drops-ignore-space.md).

**Test.** `test/repro/regression/out_parameters_sent_without_capability.py`, which fails on 443ddc7.
