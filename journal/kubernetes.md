# The Helm chart

| Question | Rejected | Chosen |
|---|---|---|
| How does a node learn its zone? | One StatefulSet per zone: an update then restarts one node of every zone at once, which stops a three-node cluster. An init container that reads the Node needs a ClusterRole. | One StatefulSet, and the zone label that Kubernetes 1.35 copies to the pod. |
| When does `admin init` run? | A `post-install` hook: with `--wait` it runs after the pods are ready, which needs it. | A plain Job, named by the hash of its pod. The command exits with 0 on a cluster that exists. |
| Liveness | A probe would restart a node that is catching up. | None |

A new pod has a new `/dev/shm`, so each replacement counts as a reboot, and waits for the voters that [Replication](../docs/replication.md#lost-and-old-disks) names.
Mounting the host's would break the `restricted` pod security standard.

## What was run

No container engine was available.

- The rendered chart was applied with strict validation to kube-apiserver, controller manager and scheduler 1.34.3 (with the gate `PodTopologyLabelsAdmission`), in a
  `restricted` namespace with nine Node objects in zones of 4, 3 and 2. The six pods were bound two to a zone, and got their zone labels. The first eviction passed and the second was refused. A new
  image tag applied without a conflict.
- The Dockerfile's build command ran on a copy of only the files that it copies. The pods' arguments then ran on its output as user 65532, each in a chroot and a network namespace, with a
  wildcard certificate. The Job created the cluster, succeeded again, and succeeded during a restart of all nodes at new addresses.
- Not run: `docker build`, a kubelet (probes, volumes, Secret updates, a rolling update), and `helm install` itself. CI only renders the chart, and parses its configuration and flags.

## The example Collector

Its queue is on disk, and nothing batches. `TestExampleSendersStoreEachRecordOnce` kills it while the store has batches that it has not seen acknowledged, and finds each record once.
Remote write 2.0 was dropped from the Prometheus example, because it sends no metadata without a feature flag.
