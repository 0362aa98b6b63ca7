# The load did not check the types within a JSON document (K132)

**Found by** a review of the planted bugs.

**Showed.** A decoder that turned a `DATE` or `DECIMAL` in a document into a string or a double would have passed the load's check. The comparison falls back from a differing digest to rows, which the same decoder reads.

**Cause.** The check compared only the text, which does not show those types.

**Fix.** The finished binary document is parsed again, and its values must have the types that the source has reported (`scan/json_check.go`). Values at sampled paths are found with the SQL engine's path search, which the decoder does not use.
A large document gets its types in later queries, so each value is checked as it is converted.

**Not covered.** The check shares the numbering of listed values with the decoder, and does not compare the text of a large document.

**A second bug** appeared in a run with 6,500 random documents from 8.4, 8.0.21 and 5.7. An empty key at a frequent path stopped the migration from 5.7 with error 3143, because that version rejects `$.""`. Such a path is no longer sampled. All three runs then verified.

**Tests.** `TestDecoderRejectsADocumentWithOtherTypes`, `TestOnlyFrequentPathsAreSelected`. **Cost.** One more parse of each document that is read as a row.
