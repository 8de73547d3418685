package progress

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"
)

// FactKind is what a Fact states. The values are stored on disk.
type FactKind uint8

// The kinds of fact.
const (
	// FactEnded states that the instance has ended at the fact's time, or before it.
	FactEnded FactKind = iota
	// FactRunning states that the instance runs from the fact's time until a FactEnded.
	FactRunning
	// FactObserved states that the instance ran at the fact's time, and nothing about later times.
	FactObserved
	// FactObservedEnded is FactEnded from a scrape. Scrapes repeat it, so only a FactObserved tells how long the instance ran.
	FactObservedEnded
	// FactUnlisted states that a scrape lacked the pod, which has been deleted unless that scrape has failed. The name is
	// followed by the TargetHashBytes of the scraped target.
	FactUnlisted
	// FactScraped states that a scrape has listed pods. The name is from FormatScrapeName.
	FactScraped
	// FactTargetEnded is the staleness marker of a target, whose series can describe the instances of any service. The name
	// is the last part of theirs.
	FactTargetEnded
	FactKindCount
)

// TargetHashBytes is the size of the hash of a target's resource in Fact.Name.
const TargetHashBytes = 8

// MaxFactNameBytes bounds Fact.Name.
const MaxFactNameBytes = maxInstanceBytes

// Namespace is the hash of a Kubernetes namespace, or zero if that is unknown.
type Namespace uint32

// HashNamespace returns zero for an empty name, and otherwise a value of at most 4 bytes as a uvarint.
func HashNamespace(name []byte) Namespace {
	if len(name) == 0 {
		return 0
	}
	return max(Namespace(xxh3.Hash(name)>>36), 1)
}

// namespacedKind is added to the stored FactKind if the name starts with a Namespace of namespaceBytes.
const namespacedKind, namespaceBytes = 0x80, 4

// Fact is a statement about the lifecycle of an instance that does not come from its own records.
//
// A Run stores it as a closed origin without a service, whose instance is Kind followed by Name. Facts therefore join to
// the latest one of each kind and name, and move and expire like origins. They need model.Version050.
type Fact struct {
	Name []byte // Of an instance, a host or a pod, or a pod and a container with a slash in between.
	Kind FactKind
	Time int64 // Unix nanoseconds.
	// Namespace excludes the instances of other namespaces. It needs model.Version060.
	Namespace Namespace
}

// AddFact adds a fact that was delivered at tick. It does not retain fact.Name, and ignores one that no instance can have.
func (b *Builder) AddFact(fact Fact, tick Tick) {
	if len(fact.Name) == 0 || len(fact.Name) > MaxFactNameBytes {
		return
	}
	b.instance = AppendFactInstance(b.instance[:0], fact)
	origin := Origin{Instance: b.instance, Progress: New(fact.Time, fact.Time, tick)}
	origin.IsClosed = true
	b.Add(&origin)
}

// AppendFactInstance appends the Origin.Instance under which a Run stores fact.
func AppendFactInstance(buffer []byte, fact Fact) []byte {
	if fact.Namespace == 0 {
		return append(append(buffer, byte(fact.Kind)), fact.Name...)
	}
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(fact.Kind)+namespacedKind), uint32(fact.Namespace))
	return append(buffer, fact.Name...)
}

// FormatScrapeName returns the name that the scrapes of a target share in one minute. Their facts join to one origin, which
// keeps the second of each.
func FormatScrapeName(targetHash uint64, scrapeTime int64) []byte {
	return binary.AppendVarint(binary.LittleEndian.AppendUint64(nil, targetHash), scrapeTime/int64(time.Minute))
}

// GetSecondsOfMinute returns a mask with bit i set if p has a record in second i of the minute of NewestTime.
func (p *Progress) GetSecondsOfMinute() uint64 {
	return bits.Reverse64(p.seconds) >> (63 - toSecond(p.NewestTime)%60)
}

// GetFact returns the fact that o stores, if any.
func (o *Origin) GetFact() (fact Fact, isFact bool) {
	if len(o.Service) > 0 || len(o.Instance) == 0 {
		return Fact{}, false
	}
	fact = Fact{Name: o.Instance[1:], Kind: FactKind(o.Instance[0]), Time: o.NewestTime}
	if fact.Kind >= namespacedKind && len(fact.Name) > namespaceBytes {
		fact.Kind -= namespacedKind
		fact.Namespace, fact.Name = Namespace(binary.LittleEndian.Uint32(fact.Name)), fact.Name[namespaceBytes:]
	}
	return fact, fact.Kind < FactKindCount
}
