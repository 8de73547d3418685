# Attribute rules missed nested values, and were slow

Status: fixed

**Found by** an independent model tester (`attribute_rule_misses_json_and_url_values`, `attribute_rules_slow_json_logs`).

**Symptom.** Values after a sibling object, in escaped or truncated JSON and after `\u0026` were stored. Ten rules took 33 to 100 times the CPU of
ingest.

**Cause.** Each rule was a regular expression.

**Fix.** One tolerant scanner serves all keys. Ten rules now take 4 to 5 times the CPU, in one run.

**Cost.** The CPU time stated above. More values are masked than in 0.5.0.

**Test.** `TestAttributeRuleFindsValuesInAnyEncoding`, `TestJSONLosesTheSelectedValuesAndKeepsAllOtherBytes`.
