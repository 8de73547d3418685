# Open: an anonymous closure does not end a stream that 0.3.0 let declare watermarks

Status: limit

**Found by** an independent model tester, by reading.

**Symptom.** A sender without `X-Source-Id` or numbers declared watermarks to 0.3.0. After the upgrade, its `X-Source-Closed` without `X-Watermark` leaves the
stream open, and windows incomplete until `epochstore origins retire`.

**Why a store cannot know.** 0.3.0 did not record whether the sender stated its source. The stream is the same as that of an agent with the host's name, and the
batch the same as the closure of another process of that host, which must not end the agent's stream. No code was tried.

**Test.** `TestAnonymousClosureEndsAStreamThatItsSenderDeclaredBeforeTheUpgrade` is an expected failure.
