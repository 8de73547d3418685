package project_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// The CBOR library omits all fields that share a key without an error, so a result would depend on its node.
func TestCBORKeysAreUniqueInEachStruct(t *testing.T) {
	files := token.NewFileSet()
	checkFields := func(node ast.Node) {
		structure, isStruct := node.(*ast.StructType)
		if !isStruct {
			return
		}
		isUsed := map[string]bool{}
		for _, field := range structure.Fields.List {
			if field.Tag == nil {
				continue
			}
			key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
			if key != "" && key != "-" && (isUsed[key] || len(field.Names) > 1) {
				t.Errorf("%s: CBOR key=%q belongs to several fields", files.Position(field.Pos()), key)
			}
			isUsed[key] = true
		}
	}
	err := filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err == nil {
			for node := range ast.Preorder(file) {
				checkFields(node)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
