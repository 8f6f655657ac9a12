// Package docs checks the Markdown files of the repository.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^():\s#]*)(?:#([^()\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codePattern.ReplaceAllString(string(content), "")
}

func listAnchors(prose string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// The journal describes the code of its time, so the sections that it names may be gone.
func TestRelativeLinksHaveATarget(t *testing.T) {
	linkCount := 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
			linkCount++
			target, anchor := filepath.Join(filepath.Dir(path), match[1]), match[2]
			if match[1] == "" {
				target = path
			}
			_, err := os.Stat(target)
			if assert.NoError(t, err, path) && anchor != "" && !strings.HasPrefix(path, "../../journal/") {
				assert.True(t, slices.Contains(listAnchors(readProse(t, target)), anchor), "%s: %s has no section %q", path, target, anchor)
			}
		}
		return nil
	}))
	require.Positive(t, linkCount)
}
