# A table printed the aggregate in the group's column

Status: fixed

**Found by** an independent model tester (`read_tools_small_cases`).

**Symptom.** `query metrics -g count` printed the count of records twice.

**Cause.** The cells of a row were keyed by their headings.

**Fix.** They are taken by position.

**Cost.** None known; not measured.

**Test.** `TestGroupAndAggregateWithOneNameKeepTheirValues`.
