# A blank filter matched every record, and MCP omitted counts and coverage

Status: fixed

**Found by** an independent model tester.

**Symptom.** `-f "body contains $unset"` matched every record. MCP's `query` lost the count of a group with a long value, and `get_trace` stated no coverage.

**Cause.** Only the operators that compare values checked for a missing one. A line was cut at its end, where the aggregates are.

**Fix.** Every operator but `exists` needs a value, and `""` is the empty one. A table's longest cells are cut instead of its line. `get_trace` starts with the coverage of the range that it has searched.

**Cost.** A script that passes a blank operand now fails.

**Test.** `TestBlankOperandOfAFilterNeedsQuotes` and `TestLongCellKeepsTheLaterColumns`, seen failing, and the test of MCP in `test/e2e`.
