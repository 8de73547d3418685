# Expired node certificates were unreported, and a restarted node advised declare-lost

Status: fixed

**Found by** an independent model tester.

**Symptom.** Open connections went on, so the status was safe. A restarted node never became ready, and only said that it waited for a
healthy peer.

**Cause.** Nothing read the certificate's expiry, and the description of a wait had replaced the error of the connection.

**Fix.** The status has the problem `node_certificate` and is not safe. A node that is not registered names its last failed handshake first.

**Test.** `TestExpiryOfANodeCertificateIsFound`, `TestReadinessNamesARefusedCertificate` and a case of the health assessment.

Each fails without its fix. None had noticed a node that omits the expiry from its failures; `TestStatusNamesAnExpiredNodeCertificate` does.
