package detect

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/epochstore/epochstore/internal/wire"
)

func TestEachFieldOfFindingsSurvivesItsEncoding(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for field := range reflect.TypeFor[Findings]().Fields() {
		for range 10 {
			expected, actual := Findings{Service: "cart", CurrentRecords: RecordCounts{1, 2, 3}}, Findings{}
			value, _ := quick.Value(field.Type, random)
			reflect.ValueOf(&expected).Elem().FieldByIndex(field.Index).Set(value)
			if err := wire.Unmarshal(wire.Marshal(&expected), &actual); err != nil {
				t.Fatal(err)
			}
			if string(wire.Marshal(keyedFindings(actual))) != string(wire.Marshal(keyedFindings(expected))) {
				t.Fatalf("field=%s: decoded %+v, expected %+v", field.Name, actual, expected)
			}
		}
	}
}
