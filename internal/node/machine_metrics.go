package node

import (
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

var (
	processCPUMetric = prometheus.NewDesc("epochstore_process_cpu_seconds_total",
		"CPU time of this process.", []string{"mode"}, nil)
	processDiskMetric = prometheus.NewDesc("epochstore_process_disk_bytes_total",
		"Bytes that this process has caused to be read from disks or written to them.", []string{"direction"}, nil)
	machineCPUMetric = prometheus.NewDesc("epochstore_machine_cpu_seconds_total",
		"Time of all processors of the machine. The mode steal is what the hypervisor has withheld.",
		[]string{"mode"}, nil)
)

// collectMachineMetrics omits what needs /proc on a system without it.
func collectMachineMetrics(metrics chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, label string, value float64) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, label)
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		emit(processCPUMetric, "user", time.Duration(usage.Utime.Nano()).Seconds())
		emit(processCPUMetric, "system", time.Duration(usage.Stime.Nano()).Seconds())
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := filesystem.Stat(); err == nil {
		total := stat.CPUTotal
		emit(machineCPUMetric, "busy", total.User+total.Nice+total.System+total.IRQ+total.SoftIRQ)
		emit(machineCPUMetric, "iowait", total.Iowait)
		emit(machineCPUMetric, "steal", total.Steal)
		emit(machineCPUMetric, "idle", total.Idle)
	}
	process, err := filesystem.Self()
	if err != nil {
		return
	}
	if counters, err := process.IO(); err == nil {
		emit(processDiskMetric, "read", float64(counters.ReadBytes))
		emit(processDiskMetric, "write", float64(counters.WriteBytes))
	}
}
