package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	processCPUMetric  = "epochstore_process_cpu_seconds_total"
	machineCPUMetric  = "epochstore_machine_cpu_seconds_total"
	machineDiskMetric = "epochstore_machine_disk_bytes_total"
)

// clusterUsage is what the nodes consumed in a period. It omits each node that missed one of the two scrapes.
type clusterUsage struct {
	Seconds          float64 `json:"seconds"`
	NodeCount        int     `json:"node_count"`
	CPUSeconds       float64 `json:"cpu_seconds"`
	AllocatedBytes   float64 `json:"allocated_bytes"`
	MaxResidentBytes float64 `json:"max_resident_bytes"`
	ElectionCount    float64 `json:"election_count"` // With the transfers that balance leaders.
	RecordCount      float64 `json:"record_count"`
	RefusedBatches   float64 `json:"refused_batches"`
	DiskReadBytes    float64 `json:"disk_read_bytes"`
	DiskWrittenBytes float64 `json:"disk_written_bytes"`
	// RPCBytes is the payloads between nodes, by method.
	RPCBytes map[string]float64 `json:"rpc_bytes,omitempty"`
	// SlotSeconds is the time for which CPU slots were held, by admission class.
	SlotSeconds     map[string]float64 `json:"slot_seconds,omitempty"`
	TickCount       float64            `json:"tick_count"` // Of the analyzer, as are the next two.
	TickSeconds     float64            `json:"tick_seconds"`
	TickStepSeconds map[string]float64 `json:"tick_step_seconds,omitempty"`
	Cores           coreUsage          `json:"cores,omitzero"`
}

func computeUsage(before, after clusterSample) clusterUsage {
	periods := listNodePeriods(before, after)
	usage := clusterUsage{
		NodeCount: len(periods), Cores: computeCoreUsage(periods),
		RPCBytes: map[string]float64{}, SlotSeconds: map[string]float64{}, TickStepSeconds: map[string]float64{},
	}
	isCounted := map[string]bool{} // By host.
	for _, period := range periods {
		usage.Seconds += period.getSeconds() / float64(len(periods))
		usage.CPUSeconds += period.getCPUSeconds()
		usage.AllocatedBytes += period.getIncrease("go_memstats_alloc_bytes_total", "")
		usage.ElectionCount += period.getIncrease("epochstore_raft_elections_won_total", "")
		usage.RecordCount += period.getIncrease("epochstore_ingest_records_total", "")
		usage.RefusedBatches += period.getIncrease("epochstore_ingest_refusals_total", "")
		if host := period.after.host; !isCounted[host] {
			isCounted[host] = true
			usage.DiskReadBytes += period.getIncrease(machineDiskMetric, "read")
			usage.DiskWrittenBytes += period.getIncrease(machineDiskMetric, "write")
		}
		usage.TickCount += period.getIncrease("epochstore_analysis_tick_seconds_count", "")
		usage.TickSeconds += period.getIncrease("epochstore_analysis_tick_seconds_sum", "")
		period.addIncreasesByLabel(usage.RPCBytes, "epochstore_rpc_payload_bytes_total")
		period.addIncreasesByLabel(usage.SlotSeconds, "epochstore_admission_slot_seconds_total")
		period.addIncreasesByLabel(usage.TickStepSeconds, "epochstore_analysis_step_seconds_sum")
		residentBytes := period.after.values[metricKey{name: "process_resident_memory_bytes"}]
		usage.MaxResidentBytes = max(usage.MaxResidentBytes, residentBytes)
	}
	return usage
}

// startUsageMeasurement returns a function that returns the usage since this call.
func (s *scraper) startUsageMeasurement(ctx context.Context, timeout time.Duration) (getUsage func() clusterUsage) {
	before := s.scrapeNodes(ctx, allMetricsPath, timeout)
	return func() clusterUsage { return computeUsage(before, s.scrapeNodes(ctx, allMetricsPath, timeout)) }
}

func (u clusterUsage) String() string {
	return fmt.Sprintf("%d nodes: %.2f CPU-s, %.1f cores, %.2f GB/s allocated, RSS up to %.1f GB, %.0f elections",
		u.NodeCount, u.CPUSeconds, u.CPUSeconds/u.Seconds, u.AllocatedBytes/u.Seconds/1e9, u.MaxResidentBytes/1e9,
		u.ElectionCount)
}

// formatIngest describes the period's rates. It omits the machines and disks of nodes before 0.7.0.
func (u clusterUsage) formatIngest() string {
	const megabyte = 1e6
	var rpcBytes float64
	for _, methodBytes := range u.RPCBytes {
		rpcBytes += methodBytes
	}
	text := fmt.Sprintf("%d nodes; %.3f M records/s; %.0f batches refused; %.0f elections; RSS up to %.1f GB; "+
		"process cores %.1f (slots: %s); between nodes %.0f MB/s (%s)",
		u.NodeCount, u.RecordCount/u.Seconds/1e6, u.RefusedBatches, u.ElectionCount, u.MaxResidentBytes/1e9,
		u.CPUSeconds/u.Seconds, formatLargest(u.SlotSeconds, 5, "%.1f", u.Seconds),
		rpcBytes/u.Seconds/megabyte, formatLargest(u.RPCBytes, 4, "%.0f", u.Seconds*megabyte))
	if total := u.Cores.Total; total.getSum() > 0 {
		text += fmt.Sprintf("; machine cores %.1f busy, %.1f withheld, of %.0f; disks %.0f MB/s written, %.0f read",
			total.Busy/u.Seconds, total.Steal/u.Seconds, total.getSum()/u.Seconds,
			u.DiskWrittenBytes/u.Seconds/megabyte, u.DiskReadBytes/u.Seconds/megabyte)
	}
	return text
}

