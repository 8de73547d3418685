// Command autoscaling measures the share of no_anomaly among the default investigations of a healthy fleet whose pods end
// without any fact. The pods export like SDKs: spans and logs every 5 s, a gauge every minute, and everything at their end.
//
// It uploads the fleet's history to the store, sends the live traffic through the given Collectors, and exits with status 1 below 95%.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/client"
)

const (
	podCount           = 6
	servicesPerGroup   = 100
	exportInterval     = 5 * time.Second
	scaleDownInterval  = 90 * time.Minute
	warmupDuration     = 150 * time.Second // The uploaded history is over the lateness bounds old by then.
	minHealthyShare    = 0.95
	investigationDelay = 5 * time.Second
)

var (
	storeURL        = flag.String("url", "http://127.0.0.1:4318", "URL of the store")
	collectorURLs   = flag.String("collectors", "http://127.0.0.1:4318", "comma-separated OTLP/HTTP URLs that forward to the store")
	serviceCount    = flag.Int("services", 4000, "number of services")
	requestRate     = flag.Float64("rate", 1, "mean requests per second of each service")
	historyDuration = flag.Duration("history", 75*time.Minute, "length of the uploaded history")
	liveDuration    = flag.Duration("duration", 8*time.Minute, "length of the live traffic")
)

type service struct {
	name     string
	pods     []int // Their numbers, by age.
	nextPod  int
	scalesAt time.Time // It alternately loses and gains a pod.
}

// group is the services behind one Collector's pipeline.
type group struct {
	random   *rand.Rand
	services []*service
	traces   ptrace.Traces
	logs     plog.Logs
	metrics  pmetric.Metrics
}

func newGroup(firstService int, start time.Time) *group {
	g := &group{random: rand.New(rand.NewPCG(uint64(firstService), uint64(start.Unix())))}
	for index := firstService; index < min(firstService+servicesPerGroup, *serviceCount); index++ {
		s := &service{name: fmt.Sprint("service-", index), scalesAt: start.Add(time.Duration(g.random.Int64N(int64(scaleDownInterval / 2))))}
		for count := podCount - index%2; s.nextPod < count; s.nextPod++ {
			s.pods = append(s.pods, s.nextPod)
		}
		g.services = append(g.services, s)
	}
	return g
}

func (s *service) describePod(resource pcommon.Resource, pod int) {
	resource.Attributes().PutStr("service.name", s.name)
	resource.Attributes().PutStr("k8s.pod.name", fmt.Sprint(s.name, "-", pod))
}

// addRequests adds the requests that pod serves in [start, end).
func (g *group) addRequests(s *service, pod int, start, end time.Time) {
	spans, records := ptrace.NewSpanSlice(), plog.NewLogRecordSlice()
	meanNanos := float64(time.Second) * float64(len(s.pods)) / *requestRate
	for at := start; ; {
		if at = at.Add(time.Duration(g.random.ExpFloat64() * meanNanos)); !at.Before(end) {
			break
		}
		span, id := spans.AppendEmpty(), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.random.Uint64()), g.random.Uint64())
		span.SetTraceID(pcommon.TraceID(id))
		span.SetSpanID(pcommon.SpanID(id))
		span.SetName("POST /pay")
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(at.Add(-time.Duration(1e7 * math.Exp(0.3*g.random.NormFloat64())))))
		span.SetEndTimestamp(pcommon.NewTimestampFromTime(at))
		if g.random.Float64() < 0.3 {
			record := records.AppendEmpty()
			record.SetTimestamp(span.EndTimestamp())
			record.Body().SetStr("request completed")
		}
	}
	if spans.Len() > 0 {
		resource := g.traces.ResourceSpans().AppendEmpty()
		s.describePod(resource.Resource(), pod)
		spans.MoveAndAppendTo(resource.ScopeSpans().AppendEmpty().Spans())
	}
	if records.Len() > 0 {
		resource := g.logs.ResourceLogs().AppendEmpty()
		s.describePod(resource.Resource(), pod)
		records.MoveAndAppendTo(resource.ScopeLogs().AppendEmpty().LogRecords())
	}
}

func (g *group) addGauge(s *service, pod int, at time.Time) {
	resource := g.metrics.ResourceMetrics().AppendEmpty()
	s.describePod(resource.Resource(), pod)
	metric := resource.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("process.cpu.utilization")
	point := metric.SetEmptyGauge().DataPoints().AppendEmpty()
	point.SetTimestamp(pcommon.NewTimestampFromTime(at))
	point.SetDoubleValue(0.2 + 0.1*g.random.Float64())
}

