# The proxy lost the last packet of a prepared CALL

Found by an independent model's test.

Without `CLIENT_DEPRECATE_EOF`, MySQL announces the OK after the OUT values only by a flag after their columns. The proxy left that packet unread, so the
client hung, or got each later answer one statement late. The response reader now follows that flag.

**Test.** `test/repro/regression/proxy_loses_last_packet_of_prepared_call.py`, which fails on 443ddc7.
