# `LOAD DATA` ignored the earlier character set of a user variable

**Found by** a lead of an independent model's test, reproduced against MySQL 8.4.

**Showed.** After `SET @x = 'a'`, a latin1 file loaded with `(@x) SET content = @x, digest = MD5(@x)` stored other bytes than in MySQL.

**Cause.** MySQL derives the type of the read from the variable's value before the statement, and converts each field to it. The cluster read the file's character set.

**Fix.** `convertVariables` converts the variables for the `SET` clause. They keep the file's text afterward.

**What failed.** Rejecting bytes of a binary file that are no text: MySQL keeps them.

**What remains.** A variable that holds a typed NULL, such as `CAST(NULL AS CHAR)`, is still read in the file's character set. Its type does not record the collation.

**Test.** `load_data_ignores_collation_of_variable.py`. **Cost.** One conversion for each such field.
