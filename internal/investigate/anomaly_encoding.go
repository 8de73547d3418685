package investigate

import "github.com/epochstore/epochstore/internal/wire"

// Nearly all anomalies of a screening are zero, and a coordinator decodes thousands of screenings. So a zero anomaly
// crosses the network as one byte.

const cborNull = 0xf6

// anomalyFields is an anomaly without its methods.
type anomalyFields anomaly

// MarshalCBOR implements cbor.Marshaler.
func (a *anomaly) MarshalCBOR() ([]byte, error) {
	if *a == (anomaly{}) {
		return []byte{cborNull}, nil
	}
	return wire.Marshal((*anomalyFields)(a)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (a *anomaly) UnmarshalCBOR(encoded []byte) error {
	if encoded[0] == cborNull {
		*a = anomaly{}
		return nil
	}
	return wire.Unmarshal(encoded, (*anomalyFields)(a))
}
