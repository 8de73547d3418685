package node

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

var (
	processCPUMetric = prometheus.NewDesc("epochstore_process_cpu_seconds_total",
		"CPU time of this process.", []string{"mode"}, nil)
	machineDiskMetric = prometheus.NewDesc("epochstore_machine_disk_bytes_total",
		"Bytes read from the machine's disks or written to them.", []string{"direction"}, nil)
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
	if readBytes, writtenBytes, err := countDiskBytes(); err == nil {
		emit(machineDiskMetric, "read", float64(readBytes))
		emit(machineDiskMetric, "write", float64(writtenBytes))
	}
}

// countDiskBytes sums the disks that have a device, because partitions and volumes repeat their bytes. A process's own
// counters would count a large folio again for each write to it.
func countDiskBytes() (readBytes, writtenBytes uint64, _ error) {
	const sectorBytes = 512 // In /proc/diskstats, for any disk.
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	disks, err := filesystem.ProcDiskstats()
	for _, disk := range disks {
		if _, err := os.Stat(filepath.Join("/sys/block", disk.DeviceName, "device")); err == nil {
			readBytes += disk.ReadSectors * sectorBytes
			writtenBytes += disk.WriteSectors * sectorBytes
		}
	}
	return readBytes, writtenBytes, err
}
