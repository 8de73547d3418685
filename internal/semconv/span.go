package semconv

import (
	"bytes"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// The values of OTLP's SpanKind.
const (
	KindUnspecified = iota
	KindInternal
	KindServer
	KindClient
	KindProducer
	KindConsumer
)

// SpanKindNames is indexed by SpanKind.
var SpanKindNames = []string{"unspecified", "internal", "server", "client", "producer", "consumer"}

// SpanField is a property of a span that versions of the conventions store under different keys.
type SpanField uint8

// The span fields.
const (
	FieldHTTPStatus SpanField = iota
	FieldRPCStatus
	FieldErrorType
	FieldPeerService
	FieldPeerAddress
	FieldDatabaseSystem
	FieldMessagingSystem
	FieldDestination
	FieldMessagingOperation
	FieldStatement
	SpanFieldCount
)

// SpanKeys lists the attribute keys of each SpanField, in order of precedence.
var SpanKeys = [SpanFieldCount][]string{
	FieldHTTPStatus:         {"http.response.status_code", "http.status_code"},
	FieldRPCStatus:          {"rpc.status_code", "rpc.response.status_code", "rpc.grpc.status_code"},
	FieldErrorType:          {"error.type"},
	FieldPeerService:        {"service.peer.name", "peer.service"},
	FieldPeerAddress:        {"server.address", "net.peer.name"},
	FieldDatabaseSystem:     {"db.system.name", "db.system"},
	FieldMessagingSystem:    {"messaging.system"},
	FieldDestination:        {"messaging.destination.template", "messaging.destination.name", "messaging.destination"},
	FieldMessagingOperation: {"messaging.operation.type", "messaging.operation"},
	FieldStatement:          {"db.query.text", "db.statement", "db.query.summary"},
}

// ClassifyingFields lists the fields that Span.Classify reads.
var ClassifyingFields = [...]SpanField{
	FieldPeerService, FieldPeerAddress, FieldDatabaseSystem, FieldMessagingSystem, FieldMessagingOperation,
}

// Role is the position of a span in the handling of a request by its service.
type Role uint8

// The roles. The values are stored on disk.
const (
	RoleEntry    Role = iota // A request or message that the service handles.
	RoleOutbound             // A call that the service makes.
	RoleInternal             // Also the wait for a connection from the service's own pool.
	RoleReceive              // A blocking poll for messages. Its duration is idle time, not latency.
)

// PeerKind tells what the name of a Peer is.
type PeerKind uint8

// The peer kinds. The values are stored on disk.
const (
	PeerNone      PeerKind = iota
	PeerService            // The service.name of the callee.
	PeerAddress            // A host name or an IP address.
	PeerDatabase           // The address or, without one, the product name of a database.
	PeerMessaging          // The address or, without one, the product name of a broker.
)

// Peer is the target of a call.
type Peer struct {
	Name  []byte
	Kind  PeerKind
	Field SpanField // The field whose value is Name.
}

// Span is the input of Classify.
type Span struct {
	Kind      int64
	HasParent bool
	Name      []byte
	Fields    [SpanFieldCount][]byte // Only ClassifyingFields are required.
}

// Classify returns the role of s and, for RoleOutbound and RoleReceive, its peer. A span of unspecified or internal
// kind is outbound if it has a parent and names a peer: a root span can carry the address of its own server.
func (s *Span) Classify() (Role, Peer) {
	peer, operation := s.FindPeer(), s.Fields[FieldMessagingOperation]
	switch {
	case string(operation) == "receive", string(operation) == "poll", s.isBlockingRead():
		return RoleReceive, peer
	case s.Kind == KindServer, s.Kind == KindConsumer:
		return RoleEntry, Peer{}
	case IsPoolWait(s.Name):
		return RoleInternal, Peer{}
	case s.Kind == KindClient, s.Kind == KindProducer, s.HasParent && peer.Kind != PeerNone:
		return RoleOutbound, peer
	case s.Kind == KindInternal && s.HasParent:
		return RoleInternal, Peer{}
	default:
		return RoleEntry, Peer{}
	}
}

// FindPeer returns the most specific name of the target. A loopback address names no particular database or broker, so
// the product name takes precedence over it.
func (s *Span) FindPeer() Peer {
	field, kind := FieldPeerAddress, PeerAddress
	switch {
	case len(s.Fields[FieldPeerService]) > 0:
		return Peer{s.Fields[FieldPeerService], PeerService, FieldPeerService}
	case len(s.Fields[FieldDatabaseSystem]) > 0:
		field, kind = FieldDatabaseSystem, PeerDatabase
	case len(s.Fields[FieldMessagingSystem]) > 0:
		field, kind = FieldMessagingSystem, PeerMessaging
	case len(s.Fields[FieldPeerAddress]) == 0:
		return Peer{}
	}
	if address := s.Fields[FieldPeerAddress]; len(address) > 0 && !isLoopback(address) {
		field = FieldPeerAddress
	}
	return Peer{s.Fields[field], kind, field}
}

func isLoopback(address []byte) bool {
	return string(address) == "localhost" || string(address) == "::1" || bytes.HasPrefix(address, []byte("127."))
}

// isBlockingRead reports whether s is a Redis command that waits for an element of a queue or stream.
func (s *Span) isBlockingRead() bool {
	if system := string(s.Fields[FieldDatabaseSystem]); system != "redis" && system != "valkey" {
		return false
	}
	var storage [maxFoldedLength]byte
	command, _, _ := bytes.Cut(s.Name, []byte(" "))
	switch string(bytes.TrimPrefix(foldName(&storage, command), []byte("redis"))) {
	case "blpop", "brpop", "brpoplpush", "blmove", "blmpop", "bzpopmin", "bzpopmax", "bzmpop", "xread", "xreadgroup":
		return true
	default:
		return false
	}
}

// IsPoolWait reports whether name is that of a span in which a client waits for a connection from its own pool. The
// conventions define no such span; these are the names of the common instrumentation libraries.
func IsPoolWait(name []byte) bool {
	for _, suffix := range [...]string{"pool.acquire", "pool.connect", "pool.checkout", "pool.wait", ".getConnection"} {
		if len(name) >= len(suffix) && bytes.EqualFold(name[len(name)-len(suffix):], []byte(suffix)) {
			return true
		}
	}
	return false
}

// MatchService returns the service that peer names, or "". An address matches by its first DNS label only in a private
// domain: "api.shop.svc" is the service api, and "api.stripe.com" is not. A database or broker matches only by its
// whole name or a Kubernetes Service's, because "orders.db.internal" is the database of orders.
func MatchService(peer string, kind PeerKind, isService func(name string) bool) string {
	if isService(peer) {
		return peer
	}
	if host, _, err := net.SplitHostPort(peer); err == nil {
		peer = host
	}
	if _, err := netip.ParseAddr(peer); err == nil {
		return ""
	}
	label, domain, _ := strings.Cut(strings.TrimSuffix(peer, "."), ".")
	isMatch := domain == "" || strings.Contains(domain+".", ".svc.")
	if !isMatch && kind != PeerDatabase && kind != PeerMessaging {
		switch topLevel := domain[strings.LastIndexByte(domain, '.')+1:]; topLevel {
		case "local", "internal", "consul", "lan", "localdomain":
			isMatch = true
		case "com", "net", "org", "io":
		default:
			isMatch = topLevel == domain // A Kubernetes namespace.
		}
	}
	if isMatch && isService(label) {
		return label
	}
	return ""
}

// IsSameProduct reports whether two different names are the usual ones of one database in spans and as the job of its
// exporter, such as postgresql and postgres-exporter.
func IsSameProduct(first, second string) bool {
	getProduct := func(name string) string {
		return strings.Replace(parseName(name).trimSuffix("exporter").String(), "postgresql", "postgres", 1)
	}
	return parseName(first) != parseName(second) && getProduct(first) == getProduct(second)
}

// GetSamplingWeight returns the number of spans that a span with the W3C traceState represents, which OpenTelemetry
// calls its adjusted count. It is 1 unless the entry ot has a valid rejection threshold th, or the older exponent p.
func GetSamplingWeight(traceState []byte) float64 {
	const thresholdDigits, maxExponent = 14, 62
	for len(traceState) > 0 {
		var entry, field []byte
		entry, traceState, _ = bytes.Cut(traceState, []byte(","))
		fields, hasMore := bytes.CutPrefix(bytes.TrimSpace(entry), []byte("ot="))
		for hasMore {
			field, fields, hasMore = bytes.Cut(fields, []byte(";"))
			switch key, value, _ := bytes.Cut(field, []byte(":")); {
			case string(key) == "th" && len(value) <= thresholdDigits:
				if threshold, err := strconv.ParseUint(string(value), 16, 64); err == nil {
					scale := uint64(1) << (4 * len(value)) // Trailing zeros are omitted.
					return float64(scale) / float64(scale-threshold)
				}
			case string(key) == "p" && len(value) <= 2 && parseDigits(value) <= maxExponent:
				return math.Ldexp(1, int(parseDigits(value)))
			}
		}
	}
	return 1
}

// The attribute keys of span events, each list in order of precedence.
var (
	ExceptionKeys   = []string{"exception.message", "exception.type"}
	FlagKeyKeys     = []string{"feature_flag.key"}
	FlagVariantKeys = []string{"feature_flag.result.variant", "feature_flag.variant", "feature_flag.result.value"}
)
