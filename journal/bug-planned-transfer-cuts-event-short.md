# A planned transfer cut an event short

Found by an independent model's test.

The drain took a body of 300 transactions for one old transaction, so the transfer stopped it halfway and the event was dropped as completed.
Transfers and SIGTERM now wait up to 10 s for runs that have committed, without pausing clients, and a transfer is then refused. Any other run is interrupted
at its first commit and repeated whole. SIGTERM also used to cancel events before the drain. A handover for a failing disk does not wait.

**Test.** `test/repro/regression/planned_transfer_cuts_event_short.py`, which fails on 443ddc7.
