# An optional handover undid the one for the source

Found by an independent model's test (`handovers_alternate_and_stall_stream.py`, `preferred_zone_takes_leadership_back_without_source.py`).

**Symptom.** The leadership returned to a node without a path to the source, and the stream stalled for 20 to 30 s each time.

**Cause.** Handovers for distance and zone ignored that path.

**Fix.** They are postponed while the leader can log in to the source and the successor cannot.

**Test.** The second script. The first passes unchanged.

**Cost.** One login to the source for each attempt.
