# An upload that was cut in its header or trailer got 400

Status: fixed

Found by an independent model tester. A proxy half-closed a Collector's connection within a header line, or in the last
2 bytes of a chunked body. The node answered 400, and the Collector dropped the batch.

**Cause.** net/http parses the partial line and answers by itself. Its error for a cut trailer wraps no known error.

**Fix.** A connection that has read EOF writes nothing unless a handler has started. The trailer's error is recognized
by its text, and gets 503.

**Rejected.** Returning a network error in place of EOF: `bufio.Reader.ReadLine` drops the error of a partial line.

**Test.** `TestNoPrefixOfARequestGetsAPermanentStatus`.
