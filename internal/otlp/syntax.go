package otlp

import "github.com/epochstore/epochstore/internal/model"

// Syntax is the serialization of a request body. Only SyntaxProtobuf is stored; the node or agent that receives another
// converts it to OTLP protobuf. The digest of the result identifies the batch, so a conversion must never change.
type Syntax uint8

// The syntaxes.
const (
	SyntaxProtobuf     Syntax = iota // Of the request's Format.
	SyntaxJSON                       // OTLP JSON.
	SyntaxLokiProtobuf               // A Loki push request in the Snappy block format.
	SyntaxLokiJSON
)

// Convert returns the protobuf payload of a decompressed body. ConvertJSONWithin describes reserve and unread.
func (s Syntax) Convert(
	signal model.Signal, body []byte, reserve func(sizeBytes int64) error, unread *UnreadRecords,
) ([]byte, error) {
	switch s {
	case SyntaxJSON:
		return ConvertJSONWithin(signal, body, reserve, unread)
	case SyntaxLokiProtobuf:
		return convertLokiPush(convertLokiProtobuf, body, reserve)
	case SyntaxLokiJSON:
		return convertLokiPush(convertLokiJSON, body, reserve)
	default:
		return body, nil
	}
}
