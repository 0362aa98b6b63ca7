# One large statement took all packet memory

Found by an independent model's test.

A command of 16 MiB or more reserved `max_allowed_packet` until it ended, so others got 1041. Each frame now reserves its own size.

Commands that hold one frame and wait for the next could wait for each other, so one at a time may exceed the limit. Reserving bytes as they arrive was rejected: many uploads
would fill the limit with parts, and then finish one by one.

**Cost.** The bound is 256 MiB plus one command.

**Test.** `test/repro/regression/one_large_statement_takes_all_packet_memory.py`, which fails on 443ddc7.
