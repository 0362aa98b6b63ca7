# A compressed transaction of 251 bytes stopped the stream

Found by an independent model's test.

MySQL 8.0.21 writes the field length 1 for that three-byte number. Like MySQL, the reader now ignores the length of the fields that it knows.

**Test.** `test/repro/regression/mysql80_compressed_size_251_stops_stream.py`.
