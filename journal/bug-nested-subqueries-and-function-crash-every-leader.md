# Nested queries overflowed the stack

- **Found by:** An independent model's test.
- **Symptom:** 25 common table expressions of 19,000 operators each, and a function of the same form, ended the process. From an event they ended every leader.
- **Cause:** The parser bounds one syntax tree, but the trees of nested queries add up on one stack.
- **Fix:** The binder bounds the sum at 50,000 levels, with error 1436. The four statements that may nest before the stack is checked then have 200,000 together.
- **Siblings:** Views, derived tables and set operations count in the same sum. The repetitions of a crashing event still have no bound.
- **Tests:** `nested_subqueries_and_function_crash_every_leader.py`.
- **Cost:** Such a query is refused.
