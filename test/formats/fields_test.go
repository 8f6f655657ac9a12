package formats

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

const (
	catalogPackage  = "github.com/varve-storage/varve/internal/cluster/catalog"
	handoverPackage = "github.com/varve-storage/varve/internal/volumes/migration/handover"
)

// retiredFieldPattern matches the evidence from which earlier releases inferred moves after a restore. The handover records replace it.
// It also matches a sum in the reports of collections that no release has read.
var retiredFieldPattern = regexp.MustCompile(
	`^(gc-reports\.GarbageBytes |restore-(confirmed|lost-import|move|move-roots)[ .[]|restore\.BackupRevision |state file(\.(OlderSnapshotRoots|SnapshotRoots|Revision)[ []|\[string] int64))`)

// The catalog's decoder ignores unknown fields, so a renamed one would silently read as zero.
// This also covers the records and fields that exist only briefly, which no fixture can hold.
func TestStoredFieldsKeepTheirNamesAndTypes(t *testing.T) {
	fields := listStoredFields(t)
	runOnEachFixture(t, func(t *testing.T, _ *fixture, expected manifest) {
		require.NotEmpty(t, expected.Fields)
		for _, field := range expected.Fields {
			assert.True(t, slices.Contains(fields, field) || retiredFieldPattern.MatchString(field), "no stored type has the field %q any more", field)
		}
	})
}

// listStoredFields describes the fields of each catalog collection and of the state files.
func listStoredFields(t *testing.T) (fields []string) {
	loaded, err := packages.Load(&packages.Config{Context: t.Context(), Mode: packages.LoadSyntax}, "../../internal/...")
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(loaded))
	for _, source := range loaded {
		info := source.TypesInfo
		for expression, result := range info.Types {
			call, isCall := expression.(*ast.CallExpr)
			if !isCall || typeutil.StaticCallee(info, call) == nil {
				continue
			}
			switch typeutil.StaticCallee(info, call).FullName() {
			case catalogPackage + ".NewCollection", handoverPackage + ".NewEventLog":
				resultType := result.Type
				if pointer, isPointer := resultType.(*types.Pointer); isPointer {
					resultType = pointer.Elem()
				}
				recordType := resultType.(*types.Named).TypeArgs().At(0)
				if _, isGeneric := recordType.(*types.TypeParam); !isGeneric { // The callers of NewEventLog supply the type and the name.
					fields = appendFields(fields, getConstantPrefix(info, call.Args[1]), recordType)
				}
			case "(" + catalogPackage + ".CacheFile).Save", catalogPackage + ".SaveCacheFile":
				fields = appendFields(fields, "state file", info.TypeOf(call.Args[len(call.Args)-1]))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(fields)))
}

// getConstantPrefix returns a constant string, or the constant that a concatenation starts with.
func getConstantPrefix(info *types.Info, expression ast.Expr) string {
	if value := info.Types[expression].Value; value != nil {
		return constant.StringVal(value)
	}
	return getConstantPrefix(info, expression.(*ast.BinaryExpr).X)
}

// appendFields appends one line for each basic type inside valueType. It does not expand a type inside itself.
func appendFields(fields []string, path string, valueType types.Type, outerTypes ...types.Type) []string {
	if slices.Contains(outerTypes, valueType) {
		return append(fields, path+" recursive")
	}
	outerTypes = append(outerTypes, valueType)
	if method, _, _ := types.LookupFieldOrMethod(valueType, true, nil, "MarshalBinary"); method != nil {
		return append(fields, path+" with its own encoding")
	}
	switch underlying := valueType.Underlying().(type) {
	case *types.Pointer:
		return appendFields(fields, path, underlying.Elem(), outerTypes...)
	case *types.Slice:
		return appendFields(fields, path+"[]", underlying.Elem(), outerTypes...)
	case *types.Array:
		return appendFields(fields, fmt.Sprintf("%s[%d]", path, underlying.Len()), underlying.Elem(), outerTypes...)
	case *types.Map:
		return appendFields(fields, fmt.Sprintf("%s[%s]", path, underlying.Key().Underlying()), underlying.Elem(), outerTypes...)
	case *types.Struct:
		for index := range underlying.NumFields() {
			field := underlying.Field(index)
			switch name, _, _ := strings.Cut(reflect.StructTag(underlying.Tag(index)).Get("cbor"), ","); {
			case field.Embedded() && name == "":
				fields = appendFields(fields, path, field.Type(), outerTypes...)
			case field.Exported() && name != "-":
				fields = appendFields(fields, path+"."+cmp.Or(name, field.Name()), field.Type(), outerTypes...)
			}
		}
		return fields
	default:
		return append(fields, path+" "+underlying.String())
	}
}
