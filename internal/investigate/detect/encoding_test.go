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

func TestHasScreeningSignsCoversEachOptionalFieldOfTheScreen(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for field := range reflect.TypeFor[Findings]().Fields() {
		var findings Findings
		value, _ := quick.Value(field.Type, random)
		reflect.ValueOf(&findings).Elem().FieldByIndex(field.Index).Set(value)
		f := findings.ReduceToScreening()
		healthy := Findings{
			Service: f.Service, Peers: f.Peers, BaselineRecords: f.BaselineRecords, CurrentRecords: f.CurrentRecords,
			Rates: f.Rates, CurrentSpanRate: f.CurrentSpanRate, Extent: f.Extent,
			HasCalls: f.HasCalls, IsConsumer: f.IsConsumer,
		}
		if expected := string(f.Encode()) != string(healthy.Encode()); f.HasScreeningSigns() != expected {
			t.Errorf("field=%s: HasScreeningSigns() = %t, expected %t", field.Name, !expected, expected)
		}
	}
}
