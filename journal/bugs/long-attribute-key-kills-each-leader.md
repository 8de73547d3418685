# A long attribute key exhausted each leader

Status: fixed

**Found by** an independent model tester.

**Symptom.** One key of 8 MB, beside 250 services with a block each, took every leader past its budget.

**Cause.** The Parquet footer names each column in each block. The size of an opened index also counted a name once per block.

**Fix.** The footer lists only the columns that fit in 32 MiB, those with the most values first. The index of the part still has all, so no key is
rejected and logs of 0.3.0 are covered. An index counts each name once.

**Cost.** Other Parquet readers do not see such a column.

**Tests.** `TestFooterIsBounded`.
