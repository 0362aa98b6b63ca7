# A streamed conversion of JSON from MySQL 5.7 stored other text

**Found by** an independent model's test. After `MODIFY document TEXT`, the source had `10` and the cluster `10.0`.

**Cause.** The stream repeated the conversion with the printing of 8.4. **Fix.** `ValidatePlan` has the table copied again after any conversion of a JSON column on 5.7.

**Test.** `mysql57_json_to_text_stores_other_text.py`. **Cost.** That copy.
