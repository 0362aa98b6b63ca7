# A missing identity or marker was not repaired

Found by an independent model's test.

Only invalid content counted as corruption. Now a missing identity beside a log does too, and so does a missing marker of the manifest, the format or the generation.

**Test.** `test/repro/regression/missing_metadata_file_is_not_repaired.py`.
