# Nested functions crashed every node

Found by an independent model's test.

**Symptom.** 120 functions, each calling the next below 19,000 operators, overflowed Go's stack. From an event, that ended each new leader.

**Cause.** The heights of the trees added up, in the placement analysis and in evaluation.

**Fix.** The analysis uses a queue. From the fourth nested program on, a call gets 1436 if the stack has 100,000 frames. Counting real frames also
covers triggers, views and nested blocks, which a sum of tree heights would miss.

**Cost.** One walk of the stack for each call at that depth. An event's run is still repeated without a bound if it crashes the process in another way.

**Test.** `test/repro/regression/nested_functions_crash_every_node.py`, which fails on 443ddc7.
