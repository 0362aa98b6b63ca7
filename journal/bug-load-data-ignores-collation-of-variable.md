# `LOAD DATA` ignored the earlier character set of a user variable

**Found by** a lead of an independent model's test, reproduced against MySQL 8.4.

**Showed.** After `SET @x = 'a'`, a latin1 file loaded with `(@x) SET content = @x, digest = MD5(@x)` stored other bytes than in MySQL.

**Cause.** MySQL derives the type of the read from the variable's value before the statement, and converts each field to it. The cluster read the file's character set.

**Fix.** `convertVariables` converts the variables for the `SET` clause. They keep the file's text afterward.

**What failed.** Converting every variable, also from and to binary. An independent model's test then got 3854 for a field that `SET` does not read, and 1235 for `REGEXP` of a variable that had been NULL.

**What remains.** A variable that is NULL or binary, a binary file, and text that the earlier character set lacks are still read in the file's character set (`prepared_statement_derives_other_types.py`).

**Test.** `load_data_ignores_collation_of_variable.py`. **Cost.** One conversion for each such field.
