# Three small faults of the command line, and an idle keyring

Status: fixed

**Found by** an independent model tester.

**Symptom.** `-g attr.*` printed blank groups; `-f attr.commit=12e4567` got 400; an agent with `--url http://localhost:4318` delivered to
itself. A node without requests missed a key's deletion if the file then became invalid.

**Cause.** The table had no column for a wildcard; a number beyond float64 is valid JSON; addresses were compared as text; keys were
reloaded only by requests.

**Fix.** A wildcard prints its field and value; a literal is a number only if it decodes; loopback names are compared by port; a timer
reloads the keys.

**Test.** `TestWildcardGroupsArePrintedWithTheirFields`, `TestParseFilter`, `TestInvalidCommandLineNamesTheProblem`,
`TestIdleKeyringMissesNoDeletion`.
