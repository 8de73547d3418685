package loadgen

import (
	"strconv"
	"strings"
)

// logField is a variable of a log body.
type logField struct {
	name        string
	isNumeric   bool
	appendValue func([]byte, *random) []byte
}

var logFields = []logField{
	{"request_id", false, appendUUID},
	{"idempotency_key", false, appendUUID},
	{"payment_id", false, func(buffer []byte, r *random) []byte {
		return appendHex(append(buffer, "pay_"...), r.Uint64(), 14)
	}},
	{"client_ip", false, appendPublicAddress},
	newIntegerField("customer_id", 10_000_000, 40_000_000),
	newIntegerField("card_last4", 1000, 9000),
	newIntegerField("partition", 0, 48),
	newDecimalField("amount", 850, 1.4, 100),
	newDecimalField("elapsed_ms", 18, 1, 1000),
	newDecimalField("queue_wait_ms", 2, 1, 10),
	newDecimalField("response_bytes", 900, 0.9, 1),
	newDecimalField("attempt", 1.4, 0.3, 1),
	newDecimalField("risk_score", 0.1, 0.6, 1000),
	newEnumerationField("currency", "INR USD EUR AED SGD"),
	newEnumerationField("issuer", "HDFC SBI ICICI AXIS KOTAK PNB YES IDFC"),
	newEnumerationField("state", "AUTHORIZED CAPTURED PENDING CREATED"),
	newEnumerationField("cache_result", "hit miss"),
}

func newEnumerationField(name, spaceSeparatedValues string) logField {
	values := strings.Fields(spaceSeparatedValues)
	return logField{name, false, func(buffer []byte, r *random) []byte {
		return append(buffer, values[r.drawSkewedIndex(len(values))]...)
	}}
}

func newIntegerField(name string, first, count int64) logField {
	return logField{name, true, func(buffer []byte, r *random) []byte {
		return strconv.AppendInt(buffer, first+r.Int64N(count), 10)
	}}
}

// newDecimalField returns a lognormal value in steps of 1/scale. scale is a power of ten.
func newDecimalField(name string, median, sigma float64, scale int64) logField {
	return logField{name, true, func(buffer []byte, r *random) []byte {
		scaledValue := int64(r.drawLognormal(median, sigma) * float64(scale))
		buffer = strconv.AppendInt(buffer, scaledValue/scale, 10)
		if scale > 1 {
			// Adding scale pads the fraction with zeros; the decimal point overwrites the leading 1.
			pointOffset := len(buffer)
			buffer = strconv.AppendInt(buffer, scale+scaledValue%scale, 10)
			buffer[pointOffset] = '.'
		}
		return buffer
	}}
}

// appendHex appends the low digitCount hexadecimal digits of value.
func appendHex(buffer []byte, value uint64, digitCount int) []byte {
	for shift := 4 * (digitCount - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[value>>shift&15])
	}
	return buffer
}

func appendUUID(buffer []byte, r *random) []byte {
	high, low := r.Uint64(), r.Uint64()
	buffer = append(appendHex(buffer, high>>32, 8), '-')
	buffer = append(appendHex(buffer, high>>16, 4), '-', '4')
	buffer = append(appendHex(buffer, high, 3), '-')
	buffer = append(appendHex(buffer, low>>50|0x8000, 4), '-')
	return appendHex(buffer, low, 12)
}

func appendPublicAddress(buffer []byte, r *random) []byte {
	bits := r.Uint64()
	buffer = strconv.AppendUint(buffer, 100+bits>>61, 10)
	for range 3 {
		buffer = strconv.AppendUint(append(buffer, '.'), bits&255, 10)
		bits >>= 8
	}
	return buffer
}
