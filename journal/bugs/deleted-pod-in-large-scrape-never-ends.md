# A deleted pod never ended in a large scrape of kube-state-metrics

Status: fixed

**Found by** an independent model tester (`deleted_pod_in_large_scrape_never_ends`).

**Symptom.** With 2,500 series after those of the pods, a deleted pod stayed `unaccounted`, and so did every later window.

**Cause.** A marker counted only beside a sample of the same scrape in the same request. Prometheus appends markers after the scrape, and divides requests.

**Fix.** The marker and the seconds of the target's scrapes with pods are separate facts. The reader ends a pod whose marker has the second of such a scrape.

A first attempt kept only the last scrape, and ended a pod if its target had been scraped since, without it. An independent model tester showed that this dates a deletion during
failed scrapes at their start, and so covers a stall (`failed_scrape_backdates_pod_end`). Such a pod now stays `unaccounted`, as in 0.5.0.

**Cost.** 1,440 facts a day for each exporter.

**Test.** The cases with an unlisted pod in `TestFactsDecideTheStateOfAStoppedInstance`, and `TestKubeStateMetricsStateFacts`.
