package project_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/client"
	"github.com/epochstore/epochstore/internal/investigate"
	"github.com/epochstore/epochstore/internal/investigate/report"
	"github.com/epochstore/epochstore/internal/query"
)

// listJSONPaths returns the dotted path of each tagged field under valueType.
func listJSONPaths(valueType reflect.Type, prefix string) (paths []string) {
	switch valueType.Kind() {
	case reflect.Pointer, reflect.Slice:
		return listJSONPaths(valueType.Elem(), prefix)
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(valueType) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
				paths = append(append(paths, prefix+name), listJSONPaths(field.Type, prefix+name+".")...)
			}
		}
	}
	return paths
}

// The engines have their own forms of these messages, with integer times and enumerations.
func TestClientHasTheFieldsOfTheEngineMessages(t *testing.T) {
	for clientType, engineType := range map[reflect.Type]reflect.Type{
		reflect.TypeFor[client.InvestigationRequest](): reflect.TypeFor[investigate.Request](),
		reflect.TypeFor[client.Investigation]():        reflect.TypeFor[report.Result](),
		reflect.TypeFor[client.QueryRequest]():         reflect.TypeFor[query.Request](),
		reflect.TypeFor[client.QueryResult]():          reflect.TypeFor[query.Result](),
	} {
		for _, pair := range [][2]reflect.Type{{clientType, engineType}, {engineType, clientType}} {
			for _, path := range listJSONPaths(pair[0], "") {
				if !slices.Contains(listJSONPaths(pair[1], ""), path) {
					t.Errorf("%s has field=%s, but %s does not", pair[0], path, pair[1])
				}
			}
		}
	}
}
