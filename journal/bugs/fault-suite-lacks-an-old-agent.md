# The fault suite could not see a watermark that passes a late process

Status: fixed

Found by reading the record of 0.3.0's promise checks. Every test started its agent with the load, and an agent holds its watermark
back in its first 2 minutes.

**Fix.** `TestOldAgentCompletesNoWindowEarly` runs an agent with one current process for 4 minutes before the load. With 0.3.0's
`--watermark-delay` of 10 s it reports false completeness.

**Failed attempt.** An idle agent of the same age passed with that delay too, because it holds its watermark back while it knows no process.

**Cost.** The test takes 325 s, mostly idle, beside the others.
