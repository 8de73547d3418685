package progress

import (
	"bytes"
	"fmt"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/block"
)

// maxInstanceBytes bounds the name of an instance. A longer one is cut, and ends with its hash.
const maxInstanceBytes = 256

// replicaInstance replaces Delivery.Instance for a series with a replica label.
const replicaInstance = "prometheus-replicas"

// Delivery describes how a batch arrived.
type Delivery struct {
	Tick        Tick
	ReceiveTime int64
	// FaultDuration is the time before ReceiveTime in which the store itself can have delayed the batch.
	FaultDuration time.Duration
	// MaxTime caps the record times, so that a sender's fast clock cannot complete a window that has not ended.
	MaxTime int64
	// Instance names the resources that name none.
	Instance string
	// IsScraped means that Instance names a Prometheus. Two of them scrape different series, also at equal addresses.
	IsScraped     bool
	Sender        Sender
	IsClosed      bool
	IsRemoteWrite bool
	// CollectsFacts adds the facts that kube-state-metrics states. It needs metrics.
	CollectsFacts bool
}

// Collect returns the progress of each origin of one batch.
func Collect(records *block.Records, delivery Delivery) Run {
	b := NewBuilder()
	var current *Progress
	var currentOrigin []byte
	var namespace Namespace
	// Redundant Prometheus servers share their origins, so that any of them can cover a window.
	replicaDelivery, currentDelivery := delivery, &delivery
	replicaDelivery.Instance, replicaDelivery.IsScraped = replicaInstance, false
	var endedTargets []Fact
	allRows := records.OriginRows()
	if delivery.IsRemoteWrite {
		allRows = records.SeriesRows()
	}
	for rows := range allRows {
		isStale, isUp := rows.StaleSeries != nil, delivery.IsRemoteWrite && isUpSeries(block.GetSeriesName(rows.Series))
		isSeriesMarker := isStale && !canEndOrigin(rows.Origin, rows.StaleSeries)
		if isSeriesMarker && !delivery.IsRemoteWrite {
			continue
		}
		rowsDelivery := &delivery
		if delivery.IsScraped && block.HasReplicaLabel(rows.Series) {
			rowsDelivery = &replicaDelivery
		}
		// The race detector makes bytes.Equal read all of two slices of the same memory.
		if rowsDelivery != currentDelivery ||
			!isSameMemory(rows.Origin, currentOrigin) && !bytes.Equal(rows.Origin, currentOrigin) {
			current, namespace = b.findResource(rows.Origin, rowsDelivery)
		}
		currentOrigin, currentDelivery = rows.Origin, rowsDelivery
		if isUp && isStale && delivery.CollectsFacts {
			endedTargets = append(endedTargets, newTargetEnd(rows.Origin, rows.Times[0], rowsDelivery))
		}
		for index, recordTime := range rows.Times {
			if index > 0 && recordTime == rows.Times[index-1] { // The points of one collection have equal times.
				continue
			}
			// Prometheus dates the markers of a removed target over one scrape interval back.
			isLate := !isStale && recordTime < delivery.ReceiveTime-int64(MaxRecordDelay+delivery.FaultDuration)
			recordTime = max(min(recordTime, delivery.MaxTime), 0)
			if current.IsZero() {
				*current = New(recordTime, delivery.ReceiveTime, delivery.Tick)
				current.IsStale, current.IsClosed, current.Sender = isStale, delivery.IsClosed, delivery.Sender
				current.hasOnlySeriesMarkers = isSeriesMarker
			}
			current.Namespace = max(current.Namespace, namespace)
			if isLate {
				current.LateDelivery = delivery.Tick
			}
			if isUp {
				current.up = max(current.up, newUpRecord(recordTime, isStale))
			}
			current.addRecord(recordTime, isStale, isSeriesMarker)
		}
	}
	for _, fact := range endedTargets {
		b.AddFact(fact, delivery.Tick)
	}
	if delivery.CollectsFacts {
		b.addPodFacts(records, &delivery)
	}
	return b.Finish()
}

func isSameMemory(a, b []byte) bool {
	return len(a) == len(b) && unsafe.SliceData(a) == unsafe.SliceData(b)
}

// canEndOrigin reports whether the staleness marker of series can end origin. For a host, only that of an isUpSeries
// can. An origin without a host, such as the results of rules, has no such series.
func canEndOrigin(origin, series []byte) bool {
	descriptor, _, _ := block.ParseDescriptor(series)
	return isUpSeries(descriptor.Name) || len(block.GetOriginIdentity(origin).Host) == 0
}

// newTargetEnd returns the fact of the staleness marker of an isUpSeries in origin.
func newTargetEnd(origin []byte, markerTime int64, delivery *Delivery) Fact {
	name := bytes.Clone(block.ParseIdentity(block.GetOriginResource(origin)).InstanceID)
	if delivery.IsScraped && len(name) > 0 {
		name = append(append(name, '@'), delivery.Instance...)
	}
	return Fact{Name: name, Kind: FactTargetEnded, Time: min(markerTime, delivery.MaxTime)}
}

// findResource is findProgress for an encoded block.Origin.
func (b *Builder) findResource(origin []byte, delivery *Delivery) (_ *Progress, namespace Namespace) {
	storedIdentity, identity := block.GetOriginIdentity(origin), block.ParseIdentity(block.GetOriginResource(origin))
	// The series that describe another host have the resource of their exporter.
	if bytes.Equal(identity.Host, storedIdentity.Host) {
		namespace = HashNamespace(identity.KubernetesNamespace)
	}
	identity.Service, identity.Host = nil, storedIdentity.Host
	b.instance = identity.AppendProcess(b.instance[:0])
	if len(storedIdentity.Host) == 0 {
		b.instance = append(b.instance, delivery.Instance...)
	} else if delivery.IsScraped && string(storedIdentity.Host) != delivery.Instance {
		b.instance = append(append(b.instance, '@'), delivery.Instance...)
	}
	if len(b.instance) > maxInstanceBytes {
		b.instance = fmt.Appendf(b.instance[:maxInstanceBytes-17], "~%016x", xxh3.Hash(b.instance))
	}
	return b.findProgress(storedIdentity.Service, b.instance, min(len(storedIdentity.Host), len(b.instance))), namespace
}
