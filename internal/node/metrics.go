package node

import (
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/epochstore/epochstore/internal/health"
	"github.com/epochstore/epochstore/internal/model"
)

func (n *node) registerMetrics() {
	liveHeap := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/gc/heap/live:bytes$")}
	n.registry.MustRegister(collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(liveHeap)),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(collectMachineMetrics),
		prometheus.CollectorFunc(n.collectCatalogMetrics))
}

// newMetricsHandler serves all metrics, or with collect=machine only those of collectMachineMetrics, which are cheap
// enough to sample many times a second.
func (n *node) newMetricsHandler() http.HandlerFunc {
	machineRegistry := prometheus.NewRegistry()
	machineRegistry.MustRegister(prometheus.CollectorFunc(collectMachineMetrics))
	allMetrics := promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{})
	machineMetrics := promhttp.HandlerFor(machineRegistry, promhttp.HandlerOpts{DisableCompression: true})
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("collect") == "machine" {
			machineMetrics.ServeHTTP(writer, request)
		} else {
			allMetrics.ServeHTTP(writer, request)
		}
	}
}

func (n *node) collectCatalogMetrics(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("epochstore_"+name, help, nil, labels),
			prometheus.GaugeValue, value)
	}
	emitFlag := func(name, help string, isSet bool) {
		var value float64
		if isSet {
			value = 1
		}
		emit(name, help, value, nil)
	}
	if n.objectMonitor.Client != nil {
		emitFlag("object_store_up", "Whether this node can write, read and delete objects.",
			n.objectMonitor.GetFailure() == nil)
	}
	emitFlag("catalog_up", "Whether this node is a member and reaches a catalog leader that commits.",
		n.control.IsRegistered() && n.control.HasReadLease())
	emitFlag("node_failing", "Whether this node's log is stalled or damaged, or no other node reaches it.",
		n.checkFailure() != nil)
	emitFlag("disk_full", "Whether this node's disk has less than its reserve free.", n.store.GetDiskUsage().IsFull())
	emitFlag("audit_failing", "Whether this node cannot spool or store its audit records.", n.auditLog.GetFailure() != nil)
	var failures health.NodeFailures
	n.credentials.describeFailures(&failures)
	emitFlag("credentials_failing", "Whether this node cannot load its keys file or a certificate file, or a certificate has expired.",
		failures.Keys+failures.Certificate+failures.CertificateFiles != "")
	if n.credentials.users != nil {
		emitFlag("identity_provider_up", "Whether this node can read the identity provider's keys.", failures.IdentityProvider == "")
	}
	storageFailures := n.mover.GetFailures()
	emit("damaged_objects", "Objects that this node has found missing or corrupt, and not seen restored.",
		float64(len(storageFailures.DamagedObjects)), nil)
	state := n.control.State()
	epoch := state.GetNewestEpoch()
	if epoch == nil {
		return // Zeros would read as health.
	}
	observations := n.control.GetObservations()
	observations.DamagedCopies = health.ListDamagedCopies(map[string]health.NodeFailures{
		n.options.Name: {Storage: storageFailures},
	})
	observations.IsBucketUnusable = n.mover.IsBucketMissing() // This node's own failures can have a local cause.
	observations.HasBucket = n.objectMonitor.Client != nil
	statistics := state.ComputeObservedStatistics(observations)
	for tier, usage := range statistics.Tiers {
		labels := prometheus.Labels{"tier": model.Tier(tier).String()}
		emit("tier_bytes", "Size of one copy of each live part.", float64(usage.Bytes), labels)
		emit("tier_files", "Number of live parts.", float64(usage.Files), labels)
	}
	emit("object_files", "Number of live parts with an object.", float64(statistics.Objects.Files), nil)
	emit("pinned_only_bytes", "Size of the superseded parts that pins retain.",
		float64(statistics.PinnedOnlyBytes), nil)
	emit("snapshots", "Number of pins.", float64(statistics.PinCount), nil)
	emit("under_replicated", "Groups and parts with too few replicas or copies on healthy nodes.",
		float64(statistics.UnderReplicated), nil)
	downCount := 0
	for _, member := range state.ListNodes() {
		if !member.Up {
			downCount++
		}
		if member.IsDegraded() {
			emit("node_degraded", "Is 1 for each member that is far slower than its peers, or lacks a link to some.", 1,
				prometheus.Labels{"name": member.Name, "reason": member.Degradation.Reason})
		}
	}
	emit("nodes_down", "Members without a recent heartbeat.", float64(downCount), nil)
	now := n.control.Clock().GetTime()
	epochAge, reportAge := now.Sub(time.Unix(0, epoch.SealedAt)), now.Sub(time.Unix(0, slices.Min(epoch.ReportedAt)))
	emit("epoch", "Number of the newest epoch that this node knows.", float64(epoch.Number), nil)
	emit("epoch_age_seconds", "Time since the newest epoch was sealed.", epochAge.Seconds(), nil)
	emit("oldest_shard_report_age_seconds", "Upper bound of the age of acknowledged data that the newest epoch lacks.",
		reportAge.Seconds(), nil)
}
