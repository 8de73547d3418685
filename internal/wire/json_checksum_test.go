package wire

import (
	"slices"
	"testing"
)

func TestNoFlippedBitAltersCheckedJSON(t *testing.T) {
	type object struct{ Name, Text string }
	expected := object{"payments-14", `<a> ,"crc32":"0"}`}
	data, _ := MarshalCheckedJSON(expected)
	var actual object
	if err := UnmarshalCheckedJSON(data, &actual); err != nil || actual != expected {
		t.Fatalf("value=%+v error=%v, expected %+v", actual, err, expected)
	}
	for bit := range 8 * len(data) {
		damaged, actual := slices.Clone(data), object{}
		damaged[bit/8] ^= 1 << (bit % 8)
		if UnmarshalCheckedJSON(damaged, &actual) == nil && actual != expected {
			t.Errorf("data=%s is accepted as %+v", damaged, actual)
		}
	}
	if err := UnmarshalCheckedJSON([]byte(`{"Name": "a"}`), &actual); err != nil || actual.Name != "a" {
		t.Errorf("value=%+v error=%v without a checksum, expected name=a", actual, err)
	}
}
