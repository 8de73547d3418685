package sim_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/simtest"
)

// stockSender ignores X-Preferred-Node-Url, and connects through a load balancer that takes nodes in turn.
type stockSender struct {
	transport       *http.Transport
	connectionCount atomic.Int64
}

func newStockSender(cluster *simtest.Cluster, nodes []*simtest.Node) *stockSender {
	sender := &stockSender{}
	sender.transport = &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		target := nodes[int(sender.connectionCount.Add(1))%len(nodes)]
		return cluster.Host.Dial(ctx, network, strings.TrimPrefix(target.URL, "http://"))
	}}
	return sender
}

// sendLogs sends one record a second, from hosts in turn. It returns how many of the last half were forwarded.
func (s *stockSender) sendLogs(ctx context.Context, hosts []string, batchCount int) (forwardedCount int, _ error) {
	defer s.transport.CloseIdleConnections()
	for index := range batchCount {
		body := fmt.Appendf(nil, `{"resourceLogs": [{
			"resource": {"attributes": [{"key": "host.name", "value": {"stringValue": %q}}]},
			"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d"}]}]}]}`, hosts[index%len(hosts)], time.Now().UnixNano())
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/v1/logs", bytes.NewReader(body))
		if err != nil {
			return 0, err
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := s.transport.RoundTrip(request)
		if err != nil {
			return 0, err
		}
		_, err = new(bytes.Buffer).ReadFrom(response.Body)
		if _ = response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
			return 0, cmp.Or(err, fmt.Errorf("status=%d, expected 200", response.StatusCode))
		}
		if index >= batchCount/2 && response.Header.Get("X-Preferred-Node-Url") != "" {
			forwardedCount++
		}
		time.Sleep(time.Second)
	}
	return forwardedCount, nil
}

func TestStockSendersReachTheirLeaderThroughALoadBalancer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const hostCount, batchCount = 8, 180
		cluster := startZonedCluster(t)
		waitForLeaderCounts(t, cluster, 5*time.Minute, isBalanced)
		senders, ctx := errgroup.WithContext(t.Context())
		var gatewayHosts []string
		for index := range hostCount {
			gatewayHosts = append(gatewayHosts, fmt.Sprint("relayed-", index))
			senders.Go(func() error {
				host := fmt.Sprint("host-", index)
				forwardedCount, err := newStockSender(cluster, cluster.Nodes).sendLogs(ctx, []string{host}, batchCount)
				if forwardedCount > 0 {
					t.Errorf("host=%s has forwarded_count=%d in the last half, expected 0", host, forwardedCount)
				}
				return err
			})
		}
		gateway := newStockSender(cluster, cluster.Nodes)
		senders.Go(func() error {
			_, err := gateway.sendLogs(ctx, gatewayHosts, batchCount)
			return err
		})
		if err := senders.Wait(); err != nil {
			t.Fatal(err)
		}
		if count := gateway.connectionCount.Load(); count != 1 {
			t.Errorf("the gateway has connection_count=%d, expected 1", count)
		}
		time.Sleep(10 * time.Second) // The limit of freshness.
		count, err := cluster.Client.CountRecords(t.Context(), client.QueryRequest{Signal: client.Logs})
		if expected := int64((hostCount + 1) * batchCount); err != nil || count != expected {
			t.Errorf("record_count=%d error=%v, expected %d", count, err, expected)
		}
	})
}
