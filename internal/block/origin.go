package block

import (
	"github.com/epochstore/epochstore/internal/semconv"
	"github.com/epochstore/epochstore/internal/wire"
)

// UnknownService is the service of a resource that names none.
const UnknownService = semconv.UnknownService

// Origin is the parsed form of a ColumnOrigin value. It is immutable.
type Origin struct {
	Service string // Service, Version and Host are those of the semconv.Identity at the time of decoding.
	Version string
	Host    string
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

// ParseIdentity returns the identity of an OTLP Resource message, which it aliases.
func ParseIdentity(resource []byte) semconv.Identity {
	var attributes semconv.Resource
	for message := wire.NewMessage(resource); message.Next(); {
		if message.Tag != 1<<3|wire.Delimited {
			continue
		}
		key, value := ParseKeyValue(message.Bytes())
		field := attributes.FindField(key)
		if field == nil || len(*field) > 0 {
			continue
		}
		*field = value.Bytes
		if value.Type != String {
			*field = formatFirstElement(value)
		}
	}
	return attributes.GetIdentity()
}

// formatFirstElement returns the text of the first element of an array, or of a value of another type.
func formatFirstElement(value Value) []byte {
	for element := range value.Elements() {
		return element.AppendText(nil)
	}
	return value.AppendText(nil)
}

// AppendOriginResource appends the first part of an encoded Origin. AppendOriginScope completes it.
func AppendOriginResource(buffer []byte, source string, resource, schemaURL []byte) []byte {
	identity := ParseIdentity(resource)
	return AppendOriginIdentity(buffer, &identity, source, resource, schemaURL)
}

// AppendOriginIdentity is AppendOriginResource with the service, version and host of identity.
func AppendOriginIdentity(buffer []byte, identity *semconv.Identity, source string, resource, schemaURL []byte) []byte {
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

// AppendOriginWithIdentity appends the encoded Origin data with the service, version and host of identity.
func AppendOriginWithIdentity(buffer, data []byte, identity *semconv.Identity) []byte {
	reader := wire.NewReader(data)
	for _, field := range [...][]byte{identity.Service, identity.Version, identity.Host} {
		reader.ReadBytes()
		buffer = wire.AppendBytes(buffer, field)
	}
	return append(buffer, reader.Remaining()...)
}

// GetOriginService returns the service of an encoded Origin without parsing the rest. The result aliases data.
func GetOriginService(data []byte) []byte {
	reader := wire.NewReader(data)
	return reader.ReadBytes()
}

// SplitOriginAtSource returns the source of an encoded Origin, and the encodings before and after it. They alias data.
func SplitOriginAtSource(data []byte) (identity, source, rest []byte) {
	reader := wire.NewReader(data)
	for range 3 {
		reader.ReadBytes()
	}
	identity = data[:len(data)-len(reader.Remaining())]
	source = reader.ReadBytes()
	return identity, source, reader.Remaining()
}

// GetOriginIdentity returns the service, version and host of an encoded Origin. The result aliases data.
func GetOriginIdentity(data []byte) semconv.Identity {
	reader := wire.NewReader(data)
	return semconv.Identity{Service: reader.ReadBytes(), Version: reader.ReadBytes(), Host: reader.ReadBytes()}
}

// VisitOriginValues calls visit with the value of each attribute of the resource and the scope of an encoded Origin.
func VisitOriginValues(data []byte, visit func(Value)) {
	_, _, rest := SplitOriginAtSource(data)
	reader := wire.NewReader(rest)
	for _, attributeField := range [...]uint64{1, 3} {
		for message := wire.NewMessage(reader.ReadBytes()); message.Next(); {
			if message.Tag == attributeField<<3|wire.Delimited {
				_, value := ParseKeyValue(message.Bytes())
				visit(value)
			}
		}
		reader.ReadBytes() // The schema URL.
	}
}

var originCache = NewParseCache(64<<20, parseOrigin)

// ParseOrigin returns the parsed form of data from a process-wide cache. It does not retain data.
// Fields after a malformed one are empty.
func ParseOrigin(data []byte) *Origin { return originCache.Get(data) }

func parseOrigin(data []byte) *Origin {
	reader := wire.NewReader(data)
	origin := &Origin{
		Service: reader.ReadString(), Version: reader.ReadString(), Host: reader.ReadString(),
		Source:   reader.ReadString(),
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
