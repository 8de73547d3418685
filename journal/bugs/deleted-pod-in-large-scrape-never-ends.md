# A deleted pod never ended in a large scrape of kube-state-metrics

Status: fixed

**Found by** an independent model tester (`deleted_pod_in_large_scrape_never_ends`).

**Symptom.** With 2,500 series after those of the pods, a deleted pod stayed `unaccounted`, and so did every later window.

**Cause.** A marker counted only beside a sample of the same scrape in the same request. Prometheus appends markers after the scrape, and divides requests.

**Fix.** The marker and the target's last scrape with pods are separate facts. The reader ends a pod whose target has been scraped since, without it. That also ends a pod that
was deleted during failed scrapes.

The rule for one request stays, because only it tells a pod that was replaced under its own name from a failed scrape. In a large scrape, the former instance of such a
pod of a StatefulSet is still `unaccounted` (`replaced_pod_in_large_scrape_stays_unaccounted`). Facts by the pod's UID would end it, at twice the number of facts.

**Test.** The cases with an unlisted pod in `TestFactsDecideTheStateOfAStoppedInstance`, and `TestKubeStateMetricsStateFacts`.
