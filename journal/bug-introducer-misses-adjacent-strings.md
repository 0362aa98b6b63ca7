# An introducer did not cover adjacent strings

Found by an independent model's review.

**Symptom.** From a latin1 client, the second part of `_binary'a' 'é'` was converted to UTF-8.

**Cause.** The decoder looked only at the preceding token.

**Fix.** It keeps the introducer for the whole run of strings.

**Siblings.** `_latin1`, and a string after a comma.

**Test.** `TestIntroducerKeepsTheBytesOfAdjacentStrings`.

**Cost.** No format changes. Speed was not measured.
