# An agent delivered to itself

Status: fixed

Found by a model developer who read the code. The command refuses a `--url` with `localhost` and the agent's own port, but not
another name of the host, or a proxy that leads back. The agent then acknowledges and spools each of its batches again.

**Fix.** The agent recognizes its own source and session in a request, and answers 503 with the cause. It goes on to its
other URLs.

**Test.** `TestAgentRefusesItsOwnBatches`.
