# A count of declines claimed that no request had failed

Status: fixed

**Found by** the accuracy suites' check of counts.

**Symptom.** An impact said that a service had "failed 0" requests beside its declines, although it had failed 12.

**Cause.** A counter of business outcomes has only the requests that reach one, but its sentence was that of all requests.

**Fix.** The sentence names that population, and no failures unless it has some. The field `failed` is still 0.

**Test.** `TestACountOfDeclinesClaimsNothingAboutFailures`.

**Cost.** None.
