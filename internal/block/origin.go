package block

import (
	"github.com/epochstore/epochstore/internal/wire"
)

// UnknownService is the service of a resource without a service.name attribute.
const UnknownService = "unknown_service"

// Origin is the parsed form of a ColumnOrigin value. It is immutable.
type Origin struct {
	Service string // service.name, or UnknownService.
	Version string // service.version.
	Host    string // The first present of host.name, host.id, k8s.pod.name and service.instance.id.
	Source  string

	Attributes        []Attribute // Of the resource, sorted by key.
	Resource          []byte      // The OTLP Resource message.
	ResourceSchemaURL string

	ScopeName       string
	ScopeVersion    string
	ScopeAttributes []Attribute // Sorted by key.
	Scope           []byte      // The OTLP InstrumentationScope message.
	ScopeSchemaURL  string
}

// Identity is the resource attributes that identify a process. The slices alias the Resource message.
type Identity struct {
	Service []byte
	Version []byte
	Host    []byte
}

// ParseIdentity returns the identity of an OTLP Resource message. Empty values count as absent.
func ParseIdentity(resource []byte) Identity {
	var identity Identity
	var hosts [4][]byte
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != 1<<3|wire.Delimited {
			continue
		}
		var destination *[]byte
		key, value := ParseKeyValue(message.Bytes())
		switch string(key) {
		case "service.name":
			destination = &identity.Service
		case "service.version":
			destination = &identity.Version
		case "host.name":
			destination = &hosts[0]
		case "host.id":
			destination = &hosts[1]
		case "k8s.pod.name":
			destination = &hosts[2]
		case "service.instance.id":
			destination = &hosts[3]
		}
		if destination == nil || len(*destination) > 0 {
			continue
		}
		if *destination = value.Bytes; value.Type != String {
			*destination = value.AppendText(nil)
		}
	}
	for _, host := range hosts {
		if len(identity.Host) == 0 {
			identity.Host = host
		}
	}
	if len(identity.Service) == 0 {
		identity.Service = unknownService
	}
	return identity
}

var unknownService = []byte(UnknownService)

// AppendOriginResource appends the first part of an encoded Origin. AppendOriginScope completes it.
func AppendOriginResource(buffer []byte, source string, resource, schemaURL []byte) []byte {
	identity := ParseIdentity(resource)
	buffer = wire.AppendBytes(buffer, identity.Service)
	buffer = wire.AppendBytes(buffer, identity.Version)
	buffer = wire.AppendBytes(buffer, identity.Host)
	buffer = wire.AppendBytes(buffer, source)
	return wire.AppendBytes(wire.AppendBytes(buffer, resource), schemaURL)
}

// AppendOriginScope appends the second part of an encoded Origin.
func AppendOriginScope(buffer, scope, schemaURL []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, scope), schemaURL)
}

// GetOriginService returns the service of an encoded Origin without parsing the rest. The result aliases encoded.
func GetOriginService(encoded []byte) []byte {
	reader := wire.NewReader(encoded)
	return reader.ReadBytes()
}

// GetOriginIdentity returns the identity of an encoded Origin without parsing the rest. The result aliases encoded.
func GetOriginIdentity(encoded []byte) Identity {
	reader := wire.NewReader(encoded)
	return Identity{Service: reader.ReadBytes(), Version: reader.ReadBytes(), Host: reader.ReadBytes()}
}

var originCache = NewParseCache(64<<20, parseOrigin)

// ParseOrigin returns the parsed form of encoded from a process-wide cache. It does not retain encoded.
// Fields after a malformed one are empty.
func ParseOrigin(encoded []byte) *Origin { return originCache.Get(encoded) }

func parseOrigin(encoded []byte) *Origin {
	reader := wire.NewReader(encoded)
	origin := &Origin{
		Service: reader.ReadString(), Version: reader.ReadString(), Host: reader.ReadString(), Source: reader.ReadString(),
		Resource: reader.ReadBytes(), ResourceSchemaURL: reader.ReadString(),
		Scope: reader.ReadBytes(), ScopeSchemaURL: reader.ReadString(),
	}
	origin.Attributes = ParseAttributes(origin.Resource, 1)
	origin.ScopeAttributes = ParseAttributes(origin.Scope, 3)
	sortAttributes(origin.Attributes)
	sortAttributes(origin.ScopeAttributes)
	for message := wire.NewMessage(origin.Scope); message.Next(); {
		switch message.Tag {
		case 1<<3 | wire.Delimited:
			origin.ScopeName = string(message.Bytes())
		case 2<<3 | wire.Delimited:
			origin.ScopeVersion = string(message.Bytes())
		}
	}
	return origin
}
