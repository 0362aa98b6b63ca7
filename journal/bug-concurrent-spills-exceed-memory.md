# Concurrent `EXCEPT` queries get error 3170 (K110, open)

**Found by** the developers' own test.

**Showed.** On a node with 256 MiB, a third `EXCEPT` of 20 MB gets error 3170 while two others wait for their clients. It could continue on disk. No answer is wrong.

**Cause.** The first two fit in memory and take two thirds of the pool. The third fills the rest before it spills, and then lacks the memory for its merges.

**Tried.** A statement returned its released memory to the pool at once, instead of at its end. The script failed at the same query, since the first two release nothing.
It was undone: a statement's peak also covers the values that it checks and does not hold.

**Not tried.** A spill could wait for memory. Statements that already hold some would then wait for each other, and for clients that do not read.

**Test.** `open/progress/concurrent_spills_exceed_memory.py`.
