package logql

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/block/blocktest"
	"github.com/epochstore/epochstore/internal/model"
	"github.com/epochstore/epochstore/internal/part"
	"github.com/epochstore/epochstore/internal/promquery"
	"github.com/epochstore/epochstore/internal/query/querytest"
	"github.com/epochstore/epochstore/internal/query/scan/scantest"
)

// A merge derives the keys of numbers without their text, and a column of distinct values has no dictionary.
func TestSearchesForIDsFindTheSameLinesInMergedParts(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 5))
		prefix := pickOne(random, "", "ORD-", "x", "req", "a_", "id_x", "é", "0x", "00")
		alphabet := pickOne(random, "0123456789", "0123456789abcdef", "0123456789ABCDEF", "01xyzK_")
		minLength, lengthCount := 4+random.IntN(9), 1+random.IntN(2)
		rows, ids := make([]blocktest.Row, pickOne(random, 3, 80, 600)), []string{}
		for index := range rows {
			id := prefix
			for range minLength + random.IntN(lengthCount) {
				id += string(alphabet[random.IntN(len(alphabet))])
			}
			ids, rows[index] = append(ids, id), blocktest.Row{
				"time": index + 1, "body": "paid " + id + " ok", "attr.number": 9_999_900 + index*int(seed),
				[]string{"attr.id", "attr.id", "resource.id"}[seed%3]: id,
			}
		}
		source := blocktest.Build("tenant", model.Logs, rows...)
		engines, merged := buildLayouts(t, rows, len(rows)), scantest.NewStore(nil)
		if err := merged.AddMergedParts(part.OriginLayout, source); err != nil {
			t.Fatal(err)
		}
		queries := querytest.NewStoreEngine(merged)
		engines["blocks"] = NewEngine(queries, promquery.NewEngine(queries, promquery.Options{}))
		for range 8 {
			index := random.IntN(len(rows))
			body := []rune(rows[index]["body"].(string))
			for _, stages := range []string{
				fmt.Sprintf("|= %q", string(body[3+random.IntN(4):len(body)-1-random.IntN(5)])),
				fmt.Sprintf("| id=%q", ids[index]), fmt.Sprintf(`| number="%d"`, rows[index]["attr.number"]),
			} {
				request := EntryRequest{Query: "{} " + stages, Times: model.AllTime, Limit: len(rows)}
				expected, expectedErr := engines["log"].ListEntries(t.Context(), limitSnapshot, request)
				for _, layout := range []string{"parts", "blocks"} {
					actual, err := engines[layout].ListEntries(t.Context(), limitSnapshot, request)
					if err = errors.Join(err, expectedErr); err != nil || len(actual) == 0 ||
						!reflect.DeepEqual(actual, expected) {
						t.Fatalf("seed=%d layout=%s %s: err=%v entry_count=%d, expected %d",
							seed, layout, stages, err, len(actual), len(expected))
					}
				}
			}
		}
	}
}
