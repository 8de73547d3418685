package callgraph

import (
	"runtime"
	"sync"
	"weak"

	"github.com/epochstore/epochstore/internal/rollup/summary"
	"github.com/epochstore/epochstore/internal/semconv"
)

// Operation is a group of spans of one service. All joined spans of a process have one canonical pointer for each
// distinct value, so that any two windows form a Sample.
type Operation struct {
	Service string       `cbor:"1,keyasint"`
	Name    string       `cbor:"2,keyasint"` // As in summary.Operation.
	Role    semconv.Role `cbor:"3,keyasint"`
	Kind    int64        `cbor:"4,keyasint"`
	Peer    summary.Peer `cbor:"5,keyasint,omitzero"`
	// Host is the result of Span.FindHost for a call without a Peer, unless that is an IP address, of which a service has many.
	Host string `cbor:"7,keyasint,omitempty"`
	// IsPoolWait means that the service waits for a connection from its own pool.
	IsPoolWait bool `cbor:"6,keyasint,omitempty"`
}

// operationTable has the canonical pointers that are in use.
type operationTable struct {
	mutex    sync.Mutex
	pointers map[Operation]weak.Pointer[Operation]
}

var canonicalOperations = operationTable{pointers: map[Operation]weak.Pointer[Operation]{}}

func (t *operationTable) internOperation(service []byte, class *summary.SpanClass, host string) *Operation {
	operation := Operation{
		Service: string(service), Name: string(summary.AppendMaskedName(nil, class.Name)), Role: class.Role,
		Kind: class.Kind, IsPoolWait: semconv.IsPoolWait(class.Name), Host: host,
		Peer: summary.Peer{Name: string(class.Peer.Name), Kind: class.Peer.Kind, Field: class.Peer.Field},
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	canonical := t.pointers[operation].Value()
	if canonical == nil {
		canonical = new(operation)
		t.pointers[operation] = weak.Make(canonical)
		runtime.AddCleanup(canonical, t.removeUnused, operation)
	}
	return canonical
}

func (t *operationTable) removeUnused(operation Operation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pointers[operation].Value() == nil {
		delete(t.pointers, operation)
	}
}
