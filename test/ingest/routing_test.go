package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/devcluster"
	"github.com/epochstore/epochstore/internal/devcluster/devclustertest"
)

// A retry is a duplicate only if it has the source of the original.
func TestEarlierGzipBatchesDoNotChangeTheDerivedSource(t *testing.T) {
	t.Parallel()
	cluster, _ := devclustertest.Start(t, devcluster.Options{NodeCount: 3}, "")
	for _, node := range cluster.Nodes {
		for number, hosts := range strings.Fields("a a a a a a,a b b b b b b,a b") {
			payload := formatLogs(fmt.Sprint(node.Name, " batch ", number), strings.Split(hosts, ",")...)
			status := sendLogs(t, node, convertToGzip(t, payload),
				"Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")
			retryStatus := sendLogs(t, node, payload)
			if !strings.HasPrefix(status, "200") || !strings.HasPrefix(retryStatus, "200 duplicate") {
				t.Errorf("batch=%d on node=%s got status=%q and retry_status=%q, expected 200 and a duplicate",
					number, node.Name, status, retryStatus)
			}
		}
	}
}