// formatAnalyzer returns an empty text for a period without a tick.
func (u clusterUsage) formatAnalyzer() string {
	if u.TickCount == 0 {
		return ""
	}
	cpuSeconds := u.SlotSeconds["analysis"]
	return fmt.Sprintf("%.0f ticks in %.0f s; a mean of %.2f s (%s) and %.2f s in CPU slots, or %.2f cores",
		u.TickCount, u.Seconds, u.TickSeconds/u.TickCount, formatLargest(u.TickStepSeconds, 6, "%.2f", u.TickCount),
		cpuSeconds/u.TickCount, cpuSeconds/u.Seconds)
}

// formatLargest lists up to limit keys with the largest positive values, each divided by divisor.
func formatLargest(values map[string]float64, limit int, format string, divisor float64) string {
	keys := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b))
	})
	var parts []string
	for _, key := range keys[:min(limit, len(keys))] {
		if values[key] > 0 {
			parts = append(parts, key+" "+fmt.Sprintf(format, values[key]/divisor))
		}
	}
	return strings.Join(parts, ", ")
}

// computeAddedCPUSeconds returns the CPU time from start to end beyond each node's rate from quietStart to start.
func computeAddedCPUSeconds(quietStart, start, end clusterSample) (seconds float64) {
	for index := range quietStart {
		quiet, busy := nodePeriod{quietStart[index], start[index]}, nodePeriod{start[index], end[index]}
		if quiet.before.values != nil && busy.before.values != nil && busy.after.values != nil {
			seconds += busy.getCPUSeconds() - quiet.getCPUSeconds()/quiet.getSeconds()*busy.getSeconds()
		}
	}
	return seconds
}

// coreSeconds is the time of the processors of one or more machines. Busy includes User and System.
type coreSeconds struct {
	User   float64 `json:"user"` // Of the node processes, as is System.
	System float64 `json:"system"`
	Busy   float64 `json:"busy"`
	IOWait float64 `json:"iowait"`
	Steal  float64 `json:"steal"`
	Idle   float64 `json:"idle"`
}

func (c coreSeconds) getSum() float64 { return c.Busy + c.IOWait + c.Steal + c.Idle }

// formatRow returns the shares in percent, as a row under coreTableHeader.
func (c coreSeconds) formatRow(name string) string {
	cells := []string{name}
	for _, seconds := range []float64{c.User, c.System, max(0, c.Busy-c.User-c.System), c.IOWait, c.Steal, c.Idle} {
		cells = append(cells, fmt.Sprintf("%.0f", 100*seconds/c.getSum()))
	}
	return "| " + strings.Join(cells, " | ") + " |\n"
}

const coreTableHeader = "| Cores, % | Computing | System calls | Outside the process | Disk wait | Withheld " +
	"| Idle |\n|---|---|---|---|---|---|---|\n"

// coreUsage is zero for nodes before 0.7.0. Nodes whose URLs have the same host count as one machine.
type coreUsage struct {
	Total       coreSeconds `json:"total"`
	Busiest     coreSeconds `json:"busiest"` // The machine with the lowest idle share.
	BusiestHost string      `json:"busiest_host"`
}

func computeCoreUsage(periods []nodePeriod) (usage coreUsage) {
	machines := map[string]coreSeconds{}
	for _, period := range periods {
		machine := machines[period.after.host]
		machines[period.after.host] = coreSeconds{
			User:   machine.User + period.getIncrease(processCPUMetric, "user"),
			System: machine.System + period.getIncrease(processCPUMetric, "system"),
			Busy:   period.getIncrease(machineCPUMetric, "busy"),
			IOWait: period.getIncrease(machineCPUMetric, "iowait"),
			Steal:  period.getIncrease(machineCPUMetric, "steal"), Idle: period.getIncrease(machineCPUMetric, "idle"),
		}
	}
	for host, machine := range machines {
		if machine.getSum() == 0 {
			continue
		}
		total := usage.Total
		usage.Total = coreSeconds{
			total.User + machine.User, total.System + machine.System, total.Busy + machine.Busy,
			total.IOWait + machine.IOWait, total.Steal + machine.Steal, total.Idle + machine.Idle,
		}
		if usage.BusiestHost == "" || machine.Idle/machine.getSum() < usage.Busiest.Idle/usage.Busiest.getSum() {
			usage.Busiest, usage.BusiestHost = machine, host
		}
	}
	return usage
}
