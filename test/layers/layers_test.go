// Package layers checks the imports under internal/ against the table of layers in docs/architecture.md.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	documentPath      = "../../docs/architecture.md"
	internalDirectory = "../../internal"
)

var (
	tableEntryPattern     = regexp.MustCompile("`(\\w+)`")
	internalImportPattern = regexp.MustCompile(`^"github\.com/varve-storage/varve/internal/(\w+)`)
)

// readLayers maps each package in the table to a number that grows with its row.
func readLayers(t *testing.T) map[string]int {
	document, err := os.ReadFile(documentPath)
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(document), "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{}
	for rowIndex, row := range strings.Split(table, "\n") {
		for _, entry := range tableEntryPattern.FindAllStringSubmatch(row, -1) {
			require.DirExists(t, filepath.Join(internalDirectory, entry[1]))
			layers[entry[1]] = rowIndex
		}
	}
	return layers
}

func TestNoPackageImportsALaterLayer(t *testing.T) {
	layers := readLayers(t)
	require.NoError(t, fs.WalkDir(os.DirFS(internalDirectory), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		importer, _, _ := strings.Cut(path, "/")
		require.NotZero(t, layers[importer], "%s does not list package %s", documentPath, importer)
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(internalDirectory, path), nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, specification := range file.Imports {
			if imported := internalImportPattern.FindStringSubmatch(specification.Path.Value); imported != nil {
				assert.LessOrEqual(t, layers[imported[1]], layers[importer], "%s imports %s", path, imported[1])
			}
		}
		return nil
	}))
}
