package cli

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/hint"
)

// listMessages returns the string literals of a Go file by position, apart from help texts.
func listMessages(t *testing.T, path string) map[string]string {
	files, messages := token.NewFileSet(), map[string]string{}
	file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.KeyValueExpr:
			key, isName := node.Key.(*ast.Ident)
			return !isName || !slices.Contains([]string{"Example", "Long"}, key.Name)
		case *ast.ValueSpec:
			return node.Names[0].Name != "launcherCommands" && !strings.HasSuffix(node.Names[0].Name, "Pattern")
		case *ast.BasicLit:
			messages[files.Position(node.Pos()).String()], _ = strconv.Unquote(node.Value)
		}
		return true
	})
	return messages
}

// listAllMessages returns the string literals of the product, and the lines of its web page and alert rules.
func listAllMessages(t *testing.T) map[string]string {
	messages := map[string]string{}
	for _, directory := range []string{"../..", "../../../deploy/prometheus"} {
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			switch extension := filepath.Ext(path); {
			case err != nil || entry.IsDir() || strings.Contains(entry.Name(), "_test.") || entry.Name() == "hint.go":
			case extension == ".go":
				for position, message := range listMessages(t, path) {
					messages[position] = message
				}
			case slices.Contains([]string{".js", ".html", ".yaml"}, extension):
				content, err := os.ReadFile(path)
				for index, line := range strings.Split(string(content), "\n") {
					messages[path+":"+strconv.Itoa(index+1)] = line
				}
				return err
			}
			return err
		}))
	}
	return messages
}

func TestEveryCommandInAMessageGetsItsCluster(t *testing.T) {
	root, groupNames := newRootCommand(&application{}), []string{"--cluster"}
	for _, group := range root.Commands() {
		if group.HasSubCommands() {
			groupNames = append(groupNames, group.Name())
		}
	}
	pattern, commandCount := regexp.MustCompile("(`?)(varve (?:"+strings.Join(groupNames, "|")+") [^`\n]*)(`?)"), 0
	for position, message := range listAllMessages(t) {
		for _, match := range pattern.FindAllStringSubmatch(message, -1) {
			commandCount++
			text, words := match[2], strings.Fields(match[2])
			if quoted := "`" + text + "`"; hint.AddCluster(quoted, "west") == quoted {
				continue // It names a cluster, or needs none.
			}
			assert.True(t, match[1]+match[3] == "``" && strings.Contains(position, ".go:"),
				"%s: %q needs --cluster, or backquotes within one string literal of Go", position, text)
			command, _, err := root.Find(words[1:])
			require.NoError(t, err, position)
			assert.False(t, command.HasSubCommands() && !command.Runnable(), "%s: %q is no command", position, text)
			if name, isFlag := strings.CutPrefix(words[len(words)-1], "--"); isFlag {
				flag := command.Flags().Lookup(name)
				assert.True(t, flag != nil && flag.NoOptDefVal != "", "%s: the last flag of %q is unknown, or would take --cluster as its value", position, text)
			}
		}
	}
	require.Greater(t, commandCount, 100)
}

func TestOutputNamesTheCluster(t *testing.T) {
	runner := startTestCluster(t)
	readStderr := func(line string) string {
		var stderr bytes.Buffer
		require.Equal(t, ExitSuccess, Run(t.Context(), runner.splitArguments(line), new(bytes.Buffer), &stderr))
		return stderr.String()
	}
	require.Equal(t, "Cluster: a\n", readStderr("cluster hold"))
	require.Empty(t, readStderr("volume list"))
	for _, line := range []string{"cluster status", "cluster status --json"} {
		require.Contains(t, runner.requireSuccess(line), "`varve cluster hold --release --cluster a`")
	}
	runner.requireFailure(ExitFailure, "volume show absent", "`varve volume list --cluster a`")
	runner.requireFailure(ExitFailure, "volume restore -l team=absent --to nightly", "`varve volume list --cluster a`")
}
