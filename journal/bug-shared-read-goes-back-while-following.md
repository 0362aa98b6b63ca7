# A shared read went back in time while following

Found by an independent model's test.

The first fix of [shared locks under the stream](bug-shared-lock-ignored-by-stream.md) kept the view of the first locking read, so a later one could be older than a plain read before it.
Giving plain reads that view too hid this only within the transaction. Each statement now reads a current view.

**Test.** `test/repro/regression/shared_read_goes_back_while_following.py`, which failed before this fix.
