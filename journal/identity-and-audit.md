# Sign-in, audit and certificates

**Problem.** In a trial of 0.4.0, engineers pasted shared API keys into the UI, an export of 708 MB left no trace, a renewed certificate
needed a rolling restart, and the bucket had no setting for a private authority or encryption.

## Sessions

| Option | Verdict |
|---|---|
| Sessions in the catalog | Instant revocation, but a commit per sign-in, a new command, and no sign-in while the catalog is down, when it is most needed |
| Cookies signed by the cluster | A shared secret to distribute and rotate |
| Tokens in the tab's storage | Scripts can read them, and each tab signs in again |
| **The provider's tokens in `HttpOnly` cookies** | No state and no secret of our own. The cost: a copied ID token works until it expires. |

The cookies count only with the header `X-Use-Session`, which another origin cannot send, so reads are safe from CSRF too. The tab keeps the state, nonce
and PKCE verifier and names its own redirect URI, so there is no external URL to configure. A browser lock serializes renewals, because providers rotate
refresh tokens. The command line uses the device grant, which works over SSH.

go-oidc does discovery, but not verification. Its `RemoteKeySet` keeps a withdrawn key until it meets a bad signature, and sends a request for every one.
Its verifier allows no skew for `exp`, 5 minutes for `nbf`, and one client. Keys are now read each minute, and at most once a second on demand.

A request ends when its token expires, as when a key is deleted. So the command line renews at half of the lifetime, and a longer export needs a key.
No limit was per key, so none is per user.

## Audit

| Option | Verdict |
|---|---|
| Files on each node | Lost with a disk, and a second mechanism for retention, backup and erasure |
| A commit before each response | A round trip on the critical path, and no trace of `admin recover` |
| Refuse reads while records cannot be stored | An ingest outage would end the investigation of that outage |
| **A queue, a spool and batches to an internal tenant** | Inherits replication, backups, retention and erasure |

Only the spool's goroutine touches the disk, so a frozen one delays nothing but the three kinds of request that wait a second for it.
The text of administrative routes is omitted unless a route opts in, so a new route with a secret is safe by default. The first version recorded the
path, in which a mistyped erasure ID can be the value itself, and the tenant of the admin's key in place of the one acted on.

A cluster with authentication is never empty now, so it always has a backup. A replacement cluster that is discarded before its restore therefore
makes the next restore ask which cluster is meant.

## Measurements

All on a busy machine. `BenchmarkAccessControl`, one CPU, three runs: a request takes 22 to 24 µs with a key, 25 µs with a cached token, and 31 to 33 µs with a key and the audit.

Two clusters of three nodes with the same 40 services, without live ingest, in 20 alternating rounds of 200 investigations. CPU includes the next 1.5 s.

| Run | Audit | p99 in ms: lowest, median, highest | CPU-s per round |
|---|---|---|---|
| 1 | off | 79, 105, 203 | 0.83, 1.03, 1.45 |
| 1 | on | 82, 108, 174 | 0.89, 1.13, 1.37 |
| 2 | off | 132, 205, 300 | 1.00, 1.09, 1.26 |
| 2 | on | 123, 212, 731 | 0.99, 1.20, 3.43 |
| 3 | off | 127, 159, 269 | 1.12, 1.34, 1.80 |
| 3 | on | 106, 159, 274 | 1.06, 1.28, 2.00 |

The first two runs suggested 10% more CPU. In a profile of the third, the audit's functions had 0.5% of the samples, without the shards' work for its batches.

`bench investigations` with and without the audit on an idle machine gave no result: its runs exceeded the timeout of 85 s that they were given.

300,000 requests at 13,000 a second gave 300,000 records of about 15 bytes each after a merge. A page took 47 ms, and listing all 8 s. With a node killed under
that load, 99,847 responses had 99,847 records. A node of this release among two of 0.4.0 recorded 100 of 100, and rolled back.

## Trials

- **oidc-provider 9** with Chromium behind a round-robin proxy: a confidential client, PKCE, three tabs after an expiry with rotating refresh tokens,
  sign-out, and the device grant. No other provider was run, and Grafana's headers were only imitated.
- **MinIO** with a private authority: under `sse-s3` and `sse-kms`, all 33 objects were encrypted, and a restore had every row and the audit. Nothing reads an ETag.
  An unknown KMS key stops a new node. A server can ignore the header, so an upload fails unless the response repeats it.
- An untrusted certificate was reported after advice about credentials, because a lookup took every refusal for a possible 403.
- An erasure masked its value in the audit of its tenant, and in no other. That test took 3 minutes, and is not in the suite.
