package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	prommodel "github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/loadgen"
	"github.com/epochstore/epochstore/internal/model"
)

const (
	zoneCount = 3
	megabyte  = 1e6
	// networkMegabytesPerCPUSecond is the cost of the virtual network of the 24 test machines, outside the process.
	networkMegabytesPerCPUSecond = 100
)

// counters has values by name. The name of a part of a value starts with the name of that value.
type counters map[string]float64

// metricCounters names the byte counters of the nodes that the results have.
var metricCounters = map[string]string{
	"epochstore_rpc_payload_bytes_total":        "between nodes, MB",
	"epochstore_wal_written_bytes_total":        "log writes, MB",
	"epochstore_tier_rewritten_bytes_total":     "merged, MB",
	"epochstore_raft_extra_payload_bytes_total": "payloads for stalled holders, MB",
	"epochstore_shard_flushed_bytes_total":      "flushed, MB",
}

type cluster struct {
	*devcluster.Cluster
	client      *client.Client
	recordCount int64
}

func startCluster(ctx context.Context, executable, dataDirectory string) (*cluster, error) {
	processes, err := devcluster.Start(ctx, devcluster.Options{
		Directory: dataDirectory, Executable: executable, NodeCount: *nodeCount, ShardCount: *shardCount,
		ConfigFile: *configFile, Environment: strings.Fields(*environment),
		BeforeStart: func(processes *devcluster.Cluster) error {
			for index, node := range processes.Nodes {
				node.Argv[slices.Index(node.Argv, "--memory-bytes")+1] = fmt.Sprint(*memoryBytes)
				node.Argv = append(node.Argv, "--zone", fmt.Sprint("zone-", index%zoneCount))
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	c := &cluster{Cluster: processes}
	if c.client, err = client.New(client.Options{URLs: processes.ListURLs(), RetryTimeout: time.Minute}); err != nil {
		processes.Stop()
	}
	return c, err
}

// measureLoad returns the cost of batches and of their compaction.
func (c *cluster) measureLoad(ctx context.Context, batches []loadgen.Batch) (counters, error) {
	before, err := c.readCounters(ctx)
	if err != nil {
		return nil, err
	}
	pauseContext, stopPauses := context.WithCancel(ctx)
	go c.pauseLastNode(pauseContext)
	latencies, err := sendBatches(ctx, c.client, batches)
	if stopPauses(); err != nil {
		return nil, err
	}
	if err := c.client.Compact(ctx); err != nil {
		return nil, err
	}
	result, err := c.readCounters(ctx)
	if err != nil {
		return nil, err
	}
	for name := range result {
		result[name] -= before[name]
	}
	for _, batch := range batches {
		c.recordCount += int64(batch.RecordCount)
		result["from senders, MB"] += float64(len(batch.Payload)) / megabyte
	}
	result["acknowledgement p50, ms"], result["acknowledgement p99, ms"] = latencies.P50Milliseconds, latencies.P99Milliseconds
	// The kernel's count has a whole cached folio for each small write of the log. The first file of a part is local.
	result["disk writes, MB"] = result["log writes, MB"] + result["flushed, MB"] + result["merged, MB"] +
		result["between nodes, MB: tier.write"]
	result["CPU of the machines, s"] = result["CPU of the processes, s"] +
		(result["from senders, MB"]+result["between nodes, MB"]+result["bucket, MB"])/networkMegabytesPerCPUSecond
	return result, nil
}

// pauseLastNode simulates a machine whose host withholds CPU time.
func (c *cluster) pauseLastNode(ctx context.Context) {
	for node := c.Nodes[len(c.Nodes)-1]; *pauseDuration > 0 && admission.Sleep(ctx, time.Second-*pauseDuration) == nil; {
		node.SendSignal(syscall.SIGSTOP)
		time.Sleep(*pauseDuration)
		node.SendSignal(syscall.SIGCONT)
	}
}

func (c *cluster) readCounters(ctx context.Context) (counters, error) {
	values := counters{}
	for _, process := range c.ListProcesses() {
		source, err := procfs.NewProc(process.PID)
		if err != nil {
			return nil, err
		}
		stat, err := source.Stat()
		if err != nil {
			return nil, err
		}
		transfers, err := source.IO()
		if err != nil {
			return nil, err
		}
		if process == c.ObjectStore { // Each byte passes through a socket and a file.
			values["bucket, MB"] = float64(transfers.RChar+transfers.WChar) / 2 / megabyte
			continue
		}
		values["CPU of the processes, s"] += stat.CPUTime()
		values["disk reads, MB"] += float64(transfers.ReadBytes) / megabyte
		if err := addMetrics(values, process.URL); err != nil {
			return nil, err
		}
	}
	status, err := c.client.GetStatus(ctx)
	for _, usage := range status.Tiers {
		values["stored, MB"] += float64(usage.Bytes) / megabyte
	}
	return values, err
}

func addMetrics(values counters, url string) error {
	response, err := http.Get(url + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(prommodel.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for metricName, name := range metricCounters {
		for _, metric := range families[metricName].GetMetric() {
			megabytes := metric.GetCounter().GetValue() / megabyte
			values[name] += megabytes
			for _, label := range metric.GetLabel() {
				values[name+": "+label.GetValue()] += megabytes
			}
		}
	}
	return err
}

func (c *cluster) checkRecordCount(ctx context.Context) error {
	var storedCount int64
	for _, signal := range model.Signals {
		count, err := c.client.CountRecords(ctx, client.QueryRequest{Signal: client.Signal(signal.String())})
		if err != nil {
			return err
		}
		storedCount += count
	}
	if storedCount != c.recordCount {
		return fmt.Errorf("stored_count=%d differs from sent_count=%d", storedCount, c.recordCount)
	}
	return nil
}
