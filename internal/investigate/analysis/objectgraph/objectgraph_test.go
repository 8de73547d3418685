package objectgraph

import (
	"errors"
	"math"
	"reflect"
	"testing"
)

type vertex struct {
	Name     string
	Weights  [2]float64
	Next     *vertex
	Children []*vertex
	Labels   map[string]any
	Offset   int64
	Flags    uint8
	IsLeaf   bool
}

var vertexCodec = NewCodec[vertex](reflect.TypeFor[int64](), reflect.TypeFor[[]string]())

func newTestGraph() *vertex {
	leaf := &vertex{Name: "leaf", IsLeaf: true, Children: []*vertex{}, Offset: math.MinInt64, Flags: 255}
	root := &vertex{
		Name: "leaf", Weights: [2]float64{0, math.Inf(-1)}, Children: []*vertex{leaf, nil, leaf},
		Labels: map[string]any{"zero": int64(0), "list": []string{"", "leaf"}, "absent": nil},
	}
	leaf.Next = root
	return root
}

func TestDecodeKeepsValuesAndSharedPointers(t *testing.T) {
	data, err := vertexCodec.Encode(newTestGraph())
	if err != nil {
		t.Fatal(err)
	}
	root, err := vertexCodec.Decode(data)
	if err != nil || !reflect.DeepEqual(root, newTestGraph()) {
		t.Fatalf("root=%+v, err=%v, expected the encoded graph", root, err)
	}
	if root.Children[0] != root.Children[2] || root.Children[0].Next != root {
		t.Error("pointers that were equal differ after decoding")
	}
}

func TestEncodeRefusesAnUnregisteredInterfaceType(t *testing.T) {
	if _, err := vertexCodec.Encode(&vertex{Labels: map[string]any{"count": 1}}); err == nil {
		t.Error("an int was encoded, although only int64 is registered")
	}
}

func TestDecodeRefusesOtherTypesAndDamagedData(t *testing.T) {
	data, _ := vertexCodec.Encode(newTestGraph())
	if _, err := NewCodec[struct{ Name string }]().Decode(data); !errors.Is(err, ErrOtherSchema) {
		t.Errorf("err=%v, expected ErrOtherSchema", err)
	}
	for length := range data {
		if _, err := vertexCodec.Decode(data[:length]); err == nil {
			t.Errorf("the first length=%d of %d bytes were decoded", length, len(data))
		}
	}
}

func FuzzDecode(f *testing.F) {
	data, _ := vertexCodec.Encode(newTestGraph())
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if root, err := vertexCodec.Decode(data); err == nil {
			if _, err := vertexCodec.Encode(root); err != nil {
				t.Errorf("a decoded graph cannot be encoded: %v", err)
			}
		}
	})
}
