package semconv

import (
	"fmt"
	"slices"
	"strings"
)

var (
	sizeWords = strings.Fields("size bytes length len count rows items lines records entries limit")
	// stateWords mark a number that load raises, or that is no quantity.
	stateWords = strings.Fields(`queue pool pending active inflight concurrent backlog lag wait waiters retry retries
		resend attempt attempts remaining ms millis seconds time timestamp id offset sequence port number`)
	// CacheProducts are values of db.system.name, and usual names of their services.
	CacheProducts = strings.Fields("redis valkey memcached hazelcast")
)

// DescribesInput reports whether the attribute key can tell who has sent a request, or what that asks for.
func DescribesInput(key string) bool {
	class := ClassifyKey(key)
	return class == KeyOther || class == KeyZone
}

// DescribesSize reports whether the attribute key names the size of a request or of its result.
func DescribesSize(key string) bool {
	name := parseName(key)
	return name.has(sizeWords...) && !name.has(stateWords...)
}

// CanBeSize is false for an attribute key that is known to be no size.
func CanBeSize(key string) bool {
	return ClassifyKey(key) == KeyOther && !parseName(key).has(stateWords...)
}

// IsCacheMiss reports whether an attribute states that a lookup has missed a cache.
func IsCacheMiss(key string, value any) bool {
	name, text := parseName(key), parseName(fmt.Sprint(value))
	return text.hasSuffix("miss", "missed") || name.has("hit", "cached") && text.is("false", "0") ||
		name.has("miss") && text.is("true", "1")
}

// IsCacheProduct reports whether an attribute value is one of CacheProducts.
func IsCacheProduct(value any) bool {
	text, _ := value.(string)
	return slices.Contains(CacheProducts, text)
}

// IsConnectionSetup reports whether a client span's name is a step of opening or checking a connection. Clients repeat
// those once their calls fail.
func IsConnectionSetup(spanName string) bool {
	name := parseName(spanName)
	return !strings.Contains(spanName, "/") &&
		(name.has("connect", "dial", "handshake", "reset_session") || name.is("hello", "auth", "ping", "client"))
}
