# A blank filter matched every record, and MCP omitted counts and coverage

Status: fixed

**Found by** an independent model tester.

**Symptom.** `-f "body contains $unset"` matched every record. MCP's `query` lost the count of a group with a long value, and `get_trace` stated no coverage.

**Cause.** Only the operators that compare values checked for a missing one. A line was cut at its end, where the aggregates are.

**Fix.** Every operator but `exists` needs a value, and `""` is the empty one. A table's longest cells are cut instead of its line. `get_trace` starts with the coverage of the range that it has searched.

**Not changed.** If the response to `rules delete` or `admin erasure cancel` is lost, the retry gets 404 or 409, and the command exits 1 although it has worked. The message states the present state. Taking that 404 for a success
would also confirm the deletion of a misspelled name.

**Cost.** A script that passes a blank operand now fails.

**Test.** `TestBlankOperandOfAFilterNeedsQuotes` and `TestLongCellKeepsTheLaterColumns`, seen failing, and the test of MCP in `test/e2e`.
