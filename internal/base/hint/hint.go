// Package hint makes the commands in messages act on the cluster that they are about.
//
// A message quotes a command in backquotes, without a cluster: "run `varve cluster gc`". Whatever carries text
// out of a cluster applies this package: the API client, the link to a peer, the command line and the web page.
// The first of them knows the cluster best, and the later ones leave its result unchanged.
package hint

import (
	"io"
	"regexp"
	"strings"
)

var (
	commandPattern = regexp.MustCompile("`varve [^`\n]*`")
	// localCommandPattern matches the commands that use no client configuration.
	localCommandPattern = regexp.MustCompile("^`varve (dev|device|node run|cluster (init|restore|salvage)|verify check)[ `]")
)

// AddCluster appends --cluster to each quoted command in text that needs a cluster and names none.
func AddCluster(text, clusterName string) string {
	if clusterName == "" || !strings.Contains(text, "`varve ") {
		return text
	}
	return commandPattern.ReplaceAllStringFunc(text, func(command string) string {
		if strings.Contains(command, " --cluster ") || localCommandPattern.MatchString(command) {
			return command
		}
		return strings.TrimSuffix(command, "`") + " --cluster " + clusterName + "`"
	})
}

// AddClusterToError applies AddCluster to the text of err, which may be nil. The result wraps err.
func AddClusterToError(err error, clusterName string) error {
	if err == nil {
		return nil
	}
	if text := AddCluster(err.Error(), clusterName); text != err.Error() {
		return &rewrittenError{text: text, cause: err}
	}
	return err
}

type rewrittenError struct {
	text  string
	cause error
}

func (e *rewrittenError) Error() string { return e.text }
func (e *rewrittenError) Unwrap() error { return e.cause }

// Writer applies AddCluster to each write. A command must not span two writes.
type Writer struct {
	Output         io.Writer
	GetClusterName func() string
}

func (w Writer) Write(data []byte) (int, error) {
	if _, err := io.WriteString(w.Output, AddCluster(string(data), w.GetClusterName())); err != nil {
		return 0, err
	}
	return len(data), nil
}
