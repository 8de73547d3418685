# Small cases of the Loki and Prometheus APIs

Status: fixed

**Found by** an independent model tester.

| Symptom | Cause and fix | Test |
|---|---|---|
| nginx closed a tail without a line for 60 s. | It sent no pings. It now sends one every 5 s. | `TestLokiTailSendsEachLineOnce` |
| `{{ default 0 .x }}` and `{{ trunc (int .n) .x }}` gave `TemplateFormatErr`. | `default` took only text, and `int` returned another integer type than functions take. | `TestScripts` |
| `logfmt` kept all escapes of a value with `\/`. | It knew only Go's escapes. It now also knows JSON's. | `TestScripts` |
| `b64dec` failed without padding. | Loki adds it. It is now optional. | `TestScripts` |
| Jaeger's version 3 ignored `query.attributes[key]`, and so returned other traces. | Only the JSON form was read. Both are. | jaegerapi's `TestErrors` |
| Listings refused Prometheus's minimum and maximum times. | Their years are outside RFC 3339. As in Prometheus, the two texts are recognized. | `TestEndpoints` |

The changes to LogQL agree with Loki's source. They apply from `finalize-upgrade`, because nodes of 0.3.0 run the same tasks until then.

The test of pings was seen failing without them. A tail behind nginx got its next line after 65 idle seconds.