// sendRecords sends the records of [start, end), which is at most a minute.
func (g *group) sendRecords(ctx context.Context, url string, start, end time.Time) error {
	g.traces, g.logs, g.metrics = ptrace.NewTraces(), plog.NewLogs(), pmetric.NewMetrics()
	for index, s := range g.services {
		for _, pod := range s.pods {
			g.addRequests(s, pod, start, end)
			phase := time.Duration((index+7*pod)%60) * time.Second
			if at := end.Add(-phase).Truncate(time.Minute).Add(phase); at.After(start) {
				g.addGauge(s, pod, at.Add(-time.Microsecond))
			}
		}
		if s.scalesAt.After(end) {
			continue
		}
		if s.scalesAt = s.scalesAt.Add(scaleDownInterval / 2); len(s.pods) == podCount {
			g.addGauge(s, s.pods[0], end.Add(-1))
			s.pods = s.pods[1:]
		} else {
			s.pods, s.nextPod = append(s.pods, s.nextPod), s.nextPod+1
		}
	}
	for signal, encode := range map[client.Signal]func() ([]byte, error){
		client.Traces:  func() ([]byte, error) { return new(ptrace.ProtoMarshaler).MarshalTraces(g.traces) },
		client.Logs:    func() ([]byte, error) { return new(plog.ProtoMarshaler).MarshalLogs(g.logs) },
		client.Metrics: func() ([]byte, error) { return new(pmetric.ProtoMarshaler).MarshalMetrics(g.metrics) },
	} {
		payload, err := encode()
		if err == nil {
			err = postPayload(ctx, url, signal, payload)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// postPayload is no client.Client.SendBatch, which needs the acknowledgement of a store.
func postPayload(ctx context.Context, url string, signal client.Signal, payload []byte) error {
	for {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/"+string(signal), bytes.NewReader(payload))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/x-protobuf")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		switch response.Body.Close(); response.StatusCode {
		case http.StatusOK:
			return nil
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			time.Sleep(time.Second)
		default:
			return fmt.Errorf("url=%s returned status=%d", request.URL, response.StatusCode)
		}
	}
}

// sendTraffic sends the records of groups from start until ctx ends. It closes isLive once they have reached the present.
func sendTraffic(ctx context.Context, groups []*group, start time.Time, isLive chan<- struct{}) error {
	urls, step := []string{*storeURL}, time.Minute
	for ; ctx.Err() == nil; start = start.Add(step) {
		if step != exportInterval && time.Since(start) < step {
			urls, step = strings.Split(*collectorURLs, ","), exportInterval
			close(isLive)
		}
		time.Sleep(time.Until(start.Add(step)))
		var senders errgroup.Group
		senders.SetLimit(8)
		for index, g := range groups {
			senders.Go(func() error { return g.sendRecords(ctx, urls[index%len(urls)], start, start.Add(step)) })
		}
		if err := senders.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	flag.Parse()
	ctx, start, isLive := context.Background(), time.Now().Add(-*historyDuration).Truncate(exportInterval), make(chan struct{})
	store, err := client.New(client.Options{URLs: []string{*storeURL}})
	if err != nil {
		log.Fatal(err)
	}
	var groups []*group
	for first := 0; first < *serviceCount; first += servicesPerGroup {
		groups = append(groups, newGroup(first, start))
	}
	go func() { log.Fatal(sendTraffic(ctx, groups, start, isLive)) }()
	<-isLive
	time.Sleep(warmupDuration)
	verdictCounts, latencies := map[string]int{}, []time.Duration{}
	for end := time.Now().Add(*liveDuration - warmupDuration); len(latencies) == 0 || time.Now().Before(end); time.Sleep(investigationDelay) {
		startedAt := time.Now()
		result, err := store.Investigate(ctx, client.InvestigationRequest{})
		if err != nil {
			log.Fatal(err)
		}
		verdictCounts[result.Verdict]++
		latencies = append(latencies, time.Since(startedAt))
		log.Printf("%s: %s", result.Verdict, result.Summary)
	}
	slices.Sort(latencies)
	log.Printf("verdicts=%v median_latency=%s", verdictCounts, latencies[len(latencies)/2])
	if float64(verdictCounts[client.VerdictNoAnomaly]) < minHealthyShare*float64(len(latencies)) {
		log.Fatalf("the share of no_anomaly is below %g", minHealthyShare)
	}
}
